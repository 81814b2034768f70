# A proxy made the delete of `x/../keep` delete `keep`

**Found by:** an independent tester of the clients (a model).

**How it showed:** Behind nginx with a path prefix, that delete succeeded and removed the other page.

**Cause:** Such a proxy decodes `%2F` and resolves the dot segments, so the gateway gets a valid request for another ID, or for the workspace.

**Fix:** For an ID with a slash, the clients repeat their path in the header `Worthwise-Path`, and the gateway refuses a request whose path differs. Release 0.2.0 ignores the header.

**Test:** `DocumentApiTest.refusesAPathThatAProxyHasResolved`, and one test of the header in each client.

**Cost:** Such an ID still needs a proxy that passes `%2F` on, or a batch.
