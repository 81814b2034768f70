# Fewer Raft and ReadIndex messages

The problem: on 16 nodes an edit cost 0.70 frames of Raft and 0.89 of ReadIndex, five and two times as many as on three nodes. 32
partitions propose 100 entries a second each, and an entry took six frames: an append, an acknowledgment and a commit notice for each
follower.

## Writes

| Option | Frames for an entry | Result |
|---|---|---|
| Before | 6 | 0.70 for an edit, measured |
| The commit index on the next append | 4 | 0.51, computed |
| A longer `log.linger` or fewer partitions | 4 | Halves the entries, but every acknowledgment waits longer, or the load spreads worse. Not built |
| One preferred follower, and a lazy one | 2.8 | Computed. Needs a choice of follower and a hedge timer. Not built |
| **Followers take turns** | 2 | 0.256 for an edit, measured with `benchmarks/count-messages` |

One rule gives both the turns and the deferred commit notice: a follower gets one message in each `raft.follower_linger`, unless a
majority needs another. The next entry is the hedge, so a follower with a stalled disk delays a commit by one tick. The price is that a
follower applies an entry up to 25 ms later.

Batching by destination gains nothing at two leaders a node, and would add a timer to every message. It matters with many partitions:
12 groups on one leader took 202 frames for 100 ticks in the simulator, against 2,400 at two for each entry. So it starts at four shared groups.

Idle groups repeated their commit index twice a second, in case it was lost. Followers now report it in their keepalive, and an idle group sends nothing.

## Reads

| Option | Frames for a read |
|---|---|
| Before: ask both followers | 4 |
| Ask one, and the other after a hedge delay | 2 |
| Share a round between the groups of a node pair | Not built. A pair sees a read every few milliseconds, and a round takes a fraction of one, so only a linger would find a partner |
| **A confirmation from the start of the search** | 0 |

A search that runs on a follower attaches that follower's term, which is a majority with the leader's. On the leader it takes a sequence
number, and any append that is acknowledged while the query is embedded confirms it. Neither uses a clock. A round remains for an idle
partition, and for a node without a replica.

With one follower asked and no confirmations attached, ReadIndex still measured 0.85 frames for an edit, not the expected 0.5. The same run had
1.0 frames of `get_partition`, and the gateway's probe of a slow leader is such a read, with a barrier. The script slows writes tenfold but not that probe's threshold.
With searches forwarded to a replica's node, confirmations attached and no such probes, it measured 0.13. These three were not measured apart.

## State copy

A log replica copied 9 to 17 MB/s. Each request of 448 KiB costs its source a few hundred dependent reads, and the next request needed the
previous response's last version. Larger responses are humongous objects for G1. **Chosen:** a response names the ends of the next 64
version ranges, from a scan of the change index alone, and the receiver keeps eight in flight to all peers that answer. It writes them in
order, so the stored cursor is unchanged. The rate on real disks has not been measured.
