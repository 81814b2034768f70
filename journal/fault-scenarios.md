# Fault scenarios at full size

Unless a row says otherwise, a scenario ran on its own virtual machine with 8 AMD EPYC cores and 32 GiB, on the cluster
that it starts by default. Every run is listed, the failed ones too. "Clean" means 0 violations, and a verification that
found no missing, orphaned or mismatched row.

| Command after `worthwise scenario` | Commit | Operations | Result |
|---|---|---|---|
| `delete-during-backlog --scale 0.02` | `f623985` | 18,533 | Clean |
| `delete-during-backlog --scale 1` | `f623985` | 894,364 | Clean |
| `fair-import --scale 0.1` | `f623985` | 40,081 | Clean |
| `fair-import --scale 1` | `f623985` | 277,598 | Clean |
| `pause-and-replay --scale 1` | `e6fb68c`, with the port fix | 73,715 | Clean |
| `random-faults --duration 30m`, seeds 1 and 2 | `f623985` | | **Failed** after 6.5 and 4 minutes: a killed node could not restart |
| `random-faults --duration 30m --seed 1` | `e6fb68c`, with the port fix | 1,322,097 | Clean, 167 faults |
| `random-faults --duration 30m --seed 2` | `e6fb68c`, with the port fix | 1,339,014 | Clean, 168 faults |
| `random-faults --duration 30m --seed 3` | `51b1ce9` | 1,384,342 | Clean, 181 faults |
| `random-faults --duration 30m --seed 4` | `51b1ce9` | 1,350,089 | Clean, 170 faults |
| `hot-split --scale 0.003` | `f623985` | 158,308 | **Failed**: search p99 6,311 ms. No other violation |
| `hot-split --scale 0.085 --nodes all=3 --dimensions 384 --paragraph-bytes 400` | `a0cf173` | | **Stopped** after 7 minutes without progress |
| `hot-split --scale 0.085`, on the otherwise idle 32-core machine | `4c380ee` | 1,246,358 | **Failed**: search p99 1,518 ms during the splits. No other violation |
| The same | `51b1ce9` | 2,330,167 | **Failed** at 5.1 million chunks: no exact search completed for 5 minutes, and the kernel killed a node for memory |
| The same, twice, to examine memory | `01183f4` | | **Stopped** at 2.6 million chunks, and at 3.8 million after 6 minutes in one round |

## Figures

- **`delete-during-backlog`.** 5,025,000 chunks and a stall of 1,802 s. The deletion took 13 ms and cancelled a backlog
  of 2,580,090 chunks. After the stall 58,050 chunks were embedded, while the other workspaces had written 309,323.
  Replica files fell from 12.9 GB to 0.21 GB without a request for compaction.
- **`fair-import`.** 1,005,000 chunks took 321 s through an embedder limited to 4,000 a second. For the other
  workspaces, ack to searchable was 862 ms at p50 and 2,313 ms at p99 (337 samples; the limit is 5 s). 107 of their
  31,356 searches got 503 or were partial.
- **`pause-and-replay`.** For each store, 120 old batches were delivered again and all were fenced. 971 embedding
  results arrived late.

## The failures

**A killed node could not restart.** The launcher chose ports in 20000-32767, on the assumption that the ephemeral range
starts at 32768. On these machines it is 16384-32767, so an outgoing connection took the port while the node was down.
One node also connected to itself. The launcher now reads the kernel's range. The same seeds then ran again.

**`hot-split` on one machine.** Besides its 100 searches a second, the checked load searches after 1 put in 20 and after
every second delete, which makes about 270 a second, all in one workspace. At `a0cf173` one of them cost about 8 ms in
RocksDB point reads. They filled the node's FIFO worker pool, three quarters of them expired in its queue, and batch
parsing and embedder responses waited behind them: 295,000 of 403,000 chunks were pending, the oldest for 274 s. The
search cache and the read queue ("Keep goodput under overload") were the answers. With them the import finishes, but 8
cores still cannot carry three nodes, the embedder and this load: 18% of the searches were complete.

**The killed node** had 10.5 GB resident, with a 3.2 GB heap and 2.1 GB of `storage.memory`. In a second run,
`jcmd System.trim_native_heap` took a node from 8.2 to 5.7 GB, so glibc was retaining freed memory. See
[native-memory.md](native-memory.md).

On 32 cores the same scale met everything but the latency limit: 5,474,177 chunks, 2,004 writes/s with none refused, 32 equal
exact searches, recall 0.979 at 10 and 0.973 at 100, no chunk embedded again, and a clean verification. 3,052 of 62,081 searches
were partial or refused. We did not profile it. Each split starts right after an import of 1.3 million chunks, clustering runs on
one thread, and a replica may cut over with a million unclustered codes, so flat scans are the first suspect.

The runs on several machines are in [the runs of 0.1.0](runs/0.1.0-separate-machines.md) and
[cluster-bottlenecks.md](cluster-bottlenecks.md).
