# Placement groups and forwarded searches

## Problem

On 3 nodes an edit with its 0.24 searches cost 2.1 frames and 0.6 socket writes, and on 16 nodes 5.5 and 4.7. Each role was placed
by itself, so every step of a search and every feed poll crossed the network, and too few messages went to one peer to share a write.
On 16 machines of different speeds, the controller also started 93 balancing copies in 25 steady minutes.

## Results

| Build | Where | Frames | Socket writes |
|---|---|---|---|
| Release 0.1.0 | 16 local nodes | 5.5 | 4.7 |
| Groups and forwarding (`c974537`) | 16 machines, 25,000 edits/s | 3.17 | not recorded |
| With write batches and read confirmations (`76c5fa4`) | the same, one machine down, largest workspace idle | 2.21 | 1.95 |

These are single runs, and both builds also have changes to Raft and the feed, so only the counts by method isolate a change:

| Change | Frames before | After, on 16 local nodes |
|---|---|---|
| Forwarding: the steps of a search | 2.20 | 0.46 for the search and 0.40 for the version check, plus hints to standbys |
| Write batches by node, with a linger of 20 ms | 1.40 | 0.97 |
| Read confirmations, together with a read barrier that asks one follower | 0.89 | 0.13 |

A write linger of 25 ms should give 0.77 (calculated). `benchmarks/count-messages` does not slow the keepalives, so at a tenth of the
rate they add 0.44 frames instead of 0.04.

## Options

| Question | Choice |
|---|---|
| Search only at the partition's leader? | No. It saves the 0.4 frames of the version check, but a failed node's searches then fall on 2 peers instead of 4, and each election moves them to cold caches |
| One partition for each node instead of two? | No, for the same reason: each peer gains 50% instead of 25%. With batches by node, more partitions cost no write frames |
| Forward the vector or the request? | The request. It is smaller, and the second node applies its ordinary admission and memory limits |
| Batch writes in a message of their own? | No. One stalled partition would give the writes of the others unknown outcomes. The transport combines calls, and holds a response for 15 ms at most |
| Bind text and metadata rigidly to the vectors? | No. Once a large workspace divides its vector shard, the other stores could not be balanced |
| A fixed limit of 32 million chunks for text shards? | Failed in the load model: a text shard grew to 17.8 million chunks and overfilled a 24 GB disk. The limit is now a third of the mean node |
| Move leaders off slow machines? | Yes, by the delay of their heartbeats. CPU time does not show it: a machine that refused 1,040 requests a second used 4.0 cores, and a healthy one 4.6 |

## Why the controller kept copying

A shard weighed as the mean wall time of its replicas. A slow machine made its shards look heavy, an exchange brought it light ones,
and those became heavy in turn. A shard now weighs as its least busy replica. The gateways deal with a slow machine instead, by sending
some of its workspaces to the other replica, which copies nothing.

## Wrong guesses

- **Hedges multiplied.** The forwarded search and each of its three reads earned hedge credit, and both levels hedged. An overloaded
  cluster hedged 1,220 reads a second at 6,000 searches. Now only the forwarder hedges a local read.
- **A forwarding gateway never learned of a new shard table**, because it no longer made version checks. The response now has the epoch.
- **Splits by load cascaded.** The least busy replica also lowered the mean against which a shard was compared. A workspace without
  its index was split into seven parts, its metadata into three, and moves followed. The mean is now that of all measured time on a node,
  and a part must serve for two minutes before it is split again for load.
- **Waiting for load was too late.** A workspace of 1.3 million chunks saturated the disks of its two nodes, and the split then took
  minutes. A vector shard that is far larger than its peers is now split when the import ends. That is checked in the load model only.
- **Parts avoided the nodes of their log**, which with groups are the source's nodes. That emptied them, and in the model 12 moves refilled them.
- **Exchanges for data broke groups** on nodes with 125,000 chunks, and remote store reads rose to 0.56 frames. They now start at
  250,000 chunks, and prefer replicas that are outside their group.

After the nodes double, about 80% of the vector replicas are in a whole group in the planner's model. Regrouping stops when each role is within 10%.

## A node that returns during its repair

On nine machines, a node returned with an empty disk 10 s into its repair. The vector copies finished, but three slower text copies were aborted because their old replicas were catching up. Balancing then separated
more, and six of 18 text shards stayed apart from their vectors for 15 minutes. Three exchanges would have rejoined them, but each costs 20 minutes of the optimization budget.

A repair of text or metadata now continues if its vectors are leaving that node, and their exchanges are outside the budget. We first also removed the tolerance of 10%. The load model then
started copies at the peak after an ordinary import, so the tolerance stays. Both changes are checked in the planner's tests only.
