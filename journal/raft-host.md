# Hosting MicroRaft

The problem: MicroRaft is synchronous. Its `flush()` blocks the group's thread, its timers run on that thread, and its
snapshots live on the heap. We need one fsync for many groups, failover within 0.7 s, and the same code in a
single-threaded simulator. The options below were compared by reading MicroRaft's source. Only the chosen ones were
built, so there are no figures for the others.

## Fsync

- Block in `flush()` until the shared WAL has synced. The simulator cannot block, and reads would queue behind the disk.
- Sync inline under a lock. It works in the simulator, but the leader's loop is idle for every fsync.
- **Chosen:** `flush()` returns at once, and votes and acknowledgments wait for the WAL. The WAL thread sends them, which
  saves a thread hop. The leader reads its durable index when an acknowledgment arrives, and asks to be woken only if a
  follower was faster. A sole voter has no message to hold, so it syncs inline when it becomes leader.

The vote is not stored at all: every start treats its term as already voted.

## Timers

The plan was to run MicroRaft's clock ten times faster. That leaves heartbeats on the loop that applies entries, so a
400 ms RocksDB stall or a split's checkpoint would depose a healthy leader. It also scales the election noise down to
10 ms, with no backoff. **Chosen:** keepalives per pair of nodes from the timer thread, and a clock that advances only
when the host gives up on a leader. In virtual time, over 400 seeds, a killed leader was replaced within 100 ms and a
paused one within 600 ms (the bounds that `FailoverTest` asserts).

With every vote delayed by 700 ms, one seed in 400 still needed 30 s. A candidate granted its rival's pre-vote for the
same term, so they split the vote again and again. A candidate now ignores that request, and all 400 are below 30 s.

## Four voters

The plan was to cap each reply at what a second follower has. A cap does not cover match indexes from before the change
committed, nor the leader's own unsynced entries, and it makes the leader resend what the fast follower has. **Chosen:** a
fifth voter that never answers, so both of MicroRaft's quorums are three.

## Snapshots

The plan was to withhold the snapshot message and keep the node running during the copy. A voter that is copying cannot
acknowledge, so its vote buys nothing, and a new leader could send it entries to apply to half-copied state. **Chosen:**
discard the node, copy, and build a new one. Restart, learners and lagging followers share that path.

Freeing the heap needs no flush, because the WAL still has the entries. So a healthy group keeps about a second of log.

Two mistakes in the first version:

- Random faults, 1 seed in 120: in 60 s of writes, the replicas were never all caught up. After a copy, a replica waited
  up to 400 ms for the leader's next resend, which named a newer snapshot, and so it copied again. It now acknowledges
  at once, and 400 seeds passed.
- Found while fixing that: MicroRaft acknowledges its commit index without comparing terms. That is safe only if the
  follower has seen the term of the commit, so a copy now carries the source's term.

## Earlier incarnations

Remembering the newest incarnation of each peer fails because the IDs are random: a delayed request from a dead
incarnation would retire the live one. **Chosen:** the recipient draws a nonce and replaces it whenever the peer asks under
the restart rule. A wrong nonce costs one round trip.

## Reads

MicroRaft's ReadIndex rides on append requests, one in flight for each follower, so a search would wait for up to two
follower fsyncs. **Chosen:** a separate request that the follower's network thread answers from a volatile term. Not tried:
asking only the faster follower, which would halve these messages.

## Do the tests notice a missing rule?

We removed eleven rules one at a time: the six counterexamples of the restart rule and the split, the nonces, the silent
voter, both fsync waits and the pre-vote's term. Each made a test fail. The test of the leader's own fsync was not among
those that failed: its leader halted before the acknowledgment arrived. It now stalls the WAL instead.

## Real processes (busy machine, one run)

Ten nodes, 600 edits/s, load average above 60 on 32 cores, with 4 MiB of retained log so that every fault forced a copy.
From the signal to the new leader's log line: `kill -9` 0.30 to 0.52 s, `SIGSTOP` 0.50 s. A handover took 2 to 130 ms.
No election happened without a cause, and the benchmark found no violation. The kills were slower than in the simulator;
[search-through-election.md](search-through-election.md) measures the kernel's share on a quiet machine.

At 2,000 edits/s one log node used about 1.3 cores: 0.44 in the groups' loops (apply included), 0.35 in network threads
and 0.13 in the WAL thread. No Java method had more than 4% of the samples, so we expect gains from fewer entries,
messages and wake-ups rather than from faster code.
