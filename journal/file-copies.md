# Copying replicas as files

## Problem

At the peak of the scale model, a log replica of 1.1 GB took over 6 minutes to rebuild, stores copied 5 to 21 MB/s, and 20% of the
searches were slow during a repair. Restoring 570 GB in 30 minutes needs 320 MB/s.

A row copy of the log follows the change index, so each document costs its source up to four dependent reads. It also had a bug: each
batch raised a version in the following requests, so under writes their prefetched responses were discarded. `LogServiceTest` read
61 MB for a copy of 10 MB, and now reads under 13.

## Options

| Option | Outcome |
|---|---|
| Batch the reads of a row copy | The target still sorts, flushes and compacts every row. Not built |
| **Send the files of a checkpoint** | Sequential on both sides. A split still needs rows |
| Trust the files | Damage that no scrub has found would reach a second replica. Verifying takes 1.5 to 3 s for a GB on an idle node, with blobs read in address order |
| Resume after a restart | The source would have to keep its checkpoint. Not built |
| Replay the leader's write-ahead log to a returning member | Rows cost a source only 0.25 cores once the bug was fixed. Not built |

## Runs

Each is one run of the scale model at its share of the peak, on different machines, with other changes between them. The rate is the
copied bytes over the time from the first copy to the last.

| Nodes | Commit | State | Result |
|---|---|---|---|
| 6 | `c3c0993` | All copies at once, at least 40 MiB/s a node | 110 MB/s for one copy without traffic. Under it, a link was full, a 0.8 GB replica took 110 s, and replaying those 110 s overloaded the cluster |
| 8 | `eb8a8ed` | One copy at a time, from 16 MiB/s, yielding to reads and queueing | 11.0 GB at 115 MB/s; 22 to 58 MB/s for one copy |
| 16 | `59f492f` | The same | 13 GB at 160 MB/s; search p99 128 ms over the run, and 5.2 s degraded |
| 8 | `aeac8cc` | Log replicas avoid the sources of stores; queueing limit 5 ms instead of 10 | Three machines were saturated before the fault. 18 to 39 MB/s for a large copy, and unfinished after 110 s |

320 MB/s was not reached. A link carries about 80 MB/s, of which traffic takes 30 to 35, and the stores of a machine have only four or five
surviving peers with 32 partitions. Each must send 2 to 2.8 GB of the 13, so the links allow about 210 to 290 MB/s. More partitions,
as at the full size, give more pairs. That was not measured.

## Wrong guesses

- **That receiving would hurt most.** In the last run, 0.2 to 0.8% of the searches were slow while nodes only received files, and up to 31% once they also
  verified one database and replayed the backlog of another. That replay is now throttled, and a busy node does not receive while it
  verifies. Those two changes were not run on separate machines here.
- **That a returning node cancelled its repairs.** A log repair waited until the member had caught up, and the removed learner went on copying for 30 s.
  A pause of 40 s copied 4.2 GB for nothing.
