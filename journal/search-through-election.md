# Degraded time, and searching through an election

**Targets.** No degraded second for a store node. For a log node, at most 1 s for searches and 2 s for writes.

## Real processes

One 8-core VM, ten nodes with one role each, 50,000 chunks, 800 edits/s and 192 searches/s, which is far below the peak. A pause
lasted 3 s. Two runs, before and after the feed hedge below. Neither had a violation or a failed search.

| Fault | Degraded searches (s) | Degraded writes (s) |
|---|---|---|
| Pause or `kill -9` of a text, metadata or vector node | 0, 0 | 0, 0 |
| Pause of a log node | 0.6, 0.7 | 0.3, 0.8 |
| `kill -9` of a log node | 0, 0 | 0.2, 0.2 |

The degraded writes are mostly those that had reached the old leader and ended with 504: 57 and 90. Ack-to-searchable reached
3.7 s, about the length of a pause.

**Why a real kill seemed slow.** [raft-host.md](raft-host.md) saw 0.3 to 0.5 s to a new leader. Here it took 82 to 92 ms, of which
50 to 54 ms passed between the signal and the close of the process's sockets. That close took 29 to 63 ms over eight kills of
processes with 350 to 800 MiB. Linux frees a process's memory before it closes its files, so a larger process on a machine short of
CPU would explain the earlier figure. We did not reproduce that case. The leader timeout caps it at 0.5 s.

## A stalled feed, found on the way

In the simulator at 6,250 writes/s, one pause in four degraded searches for 0.9 to 1.1 s, although a new leader served after 0.4 to
0.6 s. Store replicas were polling the paused node, for up to 1.5 s, and searches of edited pages waited for them. A shorter poll
would cost idle CPU. Instead, a replica sends its request to a second member when a read waits for a version. Over 12 simulated
pauses, degraded time fell from 8.3 s to 7.5 s, and 11 of them took 0.5 or 0.6 s. One still took 1.0 s.

## The experiment

When the leader has not answered a version check for 30 ms, ask all voters. A voter answers from its applied state unless an
unapplied entry touches the workspace, the shard table or the membership. Take the later of two answers. Commit 66f068a has it, with
`ElectionSearchExperimentTest`, and 109f1b9 removes it.

Simulator, 3 partitions, 6,250 writes/s and 1,500 searches/s on 80,000 skewed workspaces; six seeds, each with 0 and 3 ms of
delay between log nodes. Totals of the 12 pauses:

| | Searches above 200 ms | Degraded time | Worst pause | Pauses with none |
|---|---|---|---|---|
| Leader only | 4,474 | 7.5 s | 1.0 s | 0 |
| Two voters | 142 | 1.3 s | 0.5 s | 9 |

A first version of the test always paused the leader at the same phase of the linger, when no entry was unapplied, and showed no
degraded time at all. When an unapplied entry touches a hot workspace, that workspace alone exceeds 1% of the searches.

It gains, and 29 seeds of the fault simulations passed with it. It is not kept, because it is not yet safe:

- A follower's log time is only a lower bound, and a loose one after a restart, so `lag_ms` can be understated.
- A slow leader triggers it too. Each check then parses all unapplied entries on three event loops, when they can least afford it.
- No test shows that leaving out the check of unapplied entries is detected.

To keep it: answer only from a voter that has followed in real time and whose leader is silent, cache the touched workspaces for each
entry, and add that mutation.
