# `import` stored almost nothing over a slow link

**Found by:** an independent tester of the clients (a model).

**How it showed:** At 2 Mbit/s, 796 of 800 pages of 20 KB failed with a timeout.

**Cause:** The request timeout includes the upload, and four workers each resent up to 4 MiB five times.

**Fix:** A batch request that times out halves the size of the client's later requests, down to 256 KiB, as a 413 does.

**Test:** `WorthwiseClientTest.sendsSmallerRequestsAfterATimeout` and its counterpart in `client.test.ts`.

**Cost:** The size stayed lower for the life of the client, until `batch-size-never-grows.md`.
