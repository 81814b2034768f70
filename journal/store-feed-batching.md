# One poll for each pair of nodes, and writes without reads

## Problem

Each store replica polled 10 times a second and reported 4 times. A machine of the full size has about 240 replicas, which was estimated
at 4 frames for an edit. Each store also read a document's row before it wrote it: 2.8 disk reads for an edit.

## Polls

| Option | Outcome |
|---|---|
| The log pushes on a stream | The source needs sessions, flow control and resumption. Not built |
| Watch partitions, then fetch the changed ranges | A second round trip, and at the peak nearly every range changes in each interval. Not built |
| **One long poll that carries every caught-up replica's fetch** | The source stays stateless and each guard stays as it was. Errors, backlogs and waiting reads fall back to a call of their own |

Calls a second for the feed and reports, between 6 store nodes and 3 log nodes in the simulator (`FeedFramesSimulationTest`):

| Store replicas | Idle | Under writes to 100 workspaces |
|---|---|---|
| 18 | 31 | 200 |
| 360 | 36 | 257 |

By its intervals, the old code would make about 840 and up to 5,000 calls with 360 replicas. Three real nodes with 187 to 251 replicas each, at 200 edits/s,
sent 1.6 feed frames and 16 report frames a second from one node; the feed was otherwise local. Idle, their threads woke 1,105 times a second
in all with 561 replicas, and 727 times before the splits, with the initial few.

On 16 machines at 25,000 edits/s, with 12 or 13 store replicas each, the feed and reports sent 523 frames a second in all: 0.02 for an edit. The feed's transport and the ticks took under 1% of the CPU samples.

Waits and ticks end at multiples of the clock. Otherwise the replicas of an idle node would fall into as many groups as a second has lingers.

## Writes without reads

A change from the log's memory describes the document that it replaces. At the barrier, a replica's rows equal the log's at its applied version, so
the description replaces the read. `worthwise_store_applied_row_reads_total` counts the reads that remain; `FeedTest` requires 0 for a caught-up replica.

## What went wrong

- The first guard compared only the replaced live version with the applied one. A put that follows an omitted delete replaces no live
  document, so it passed although the row existed. `RandomFaultsTest` failed on 4 of 20 seeds. The description now has the tombstone's version.
- After a pause, the time that a poll had waited was charged to the recovery's budget, which stalled the catch-up.
- In one upgrade test, 48 chunks were embedded instead of 45. The log showed an owner at work half a second before its replica served, so we
  infer that it embedded pending chunks which had been replaced. Waiting for the first batch was not enough, and the test
  failed again: a log replica that is still replaying answers with an old state. An owner now waits for a batch from a source that has reached the leader's version.
