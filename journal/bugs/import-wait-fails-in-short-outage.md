# `import --wait` gave up after one retry timeout

**Found by:** an independent tester of the clients and the gateway (a model).

**How it showed:** An outage of 18 s during the wait ended the command with exit code 1 and no report, although every page was stored.

**Cause:** The wait used only the client's retries.

**Fix:** It waits for five retry timeouts, as the writes do, and prints the report before it fails.

**Test:** `ImportFailureTest.waitOutlastsAShortOutageAndReportsAfterALongOne`.

**Cost:** None.
