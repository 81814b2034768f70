# Bottlenecks on separate machines

The hardware and the method are in [the runs of 0.1.0](runs/0.1.0-separate-machines.md). Each figure is from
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

### Alternation gave a slow machine half of the scans

At `00993c6`, on 102 million chunks, machines that scanned the same 73 to 81 million sign codes a second used between 1.7 and
4.3 cores. Later one lost up to 2.6 of its 6 cores to the host, and the gateways' rule still gave it half of its shard's scans. It
answered, so it was not silent, and every search of the workspace waits for its slowest shard. `95e1b72` chooses the node with
the fewest reads in flight. **Its gain is not measured**: only `hot-split` ran with it, and with no run to compare.

## Open

### A large vector shard has no headroom for the loss of its peer

Growth split the largest workspace into 6 shards of about 2.8 million chunks, on 12 of the 16 vector machines. Those used
about 2.2 of 6 cores, and the other four 0.6. A fault doubles the scans of one machine, whose queue then delays every search of
the workspace. The split by load came once, when a replica was busy for 3.5 s a second. After a power loss the large replica
served again 12 s after its process started, and then had its 20 s slow start. Not tried: splitting by the load that a replica
would have alone, or a third replica for such shards.

### Balancing reacts to an outage

Four seconds into an 8 s pause of a vector machine, the controller began to exchange two large replicas "balancing load". It began
two more exchanges 5 and 6 s after a machine returned, each on the pair of the failed machine. The copies took 26 to over 80 s and
overlapped the following faults. Waiting for `STABLE` would stop only the first: a node that was paused is stable after 5 s, but
the slow start and the averages distort the busy times for about 30 s. On 24 machines, an exchange for data also undid one for load
within 2 s, when the traffic ended.

Exchanges for load now skip a node while a peer of its shards does not serve, and a resumed replica catches up before it serves
again, which restarts the 40 s wait. Only `PlannerTest` checks this.

### Messages shrink as the cluster grows

Rates for each machine, at 1,300, 1,000 and 1,000 edits/s a machine, at `45cc391`:

| Machines | Edits in a gateway's write batch | Sign codes scanned for a search | Node CPU for an edit (µs) |
|---|---|---|---|
| 3 | 4.0 | 6,100 | 1,050 |
| 9 | 1.5 | 14,900 | 1,440 |
| 24 | 1.2 | 40,300 | 1,740 |

The first two columns include the end of the warm-up run. No machine was hot: at 31,200 edits/s, 23 of 24 had at most one idle core,
with 1.4 to 1.7 in the kernel. The tunnel's two processes took about 0.6 cores on 3 machines and 0.9 on 24. We infer that the packet
count is the main cost, but did not count packets. The largest workspace also grows with the cluster, so a search is not constant
work. Separate roles batch better: five gateways and 20 partitions had 4.9 edits in a batch. Lingers that grow with the cluster were not tried.

### A log replica's state copy is slow

In the load of 102 million chunks, a follower of the largest workspace's partition fell behind the leader's log. It copied
state for about 7 minutes at 9 to 17 MB/s, far below `copy.max_bytes_per_second`, and the partition had two serving replicas meanwhile.
The copy has one page in flight; it was not profiled. The three machines of that partition also held 13 to 15 GB against 10 on the others.
A copy now omits the pages that the receiver has. It still has one page in flight, and was not measured again on separate machines.

### Equal shards split at the same time

The 20 initial shards of each store crossed `shard.max_chunks` together near the end of that load. The 56 splits took 3 minutes,
and the last overlapped the measurement: its first 40 s had 812 of the 2,133 slow searches that the largest workspace's generator counted.

### `hot-split` saturates six vector machines

At 60 million chunks each search goes to over 20 shards, while several of them split. The scenario prints violations only at its end,
so a run that is stopped in the audit loses its verdict.

## Found at `9d3d846`, and since reworked

Search cost, the follower's pull, splits and placement changed after these findings. At `00993c6` the load of 102 million chunks
needed no operator and had at most 0.5 million pending chunks in the samples, and the peak took 54 cores instead of 85.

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
| 3, 9 and 24 machines at `9d3d846`, split in advance, 60 s | Within limits at 3,000 (the highest tried), 7,200 and 15,600 edits/s; not at 9,000 and 19,200 |
| 105 million chunks on 41 machines at `9d3d846`, with an operator, 25,000 edits/s | Search p99 140 ms, and 213 in the largest workspace; 85 cores. On 14 vector machines instead of 19: 445 ms and 0.32% errors |
| The same with `--large-traffic-share 0.02`: a log machine paused, cut off and without power | Searches degraded for 0.8, 0.6 and 0.7 s. 34 searches got 503 during the nine faults of that run |
| `hot-split --scale 1` on 20 or 21 machines, before the rework | Failed at 30 million chunks: no exact search completed for 5 minutes, and 76% of searches were partial |
| `hot-split --scale 0.25` at `01183f4` | Stopped at 11 million chunks: a split had not cut over after 12 minutes |
| 3 machines of 4 cores at `a8c14e4`, 30 to 40 s | Search p99 150, 85, 111, 252, 143 and 352 ms at 3,000, 3,750, 4,500, 5,250, 6,000 and 6,750 edits/s. One stall of 2 s decides so short a run |
| The warm-up runs of 3, 9 and 24 machines at `45cc391`, 1,000 edits/s a machine, at once after the load | Search p99 146, 573 and 1,455 ms, with 7.9% errors on 24 machines |

## Mistakes in the procedure

- The scaling rates were chosen from the 3-machine result, so even the lowest was too high for 24 machines. Those machines also touched
  their free memory for 12 s before the start, to avoid the host's page faults. Three machines were no faster for it.
- In the run with a destroyed machine at `00993c6`, four generators missed their start time. They were restarted with about 3 s of
  warm-up, and counted 12,000 slow or failed searches in the first 12 s. The measured interval was the same for all five, and
  `warmup_millis` was made equal in their result files to merge them. The fifth generator's results fail by themselves too.
- The six faults were 15 to 21 s apart, which is less than a vector machine's recovery.
