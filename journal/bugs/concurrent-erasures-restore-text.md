# A slow erasure wrote back what a concurrent one had erased

**Found by:** an independent tester (a model), by reading. Its script did not trigger it on real processes.

**How it showed:** In unit tests only. A periodic pass reads a base text, an edit drops another chunk, `compact` erases that, and the periodic pass then writes its copy, which still has the chunk.

**Cause:** The write checked only the version of the base. Since passes skip unchanged documents, the text could also have outlasted the next pass.

**Fix:** If the document has changed since the read, the write erases its copy again with the current delta. Serializing the passes was rejected, because one that hangs would block `compact`.

**Test:** `TextDeltaTest.slowErasureDoesNotRestoreWhatAConcurrentOneHasErased` and `BaseRowEraserTest`.
