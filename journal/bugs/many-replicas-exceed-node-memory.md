# A small node with hundreds of replicas exceeded `node.memory`

**Found by** the developers (models): the kernel killed nodes of [the scale model](../scale-model.md), once without an identified cause.

**Symptom.** `bench --nodes all=3 --set log.initial_partition_count=115 --rate 1500` gives each node 230 store replicas and 115 log replicas. Nodes of
1,830 MiB peaked at 1,567, so the unexplained kill did not recur. Nodes of 1 GiB reached 1,248 MiB.

**Cause.** Native memory tracking, thread dumps and jemalloc's heap profiler showed what no budget counted.

| Use | MiB | Fix |
|---|---|---|
| RocksDB's log file of each database: a buffer, and a copy of all options | 57 | One `RocksLogger` |
| Write buffers of each manifest and unused WAL | 55 | 8 KiB each in an engine below 96 MiB |
| The filters and first blocks of nearly empty memtables. They exceeded the limit of the write buffer manager, so that writes kept causing flushes | 23 | No filter, and blocks of 4 KiB, in such an engine |
| Readers and properties of the tiny files of those flushes | over 50 | The same, and a compaction at 4 files |
| Up to 690 threads. Each replica's flush waited on its own thread for one of two flush threads. The flushes that free memory queued behind those, so each event loop stalled on its own thread too | 74 for stacks alone | Routine flushes share 12 threads. A large `WorkerPool` grows slowly |
| Direct buffers, among them those of each thread and of each AIO context | up to 72 | The number of contexts follows the heap. Below 1,400 MiB, threads keep no large buffer |
| Arenas of three C2 threads | up to 52 | Below 1,400 MiB, one C2 thread and no huge pages |

Peak `RssAnon` with `--size 300000` and 1 GiB, on 8 cores of a shared machine at load averages of 46 to 104, in one run each. All but the last had native memory tracking on.

| Changes, cumulative | Each node, MiB | Failed requests |
|---|---|---|
| None | 1,228; 1,211; 1,215 | 96% |
| RocksDB's options, one C2 thread, no large buffers for threads | 1,063; 977; 1,055 | 63% |
| AIO contexts, growth of the pool | 1,063; 963; 1,033 | 46% |
| Flush threads, but without the JVM options | 1,039; 998; 993 | 19% |
| All | **953; 951; 957** | 16%, no 504 |

**Wrong guesses.** malloc retained only 45 MiB. We blamed the threads on a lack of CPU, but slower growth alone did not lower their number.

**Cost.** A replica's directory has no `LOG` file; RocksDB's warnings are in the node's log at debug level. Small nodes compact more often, write files in smaller
parts and compile more slowly, which we did not time separately.

**Still open.** A replica takes about 0.5 MiB outside every budget, mostly in RocksDB's column families, and nothing limits their number. So by extrapolation, about 500
replicas exceed 1 GiB again. The default settings split a shard at 4 million chunks, so only `log.initial_partition_count`, a low `shard.max_chunks` or manual splits lead there.

**Tests.** `DatabaseOverheadTest` and `WorkerPoolTest.stopsGrowingWhileWokenThreadsWaitForACore`. The peak itself depends on the load, and has no test. Nor do the
limits on flush threads and AIO contexts, and the JVM options.
