# Scheduling is not what makes an edit expensive

## Problem

On nine machines about 60 workers competed for 8 cores, the network threads waited twice as long as they ran, and the kernel took 1,084 µs of an
edit's 4,633 ([the table](where-the-time-goes.md)). We expected fewer running threads and wake-ups to save a large part of that. **They save a few percent at most.**
Raft's threads now wait half as long for a core, and a node has fewer workers.

## Method

Three nodes of 1,214 MiB and the generator on 10 cores of a virtual machine, in the production profile with 1.5 million chunks. One cluster switched among the variants in random
order every 1.3 s, by `sched_setattr` from outside and by temporary switches in the code. Each table is one run with 9 to 15 windows for a variant.
Figures are medians for an edit, from `schedstat`. "Relative CPU" is that of the network, Raft, loop and worker threads against the mean of the same round, with its standard error.

## Time slices and priorities

At 2,200 edits/s:

| Variant | Relative CPU | Switches | µs waiting for a core: Raft and WAL | HTTP | Searches' network | Workers |
|---|---|---|---|---|---|---|
| Before: 0.5 ms for the network and workers, else the default | 1.01 ± 0.02 | 11.3 | 563 | 472 | 285 | 1,360 |
| **1 ms for the network and Raft, 4 for workers, 8 for loops, 12 for the rest** | 1.03 ± 0.02 | 11.8 | 295 | 367 | 207 | 1,309 |
| Similar slices, with nice 5 for workers and loops, and 8 for the rest | 1.02 ± 0.03 | 12.6 | 295 | 328 | 193 | 2,501 |
| `SCHED_BATCH` for all but the network and Raft | 0.98 ± 0.02 | 10.3 | 360 | 408 | 252 | 2,081 |
| `SCHED_BATCH` for every thread | 0.96 ± 0.02 | 8.4 | 649 | 673 | 412 | 2,349 |

Ordered slices give what nice values give, without starving anything. The gain of `SCHED_BATCH` did not repeat in a second run, at 1,900 edits/s:

| Variant | Relative CPU | µs: HTTP | Workers | Mean search; put at the gateway, ms |
|---|---|---|---|---|
| **Ordered slices** | 1.00 ± 0.02 | 330 | 897 | 22; 56 |
| `SCHED_BATCH` for all but the network and Raft | 1.02 ± 0.02 | 329 | 899 | 20; 55 |
| `SCHED_BATCH` for all but the collector | 0.98 ± 0.02 | 331 | 939 | 22; 59 |
| Each node's network threads alone on one core, for warm caches | 0.99 ± 0.02 | 284 | 1,000 | 22; 57 |
| A load delay of 10 ms instead of 5, and search polls of 2 ms | 1.01 ± 0.03 | 299 | 975 | 26; 77 |

## One pool for short tasks

Each store had its own pools for short scans and for the disk waits of long ones, 94 threads at most on 8 cores with the general pool. They now are queues with a limit on one pool of 24.
At 700 edits/s and 910 searches/s, which saturated the cores:

| Pools | Load delay; search poll; further wait of a task, ms | Relative CPU | Switches of workers |
|---|---|---|---|
| Separate, former slices | 0; 0; 0 | 1.03 ± 0.01 | 18.9 |
| Shared | 0; 0; 0 | 1.03 ± 0.01 | 18.5 |
| Separate | 5; 0; 0 | 1.01 ± 0.02 | 17.6 |
| **Shared** | **5; 0; 0** | 1.00 ± 0.02 | 15.6 |
| Shared | 5; 5; 8 | 0.99 ± 0.02 | 14.5 |
| Shared | 10; 10; 20 | 0.94 ± 0.03 | 14.3 |

Sharing saves a ninth of the workers' switches and no measurable CPU. It stays because it bounds the threads, with their stacks and buffers.
The last row saves 7%, but would add an estimated 50 ms to a search, whose p99 has a limit of 200.

**Wrong guess:** that wake-ups matter most near capacity. A saturated node batches by itself: its search thread then switched 1.4 times for a search of about eight messages.
What is left of the workers' switches is mostly waiting for the disk.

## A second thread for searches

At 12,800 edits/s on nine machines, a node's one network thread for searches ran for 19 to 33% of the time, and waited for a core for 16 to 49%. So it was busy for 47 to 76%, at half of the peak.
A search takes about 830 µs on it in the production profile. A node now has one such thread for each 4 cores instead of 8. **The gain at the peak is extrapolated:** three nodes on one machine
run out of cores before they saturate that thread.

## TLS and malloc

On those nine machines, malloc took 139 µs of an edit's 2,980: 30 for its locks, and 68 to search free lists. BoringSSL allocates a buffer for each record, in the two arenas that RocksDB's blocks fragment.
One run each on one machine, saturated at 2,600 edits/s:

| µs for an edit | All | TLS, with its malloc | Other malloc, with trims | Locks in all malloc | KB that TLS allocates on the heap |
|---|---|---|---|---|---|
| **BoringSSL, 2 arenas** | 3,102 | 85 | 75 | 15 | 0.5 |
| The JDK's TLS, 8 arenas | 3,447 | 82 | 67 | 2 | 11 |

Their share falls from 5.2 to 4.3%, which does not pay for the allocation and for [the memory that arenas retain](native-memory.md).

## Direct reads

CPU µs for a batch, from a loop in C on the same machine, with the scheduler `mq-deadline`:

| Batch | Kernel AIO | Into huge pages | `pread` |
|---|---|---|---|
| 1 of 4.5 KB | 28 | 29 | 27 |
| 3 of 4.5 KB | 42 | 42 | |
| 13 of 4.5 KB | 83 | 78 | |
| 1 of 40 KB | 35 | 33 | 35 |
| 4 of 20 KB | 48 | 44 | |

A batch costs 24 µs and each read 4.5, without Java. So "20 µs for a read against 3.5" only says that batches are small, and the remedy is fewer batches for a search.

## Not built

| Idea | Reason |
|---|---|
| Virtual threads that share submissions and never sleep for the disk | The fixed part of the batches bounds the gain at about 80 µs. It needs a scheduler on internal classes of the JDK, and RocksDB's reads would still block |
| A limit on workers that follows the delay of their wake-ups | The variants above show no CPU to gain from fewer preemptions |
| Fewer TLS records | Messages to one peer already share a record for each pass of a thread |
| Fewer copies of frames | HTTP bodies, embedder responses and RPC frames allocate 20 of an edit's 471 KB, and are each copied to the heap once |
| Huge pages for malloc and class metadata | `MADV_COLLAPSE` of 258 MiB on one node of three saved 3.6 ± 2.5% against the others. Trimming malloc would split them again |
