# An import kept its rate while its workspace's searches failed

**Found by** [`hot-split` on 21 machines](../full-size-runs.md#hot-split). Nearly all 429s and `partial` responses fell into the import.

**Cause.** A batch is acknowledged before the stores index and embed it. The log paces it to their rate, which leaves no time for searches.

**Fix.** `ImportPacer` delays large batches at the gateway while the searches of their partition are slow.

| `hot-split --scale 0.02 --write-rate 1000`, three nodes on six idle cores, one run each | `aefcb91e` | `fcdef20b` |
|---|---|---|
| Searches during the second import: p50; p99 in ms, for each 10 s | 297 to 382; 803 to 901 | 40 to 47; 159 to 202 |
| Searches with 429 or `partial`, in the first 134 s | 2,579 | 434, all in the cold first 34 s |
| Edits with 429, all in the first 34 s | 4,404 | **10,557** |
| Seconds of the second import | about 20 | about 37 |

The refused edits are probably [a lead of their own](../open-leads.md#seen-once-or-by-reading-without-a-test). On a busy machine, the former build had 8,862 and the new one 5,095.

**What failed.** A rate that followed the latency in both directions oscillated, with a p99 of 1 s. Without a floor of a third of the import's best rate, noise in the latency held it at a sixth.
The first version had one schedule for a partition, and an independent tester (a model) showed that a neighbor's batches then waited 9 s. Each workspace now has its own.

**Tests.** `AdmissionControlTest.import*`.

**Cost.** Beside slow searches an import can take three times as long, and beyond 10 s of delay its batches get 429. An import without searches is not paced.

## Open

- An import starts at its full rate, so searches can be slow or refused in its first seconds. That tester saw about 55 of 8,000 refused, and none with the previous release.
- In the first run at full size, the batches that took 9 s all ended within a second, while scans of the only vector shard took 2 s. A put that the log defers until `gateway.write_timeout` still gets 429. Sending it as an edit was rejected, because it would bypass the window that bounds a store's backlog.
- Imports by single puts, by batches below 32 KiB, or whose batches start with different workspaces, are not paced. `AdmissionControlTest.smallBatches*` is expected to fail.
