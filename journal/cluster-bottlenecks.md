# Bottlenecks on separate machines

The hardware and the method are in [docs/performance-cluster.md](../docs/performance-cluster.md). Each figure is from
one run. The code changed between runs, so a comparison across commits includes other changes too.

## Fixed

### Isolating a hot workspace blocked its splits

`hot-split --scale 1` on 21 machines had 13 million chunks in one vector shard after 150 s, 12 million of them pending,
while 7 of the 10 vector machines were idle. The import had exceeded `partition.hot_workspace_writes_per_second`. To
give the workspace its own partition, the controller cut every store at both ends of the workspace. Each cut copies the
whole shard without dividing it, and a shard has one transition at a time, so the splits by size waited.

Isolation now waits while the partition has a backlog or an oversized shard. The same run then had 4 vector shards and
no backlog after 4 minutes. The fix is partial: isolation still starts whenever the backlog is briefly small, and then
copies the two outer shards once more.

### Both halves of a split stayed on the source's machines

The planner discounts the source's replicas before it places the halves, which makes the source's nodes the lightest.
A growing shard was split onto `[A, B]` and `[B, A]`. The upper half now avoids the nodes of the lower.

### Searches of a changing workspace ran one at a time

A shard of 3.8 million chunks answered 38 searches a second and shed 300, on a machine that was 80% idle. Each search
took the index's write lock to apply queued changes, and clustering got the lock only between searches, so a search
scanned 2 million unclustered codes. [vector-inverted-file.md](vector-inverted-file.md) has the fixes.

### One replica took all searches of a large workspace

The workspace's hash chose the replica, to save cache. But every replica holds the index of a large workspace anyway.
At 25,000 edits/s, a machine that was the first choice for a shard used 4 to 6 cores and its peer 1.3 to 2.6. Searches of
a workspace that spans shards now alternate. For the generator that owns the large workspace, this alone lowered failed
or slow searches from 26% to about 11% (20 s after the gateways restarted, within one run).

### A follower could not keep up with a deep backlog

The first load of 105 million chunks put the large workspace and thousands of small ones into one vector shard. After 5
minutes its split had not cut over, and the follower had 15 million pending chunks against the owner's 9 million. The load
was stopped, and repeated after splitting the workspace in advance. [vector-follower-backlog.md](vector-follower-backlog.md)
has the cause and the fix, which was measured on one machine.

## Open

### A search costs time in proportion to the workspace

A shard of 2 million chunks scans about 19% of its sign codes and takes about 7 ms, mostly in `computeQueryDistances`.
The 15.7-million-chunk workspace therefore has 8% of the searches and takes about three quarters of the vector
machines' CPU. This failed the first peak run, and `hot-split` at full size. Each shard searches until its own best 64
entries have converged, although it contributes only one or two of the best 10. Later work nearly halved this cost:
see [vector-scan-cost.md](vector-scan-cost.md).

### Splits and placement ignore the cost of searches

`shard.max_requests_per_second` counts a 7 ms search like a 60 µs change, and balancing counts replicas and bytes.

- On 24 machines, the large workspace (1.2 million chunks) stayed in one shard. At 12,000 edits/s its search p99 was
  556 ms, and that of the other classes 118 to 124 ms. The scaling runs therefore split it in advance.
- On 14 vector machines, three held two of its 16 replicas and shed searches, while one held none and was 90% idle.
  Adding machines and draining those three took two attempts, because the first put two on one machine again.

[placement-by-load.md](placement-by-load.md) has the later fix, and that of the isolation and the status.

### A split under an import takes minutes

A target replays everything that was written during its copy, and clusters its index before the cut-over. In
`hot-split`, one split of a shard with 3.8 million chunks took about 3 minutes, and text shards reached 12 to 13 million
chunks before their first split ended.

At `01183f4` and scale 0.25, one cut for the isolation had not finished after 12 minutes. Its target, with 5.8 million
chunks, was on a machine with 4% idle CPU that also served the source and another large shard. Four of the eight vector
machines held only empty shards, which count as much as full ones. The manual split waited behind it, and the status
said "splitting log partition" at 100%, because it reports the first of the two boundaries only.

### Fixed cost for each shard

24 machines with 48 partitions and 288 store replicas used 27 cores at about 5,500 edits/s and 39 at 16,600 (three of
four generators, before the longer lingers): about 0.9 cores for each machine at any rate, and 1,040 µs for each edit.

## Runs that are not in the manual

| Run | Result |
|---|---|
| 3 machines of 8 cores at `a6c0623`, 2 million chunks, 40 s | 5,000 edits/s: search p99 89 ms. 8,000: 2,061 ms and 2.4% errors |
| 24 machines at `16d84ae`, 20 million chunks, 8,000 edits/s | 3.6% errors: the large workspace's searches timed out on one machine |
| 3, 9 and 24 machines at `51b1ce9`, no split in advance, 500 edits/s a machine | Search p99 80, 102 and 199 ms. The 24 machines failed in the large workspace |
| The same at 1,000 edits/s a machine | 194, 315 and 600 ms. All failed |
| 3, 9 and 24 machines at `9d3d846`, first attempt | Tens of thousands of `content` and `deleted` violations, from a mistake in the procedure: the previous generators still ran when the emptied clusters started, and wrote pages that the new generators did not know. The examples inspected were all such pages, with versions from before the load. With the generators stopped first, the same build and seed had none |
| 105 million chunks at `51b1ce9`, 25,000 edits/s, about 2 minutes after a restart of every node | About 30% of searches failed or were slow, because the indexes were still unclustered |
| `hot-split --scale 1` before and after `06775e4` | Stopped at 15 million chunks: searches were shed, and splits waited for clustering |
