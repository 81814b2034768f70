# malloc arenas retained more memory than the caches used

## Problem

A node with a 3.2 GB heap and 2.1 GB of `storage.memory` was killed by the kernel at 10.5 GB of resident memory, during

```sh
bin/worthwise scenario hot-split --scale 0.085 --nodes all=3 --dimensions 384 --paragraph-bytes 400
```

on one VM with 8 cores and 32 GiB, which this scenario overloads. The suspects were memtables beyond their budget, index
and filter blocks outside the cache, leaked RocksDB objects, direct buffers and glibc's malloc (2.36).

## Cause

`jcmd PID VM.info` reports the bytes that malloc has handed out and the free bytes that it retains. The former stopped
growing near `storage.memory`, which rules out the first four suspects in this run. The latter kept growing, and
`/proc/PID/smaps` placed the growth in the 64 MiB heaps of the malloc arenas.

glibc creates up to 8 arenas per core, and a freed block returns to the arena that allocated it. Any thread can allocate
cache blocks and memtables, so the contents of the caches move among the arenas, and each arena keeps its own peak.

The table shows the largest node, in MiB, with one run and one VM for each setting, at commit 01183f4.

| Seconds | Default: resident | in use | retained | `arena_max=2`: resident | in use | retained |
|---|---|---|---|---|---|---|
| 70 | 2,484 | 819 | 564 | 1,998 | 690 | 42 |
| 200 | 6,551 | 2,071 | 1,770 | 5,408 | 1,899 | 604 |
| 390 | 8,421 | 2,249 | 3,339 | 6,065 | 2,038 | 868 |
| 600 | 9,990 | 2,207 | 4,780 | 6,545 | 2,257 | 941 |

Huge pages are not the cause: with `hugetlb=0`, malloc retained 511 MiB after 70 s.

## Options

`worthwise bench --size 500000 --rate 2000 --warmup 40s --duration 30s` on three nodes on one 8-core VM. The second run of
`arena_max=2` shows that the differences are close to the noise:

| Option | CPU per edit, µs | Search p99, ms | Acknowledgement p99, ms |
|---|---|---|---|
| Default | 2,192 | 93 | 85 |
| `glibc.malloc.arena_max=2`, two runs | 2,215 and 2,268 | 87 and 100 | 80 and 99 |
| `-XX:TrimNativeHeapInterval=5000` | 2,372 | 119 | 110 |

## Choice

`bin/worthwise` sets `glibc.malloc.arena_max=2`, which prevents the retention instead of returning the pages periodically.
A node peaked at 6,650 MiB, about 1,300 MiB more than its heap and `storage.memory`, mostly retained memory.

The scenario then completed with 5.5 million chunks and a clean audit. It still fails on this VM, with a search p99
of 1,871 ms during splits and 1,451 refused or failed writes.

Contention for two arenas was not measured on more than 8 cores. If a profile shows lock waits in malloc,
`GLIBC_TUNABLES=glibc.malloc.arena_max=8` overrides the limit. The write buffer manager does not stall writes, so a disk
that is slower than these can still let memtables exceed their share.

## On 32 cores

One pair of 25 s runs at 18,000 edits/s and 1 million chunks, on the otherwise idle machine, showed no cost: 809 µs for an edit and
a search p99 of 93 ms with two arenas, against 870 µs and 155 ms with 256. In so short a run two arenas did not save memory (26.9 GB
resident against 20.9). A run with two arenas on a much more contended host had a search p99 of 401 ms at 20,000 edits/s; it had no
counterpart with the old setting.

## A plan without feedback

Three machines ran the scale model with 230 store replicas each and 1,830 MiB. The kernel killed two nodes 35 s after the traffic began,
when the cache of vectors had filled. On the third, malloc had handed out 1,008 MiB and retained 168.

| Use | MiB |
|---|---|
| Cache of vectors | 373 |
| RocksDB's cache and memtables | 185 |
| The JVM, with row caches and buffers. The compiler's peak was 51 | 180 |
| The rest: vector indexes, and about 0.6 for each database with three tables, in RocksDB's file buffers, loggers and statistics | 270 |

Every budget was kept, but the plan knows neither the number of replicas nor the fragmentation. A larger fixed slack would waste memory on other nodes.
`MemoryGovernor` reads the resident size five times a second, and at 93% shrinks the cache of vectors. RocksDB's Java library cannot resize its cache.
No node was killed in the same run with it. The three nodes had different malloc options, and the second had 10% fewer replicas. MiB after two minutes of traffic:

| Option | Retained by malloc | Cache of vectors | CPU in malloc |
|---|---|---|---|
| Two arenas | 242 | 251 | 4.7% |
| **Two arenas, `mmap_threshold=131072`** | 72 | 340 | 4.6% |
| One arena, no fast bins | 191 | 185 | 5.2% |

Only small nodes get that threshold. On a large one, the mappings could reach `vm.max_map_count`.

RocksDB's index and filter blocks are now inside its cache, and a writer waits while the memtables exceed their budget.

That configuration still does not pass on machines of 6 cores, which it saturates: 8% of the requests were refused, at 8.2 reads, 164 KB read and
29 KB written for an edit. A node had 13,000 file descriptors. In a later run, a node with 311 replicas had 18,000, and 286 MiB of live objects in its heap of 550.
