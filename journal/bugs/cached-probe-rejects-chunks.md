# A cached probe turned an outage into rejections

**Found by** an independent tester of the connectors (a model), on real processes.

**Symptom.** Behind a caching proxy, an embedder that answered everything with 500 had its chunks rejected, and `searchable_version` passed them.

**Cause.** The probe text was constant, so the proxy answered it, which looked like a server that refuses only those chunks.

**Fix.** Each probe text ends with the time, for chunks and for queries.

**Test.** `FailingInputTest.outageBehindACachingProxyRejectsNothing`.

**Cost.** A few more tokens for each probe.
