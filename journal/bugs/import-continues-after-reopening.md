# An import refilled a reopened workspace

**Found by:** an independent tester of the clients and the gateway (a model).

**How it showed:** The earlier pages were gone and a restricted one was public, with exit code 0.

**Cause:** The import took the 412 for a concurrent edit, and resent.

**Fix:** Restores carry `if_deleted_version`, which the first acknowledgement pins.

**Test:** `TransferFaultTest.importDoesNotContinueAfterAReopening`.

**Cost:** The first batch for a reopened workspace is sent twice.
