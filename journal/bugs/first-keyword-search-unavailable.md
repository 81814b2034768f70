# The first keyword search of a large workspace got 503

**Found by** an independent review of the manual against the requirements (a model).

**Symptom.** Keyword and hybrid searches failed until the postings were built, for up to minutes, and again after a failover to a replica
without postings.

**Cause.** A replica could only answer completely or refuse.

**Fix.** For half of the time of a read, replicas refuse as before. That finds a replica with postings, starts the build in all others, and
lets a short build finish. After that a replica searches what it has indexed, and the response is `partial`. A build goes by key, so no
version is known to be complete: `searchable_version` is 0 and the lag is the age of the workspace. A scan that would exceed its timeout
ends in the same way.

**Test.** `KeywordAvailabilitySimulationTest`: `searchDuringTheFirstBuildIsPartialAndReportsItsLag`,
`searchDuringABuildFindsTheIndexedPages` and `replicaWithoutPostingsAnswersOnlyAfterAFailover`.

**Cost.** Two fields in the messages. During a build, a search takes half of its timeout.

**On real processes.** With 1,600 long pages on three nodes, `e4d6857` answered the first search with 503. Now the first three searches were
`partial`, and the fourth was complete after 4 s. The same held after an upgrade, and with a text node killed during the build.
