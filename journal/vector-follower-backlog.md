# A follower in a deep backlog

On separate machines an owner embedded 22,000 to 47,000 chunks a second, while its follower and the targets of a split
pulled 5,000 to 9,000 with their loops 20% busy. The split never cut over.

## Reproduction

A deep backlog alone does not cause it. After an embedder stall with 1.5 million chunks pending, followers pulled all 40,000
chunks a second that the owners embedded. The owner's *feed* has to be behind, which happens because only it carries text.

One shard on two vector nodes with `vector.max_resident_chunks=32768`, the owner pinned to one core, and
`bench --size small --load-only` reproduce it: 35,000 chunks a second embedded and 6,200 pulled.

## Cause

A chunk left the follower's memory only when its vector arrived. So memory filled with exactly the chunks that the owner lacked,
and those that it had stayed spilled. A pull of them waited 200 ms, found nothing, and lowered the limit to two pulls of 512
chunks, which is 5,120 requests a second. In simulation the follower can stop entirely: with the embedder stalled it pulled 2,048
of the owner's 40,000 vectors in a minute.

## Options

One run each, stopped after 75 s, on 12 pinned cores of a shared machine. The last row includes other commits too.

| Design | Vectors at the owner | At the follower | Follower's rate |
|---|---|---|---|
| Before | about 1,860,000 | 370,000, of which it embedded about 90,000 itself | at most 9,000 a second |
| Block and evict workspaces that miss (`43ed085`) | 1,260,000 | 640,000 | at most 3,100 for 57 s, then up to 56,000 |
| Also defer those that the owner has not applied (`b2bee28`) | 1,380,000 | 1,210,000 | follows the owner's, up to 46,000 |

The owner embeds less once its single core also serves the pulls.

The first design passed both simulation tests that existed, and failed on real processes. It has to try each of 19,000 workspaces
once before it retries any, and a saturated owner answers slowly. The owner's applied version is in every response, and
tells without a pull which workspaces cannot succeed. Eviction is still needed for those that the owner has applied but not
embedded. `FollowerBacklogTest` has a case for each.

Under 10,000 edits a second to one workspace, the first design also let the follower fall 36,000 chunks behind. The suspected cause
was that two pulls of only the newest edits evicted the whole workspace. One that has made progress is now evicted only after a second
without any. Two later runs evicted nothing during the edits.

Not built: having the owner report each workspace's progress. A quarantined chunk or a catch-up makes that bound too low, so
polling would still be needed.

## Limits

- Workspaces that the owner has applied but not embedded are polled in rotation. In the last run the follower fell to half the
  owner's rate for about 8 s, when the owner had 900,000 pending chunks.
- A replica tracks as many workspaces as it has resident chunks. If all of those are blocked, the untracked ones wait. This was not run.
