# A lagging store cost a search its best hit, and the response was not partial

**Found by** an independent tester of the stores (a model), twice in one run under load, while store disks filled and emptied.

**How it showed.** An exact search for the text of an unchanged chunk lacked that chunk, with `partial: false`, shortly after an edit of its page.
With separate processes it repeats at once: leave the metadata node's disk 1.5% free, change a page's title, and search with `top_k` 1.

**Cause.** The join drops a candidate whose metadata or text is older than the version map's version after a wait of one second. `SearchExecution`
counted that as partial only if fewer than `top_k` hits remained. That is right for an outdated candidate, but this one may be live, and a worse hit took its rank.

**Fix.** Every candidate that a lagging store could not resolve makes the response partial, as one at a silent store already did.

**Test.** `LaggingStoreSimulationTest`. Its first version, marked as expected to fail, failed for another reason: it stalled only one of the two replicas.

**Cost.** While a shard lags, a response is also partial if the dropped candidate would have proved outdated. In `ClusterFaultTest`, whose
stores are cut off from the log for 20 s, the same 135 searches were answered, but 119 of them as partial instead of 75.
