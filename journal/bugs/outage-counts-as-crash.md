# Embedder outages with status 500 counted as a workspace's crashes

**Found by** an independent tester of the stores (a model). It was a regression of the backoff for texts that crash the embedder.

**How it showed.** After three outages of 25 s, ordinary edits became searchable 1.5, 51 and 102 s after the recovery. Now each takes 1.5 s.

**Cause.** The first failed call of an outage looks like a crash. Its workspace's count grew although the blamed text was embedded afterwards.

**Fix.** `CrashBackoff` keeps the hashes of the blamed chunks, and removes the workspace's crashes once all of them are embedded. If one is replaced first,
or embedded by another node, the count still lasts for 10 minutes after the last outage.

**Test.** `DegradedEmbedderTest.repeatedOutagesWithStatus500CountAsNoRepeatedCrash`.

**Cost.** A text that crashes the embedder only sometimes loses its backoff when it succeeds.
