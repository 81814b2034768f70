# A small batch of deletes got 429 if it was compressed or chunked

**Found by** an independent tester of the fixes to requests (a model).

**How it showed.** Unfinished uploads filled the gateway's request memory. A plain batch of 900 deletes got 200, and the same batch with gzip or chunked encoding got 429.

**Cause.** Neither has a `Content-Length` when it is screened. The gateway assumed a large body, and charged the pool of puts, which has no [reserve](revocations-refused-in-an-overload.md).

**Fix.** A batch without a length arrives as a small one. The server screens it again when its decoded body exceeds 64 KiB, which moves it to the pool of puts.

**Test.** `RevocationSimulationTest.batchWithoutALength*` and `BodyScreeningTest`.

**Cost.** In an overload, a large batch without a length is refused after 64 KiB, instead of at its head.
