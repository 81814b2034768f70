# `writeBatch` failed a write to a page that was once overwritten

**Found by:** an independent tester of the clients (a model), on real processes.

**How it showed:** Without any fault, a put and a `restrict` of one page got 412 and 200, in all three clients.

**Cause:** The log answered an operation without effect before it checked `max_overwritten_version`. The clients do not resend an operation after a later one was acknowledged.

**Fix:** The log checks that bound first, so it refuses all operations of a document or none.

**Test:** `WriteSimulationTest.boundRefusesAnOperationWithoutEffectToo`.

**Cost:** A client's first operation on an overwritten page takes a second request even if it has no effect.
