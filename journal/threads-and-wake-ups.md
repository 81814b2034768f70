# Waking a thread costs more than its work

## Problem

The first whole-cluster profile (6,000 edits/s, busy 32-core machine) showed 2,458 µs of CPU per edit against a target of
475. It was flat: every function cost three to four times its estimate, even SHA-256 of an API key (7 µs). Our first guess
was contention from other programs on the machine. That was wrong, because an otherwise idle 8-core VM showed the same unit
costs.

A small calibration gave a likely cause. On the 32-core machine, compressing a 6.6 KB page takes 31 µs in a loop and 82 µs
right after a 1 ms sleep, and the sleep and wake-up themselves take 31 µs of CPU. On an 8-core VM the figures were 48, 56
and 40 µs, so there the wake-up costs as much but the cold start less. Idle cores of these machines go back to the host, and
we assume that a thread wakes with cold caches. Either way, the cost of an edit depends on how many separate bursts it is
spread over, and each of 54 replicas had its own thread.

## Method

`bench --nodes all=3` on 8-core AMD EPYC VMs, generator on the same VM, 50 to 100 s of warm-up and 30 to 40 s measured.
Each pair ran on the same VM, one after the other, **once**. VMs differ by 15% and equal runs by about 5%, so only the
large differences below mean something. Figures are server µs per edit.

| Change, by itself | Rate | Without | With | Kept |
|---|---|---|---|---|
| Transparent huge pages for the heap and malloc | 1,500 | 3,875 | 4,023 | Yes, but no gain shown at this small size. A busy-machine pair gave 2,813 and 2,271 |
| Network threads poll at most every 1 ms | 1,500 | 4,126 | 3,914 | Yes, now 2 ms |
| A worker wakes only for a long or stalled queue (against `ForkJoinPool`) | 1,500 | 4,130 | 3,727 | Yes |
| Those three, 2 network threads, lingers of 10 ms instead of 5 | 1,500 | 3,652 | 2,979 | Yes |
| Event loops on a shared pool, timers rounded | 1,500 | 3,082 | 2,896 | Yes |
| Poll 2 ms and 2 network threads | 1,500 | 2,998 | 2,747 | Yes |
| Poll 4 ms and 2 network threads | 1,500 | 3,493 | 2,928 | No: the median search went from 27 to 59 ms |
| Poll 2 ms, write and log linger 20 ms, query linger 10 ms, feed linger 100 ms | 1,500 | 2,575; 2,866 | 1,709; 2,027 | All but the log's linger. At 20 ms it adds a whole interval behind the gateway's (median ack 40 ms against 26) |
| 3 partitions instead of 6 | 2,000 | 2,837 | 2,587 | No: one thread would apply a third of the peak |
| 1 network thread | 2,000 | 3,020 | 2,660 | No: it saturates |
| Parallel collector instead of G1 | 2,000 | 3,046 | 2,958 | No: within noise, and full collections are long |
| ZGC instead of G1 | 2,000 | 2,785 | 2,844 | No gain |
| No compact object headers | 2,000 | 2,735 | 2,702 | Headers stay compact: equal CPU, less heap |
| 220 s of warm-up instead of 80 | 2,000 | 2,438 | 2,256 | Short runs overstate the cost |

Runs at 2,000 edits/s nearly saturated the VM, where no thread sleeps, so pacing could not show there: a 3 ms poll gave
3,019 against 3,164, and 20 ms lingers 3,038 against 3,229.

We also suspected code that was not yet compiled by C2. Annotated profiles said no: 722 µs in C2 code, 50 in C1 and 10 in the
interpreter. Lower compile thresholds and `-XX:-TieredCompilation` gained nothing (2,327 against 2,231, and 2,100 against 1,904).

[search-threads.md](search-threads.md) has later measurements of the number of network threads.

## Group commit and linger across partitions

A gateway flushes all its partition queues on the same multiple of its linger, and a leader proposes on a multiple of its
own. One wake-up and one system call per peer then carry all partitions, and the WAL's single fsync covers them.

## What went wrong on the way

- The worker pool was first one FIFO queue for everything. When scans of a large workspace saturated it, batch parsing and
  embedding results starved behind them and `hot-split` made no progress. Scans now have their own pool.
- `nice` did not protect measurements on the shared machine: nodes start in their own sessions, and the kernel's autogroups
  share the CPU by session.
- An overloaded cluster made the load generator open 20,000 connections and run out of descriptors. A node would have done
  the same and then failed to open database files. Both now stop at half of the limit.
