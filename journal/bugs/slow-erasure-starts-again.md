# A slow erasure started again, and never ended

**Found by:** a run of three overloaded nodes with `--erasure-rate 20`. The log of a run on nine machines has the same line.

**How it showed:** Every node logged `restarting an incomplete erasure` with a failure from its start, and none completed a pass.

**Cause:** After half of `erasure.max_delay`, a pass with any recorded failure was replaced, so that one blocked replica would not delay the others. A failure stays recorded while its retry runs.
The new pass then erased the same replicas beside the running erasures, and was slower still.

**Fix:** A pass is never replaced. If only failing replicas remain, it erases the others again and keeps its progress.

**Test:** `NodeEraserTest.slowPassContinuesAfterFailures`.
