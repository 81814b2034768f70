# A store's reset erased a page's only text when the log was unreachable

**Found by** an independent tester of the log (a model), on real processes.

**How it showed.** After a forced recovery, the only log node was paused for 45 s. Five pages whose texts were damaged on it got `document_damaged`, although the text store had had them.

**Cause.** [The earlier fix](store-reset-erases-only-text.md) reset the replica anyway after 30 s of failed scans.

**Fix.** The timeout is gone. It gained nothing, because the rebuild needs the same scan.

**Test.** `DamagedTextSimulationTest.textStoreKeepsTheOnlyCopy*`.

**Cost.** None.
