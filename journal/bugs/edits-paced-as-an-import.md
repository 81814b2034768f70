# The edits of a busy workspace were paced as an import

**Found by** the developers (models): `scenario hot-split` on 8 cores had 35,465 refused writes, which were blamed on the splits and the CPU.

**How it showed.** The scenario now counts failed writes by their `detail`. Of 36,825 failures, 30,769 were "put requests hold their share
of `gateway.max_in_flight_bytes`", and 29 a lagging store. Over 20,000 came before the first round of splits.

**Cause.** A single put was bulk above 32 KiB of heap, about 14 KB of text, once its workspace had 4 MiB of such puts in flight. The
scenario's hot pages are larger, and at 2,000 writes/s a short delay, from a split or a cold start, puts 4 MiB in flight. The edits then
waited behind the import, in a window that shrinks to 128 KiB. That kept them in flight, so they stayed bulk, and since they arrive at
their own rate, they filled the workspace's memory.

**Fix.** The threshold is 256 KiB of heap.

**Wrong guess.** We expected the congestion window of the stores, since copies compete with them.

**Test.** `BulkClassificationTest`, the case of 1,000 puts of 100 KiB. Its other cases were scaled to the new threshold.

`scenario hot-split --no-latency-limits --set node.memory=1400MiB` on 8 pinned cores of a shared machine of 32, one run each:

| | Load average | Answered writes/s | Failed edits | Refused puts of the import | Audit |
|---|---|---|---|---|---|
| Before | 24 to 74 | 1,852 | 31,425 | 5,400 | Clean |
| With this fix and those of [waiting writes](writes-refused-instead-of-waiting.md) | 82 to 81 | 1,800 | 0 | 270 | Clean |
| Also with the larger window for overdue imports | 58 to 44 | 1,716 | 3,217 | 117 | Clean |

The scenario still fails there. The 270 were refused in the first minute, before the first round of splits, while the cold
processes saturated the cores. So were 3,042 of the 3,217, in a run that answered under half as many writes in its first minute; the other 175
were logged during imports. Most came from `PutThrottle`. We did not separate the noise of the machine from the effect of that window.

**Cost.** An import by concurrent single puts of 14 to 128 KB is no longer paced from its start. The congestion windows limit it after
about 3 s, so it can delay the other workspaces of its shard until then.
