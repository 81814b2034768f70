# The cost of an edit against release 0.1.0

## Problem

The target was 1.75 times less CPU for an edit than `bf7e083` (old), near capacity under the memory limit, and an import that is no slower.
**Both are missed. `f4455581` (new) takes 1.30 times as much CPU for an edit, and 1.26 times as much for an imported chunk.** The target is about 720 µs, and the result 1,640.
Postings are 60% of the increase. The reference workload searches in the mode `vector`, so it pays for them and never reads them. Hybrid search was not compared.

## Measurements

Three nodes on one otherwise idle virtual machine with 32 AMD EPYC cores. Old and new alternate, and each run continues on the data of the previous one.

```sh
bench="benchmarks/limit-memory $PWD/data 1214 --size 3000000 --large-chunk-share 0.024 --recall-samples 5"
$bench --load-only
$bench --rate 3000 --warmup 50s --duration 35s                     # not pinned
taskset -c 12-31 $bench --rate 5000 --warmup 60s --duration 30s    # pinned
```

To pin each node to four cores, put `taskset -c $((${name#node}*4-4))-$((${name#node}*4-1))` after the `exec` of `start_node` in `benchmarks/processes.sh`.

| | Not pinned, old | New (`523ac81c`) | Pinned, old | New |
|---|---|---|---|---|
| µs for an edit | 1,622; 1,815; 1,713 | 2,724; 2,326; 2,217 | 1,167; 1,367; 1,251 | 1,633; 1,659; 1,626 |
| CPU utilization of the 12 cores | | | 49 to 57% | 68 to 69% |
| Reads for an edit | 4.36; 5.1; 5.04 | 5.4; 6.0; 5.99 | 4.8; 5.16; 5.47 | 5.75; 6.12; 6.38 |
| KB read | 59; 69; 73 | 85; 89; 106 | 72; 87; 89 | 99; 113; 115 |
| KB written | 27; 36; 36 | 35; 37; 47 | 33; 43; 44 | 43; 51; 50 |
| KB between nodes | 11.0 to 11.4 | 6.1 to 6.3 | | |
| Ack p50/p99, ms | 35/60 in each | 46/104; 24/57; 16/39 | | |
| Search p50/p99, ms | 23/35 in each | 24/65; 18/31; 18/30 | | |
| Ack to searchable p99, ms | 292 to 321 | 1,751 to 1,836, with coalescing | | |
| Import, chunks/s; for a core (one load) | 76,615; 4,607 | 52,367; 3,043 | 43,073; 5,377 | 37,694; 4,256 |
| Disk bytes for a chunk after it | 3,411 | 3,970 | 3,336 | 3,627 |

Not pinned, the host was contended in the first new and the second old run. No run had errors or violations, and one old run had a recall of 0.92 from 5 samples.
**The latencies, errors and violations of the pinned pairs were not recorded.** Two further pinned runs of the new build, after another load on another host, had no errors or violations:

| µs for an edit | CPU utilization | Ack p50/p99 | Search p50/p99 |
|---|---|---|---|
| 2,064, with a contended host and 152 in the compilers | 86% | 71/187 | 55/**436**, over the limit of 200 |
| 1,789 | 75% | 49/96 | 26/94 |

**A wrong guess:** short write rounds on an idle cluster do not explain the loss. Under load both builds are about a quarter cheaper, and the ratio remains.

## CPU by thread group

From `/proc/PID/task/*/stat` in the pinned runs. Edits are means of three runs.

| µs | Edit, old | New | Difference | Imported chunk, old | New |
|---|---|---|---|---|---|
| `background`, with the segment merges | 36 | 185 | **+149** | 14 | 31 |
| `loop`, and now `commit`, `raft-wal` and `write-flusher` | 169 | 267 | **+98** | 34 | 65 |
| `worker` | 503 | 560 | +57 | 50 | 38 |
| Network threads | 290 | 324 | +34 | 17 | 23 |
| JIT compilers | 41 | 59 | +18 | 32 | 33 |
| RocksDB's flushes and compactions | 102 | 117 | +15 | 11 | 12 |
| Garbage collection | 28 | 39 | +11 | 18 | 22 |
| `disk`, `timer` and the rest | 91 | 88 | -3 | 9 | 10 |
| **Sum** | **1,260** | **1,639** | **+379** | **185** | **234** |
| Of that, in the kernel | 281 | 307 | +26 | 26 | 28 |

## CPU by component

One JFR profile for each build, of the third pinned pair and of the pinned loads. It covers Java threads with their native calls: 999 and 1,349 µs of an edit.

```sh
export WORTHWISE_JAVA_OPTIONS='-XX:StartFlightRecording:settings=none,+jdk.CPUTimeSample#enabled=true,+jdk.CPUTimeSample#throttle=10ms,+jdk.CPUTimeSample#stackTrace=true'
jcmd PID JFR.dump name=1 filename=node.jfr    # before the script kills the nodes
jfr print --stack-depth 64 --events jdk.CPUTimeSample node.jfr
```

Times include callees, so rows can overlap. The leaf `ZstdBinding.isErrorCode` appears to hold the time of the preceding native call.

| µs | Edit, old | New | Imported chunk, old | New |
|---|---|---|---|---|
| `DocumentIndexer.indexChanges`, in each of two replicas | 0 | **124** | 0 | **30** |
| Of that, `analyzeTerms` | 0 | 98 | 0 | 28 |
| Writing and merging segments, `SegmentStore.writePart` | 32 | **160** | 12 | **28** |
| Of that, postings; their merges | 0 | 104; 88 | 0 | 14; 8 |
| `PageText.compressText` | 18 | 56 | 7 | 6 |
| Decompression, `PageText.loadBlock` | 59 | 84 | | 6 |
| Polls of the network threads, `PacedIoHandler` without handlers | 34 | 56 | 5 | 5 |
| Applying entries in the log, `PartitionReplica.applyCommand` | 17 | 38 | | |
| `MetadataStore.readRows` | 34 | 53 | | |
| `RocksDB.get`, all callers | 81 | 105 | 3 | 2 |
| The leader's `prepareWrite` | 52 | 57 | | |
| Vector search | 232 | 229 | | |
| Texts of hits, `TextStore.readChunks` | 133 | 112 | | |

Postings take 228 of the 379 added µs of an edit, and 44 of the 49 of an imported chunk. Of the large items, only the texts of hits became cheaper.

## Disk

| For an edit, means of the pinned runs | Old | New | Probable cause |
|---|---|---|---|
| Reads, all | 5.14 | 6.08 | |
| Reads of the stores' blobs | 2.15 | 2.51 | A changed title reads its page in both replicas |
| Reads of metadata rows, first pair only | 0.36 | 0.49 | Less cache for them; not verified |
| Reads of the log's rows | 0.64 | 0.62 | |
| KB read from segments | 47 | 70 | Merges of postings, and less cache for vectors; the counter has both |
| KB written to segments | 7.9 | 14.5 | Postings and leveled merges |

The count of segment reads was recorded only in the two further runs of the new build: 2.7 and 3.0. So the remaining 0.45 added reads are not attributed.

**Titles.** A run between those two left out the patches and kept all other rates: `--rate 4400 --searches-per-edit 0.2727 --edit-weights 60,10,0.001,3,8,7`.
For each of 5,000 edits/s, `loop` took 153 µs against 217 and 191, `background` 171 against 221 and 212, and blobs 2.18 reads against 2.38 and 2.60.
So about 80 µs and 0.3 reads bound the gain of a title item. It is one run, and its total of 1,800 µs was within the noise of the others.

## Next changes, by estimated gain

None was built. Each estimate is a share of the profile above, and 1, 2 and 5 overlap.

| Change | µs for an edit | Other effects |
|---|---|---|
| 1. Index a title as an item of its own | 60 to 80 | 0.3 fewer reads. The scorer must join titles and chunks |
| 2. Merge postings less often, or copy the encoded postings of unchanged terms | 40 to 60 | Up to 5 µs of an imported chunk. More segments cost keyword searches more reads |
| 3. Keep metadata rows and blob addresses in hash tables instead of calling `RocksDB.get` | 40 to 60 | Needs memory ([search path](search-path.md)) |
| 4. Compress an edited page and a forwarded response only between zones | 40 to 55 | Up to 5 KB more between nodes of one zone, and no gain with a node in each zone |
| 5. Analyze a chunk in one replica, and send its terms to the other | 30 to 45 | **Up to 14 µs of an imported chunk**, the largest gain there. More bytes between nodes |
| 6. Pace the commit and search threads when the CPU is busy | 20 to 30 | Up to a few ms of latency under load |
| 7. Find why applying an entry costs twice as much | Up to 20 | |
| 8. Merge vector segments without levels | Up to 20 | 10% more segment reads ([levels](merge-levels.md)), so perhaps no net gain |

Together they save at most 250 to 370 µs, which about restores the old cost. The target needs another 550 or more. Searches are the largest remaining part, with 400 µs in the
stores alone, but even [their roofline](search-path.md#roofline) saves only about 360. So 720 µs with postings is out of reach for local changes.

## After the changes

At `2ff91d90`, three pinned pairs with another seed gave 1,395, 1,388 and 1,441 µs against 1,392, 1,380 and 1,281.
The old build was itself 10% more expensive on that host than above. The gains of [postings](postings-cost.md), [writes](write-cost.md) and [pacing](load-pacing.md) together about restored the old cost, as estimated.
