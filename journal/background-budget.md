# One budget for background I/O

**Problem,** from reading the code. File copies adapted their rate to the delay of reads. Scrubs and a backup's base had fixed rates. A verification and an erasure ran as fast as they could,
and none knew of the others. At 570 GB on a node, an erasure would rewrite two replicas at a time without a pause.

| Option | Verdict |
|---|---|
| One first-come queue of bytes | Rejected. The erasure of one 10 GB replica would delay a repair by minutes |
| The rate of file copies for all, with copies first and a minimum rate for each other job | Chosen. The copies' controller was already measured under load ([file copies](file-copies.md)) |
| Pace an erasure inside each rewrite | Not built. The rewrite reserves all segments of its replica, so no merge could run for as long, and it holds the disk space of both copies |
| Pace it between replicas | Chosen. The mean rate falls, but the peak during one replica is unchanged |
| Spread a pass over the whole interval | Rejected. A node records only the start of its last complete pass, so a longer pass needs an earlier next one, and writes more |

A store replica's first scrub came 12 to 36 hours after its start, so a node that restarted daily scrubbed few replicas. It now comes at any time in the first interval. A restart still discards a pass's position.

The tests are in virtual time. **The effect on latency was not measured.** Merges and RocksDB's compactions are not in the budget, because writes wait for them.
