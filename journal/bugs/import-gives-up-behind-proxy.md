# Behind a proxy, `import` gave up after 4 s

**Found by:** an independent tester of the clients (a model).

**How it showed:** While nginx answered 502 for 14 s, up to 28 of 5,000 documents failed, although the manual allows five retry
timeouts.

**Cause:** The import counted five attempts, and assumed that each included the client's retries. The client does not resend a
restore after a proxy's 5xx.

**Fix:** The import measures the outage. It resends until five retry timeouts and five attempts have passed, also for the lines of
workspaces, and then stops, as it does for a 503.

**Test:** `TransferFaultTest.importWaitsForItsRetryTimeoutsBehindAProxy` and `importStopsAfterItsRetryTimeoutsBehindAProxy`.

**Cost:** An unknown outcome that lasts that long stops the import instead of failing one document.
