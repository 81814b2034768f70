# The scale model on nine machines

## Questions

One machine of 32 cores carries about a fifth of the peak under the memory limit, because three nodes, the generator and the embedder share its cores and its one disk.
It cannot answer these, which need nine machines of 8 cores with their own disks and network links, and three for the generators:

1. What does an edit cost at 25,000 edits/s with the reference workload, in CPU, reads, writes and bytes between zones?
2. How many seconds are degraded when a zone is cut off or powered off at 14,000 edits/s?
3. Does the production profile pass at the peak with one machine down, and if not, at which rate and why? Its bucket needs the disks of a few small machines more.

Two more questions need other machines:

4. Do the new stored formats survive real power losses? Killing a process keeps the page cache, so this needs three small machines whose unsynced writes are dropped, and one for the checker.
5. Does one workspace of 60 million chunks serve 480 hybrid searches and 2,000 writes a second on 16 cores? A tenth of it passes on one machine, but the whole takes 250 GB of disk, which is 17 machines.
6. Six of these machines do not carry 14,000 edits/s, so the answer to the second question shows only their overload. What does the loss of a zone cost at 7,000?

[Performance](../docs/performance.md) has the last run of each kind. All runs together took 297 core-hours. None had a violation.

## The reference workload

Single runs of 150 s at 25,000 edits/s, each right after its own import, with all nine machines up. The second and third had the same machines and seed.

| Commit | CPU that the hosts withheld | Served | Errors | µs for an edit | Search p99, ms | Imported chunks/s for a core |
|---|---|---|---|---|---|---|
| `caa3276e` | About 2 to 10%, and 40% on one machine | 23,346 | 6.2%, all 429 | 1,562 | 324 | 5,313 |
| `53657d4b` | 1 to 12% | 23,001 | 7.0%, nearly all 429 | 1,749 | 1,315 | 4,972 |
| Release `bf7e083` | 1 to 25% | 23,933 | 4.5%, with timeouts | 1,540 | 1,603 | 7,887 |

In the first run, every gateway throttled the largest workspace from the cold warm-up to the end. It has 8% of the traffic, and so a third of its two nodes' cost, while the slow machine made the others late.
[The rules changed](tenants.md) three times after that. The second run has the first two changes. It still throttled that workspace repeatedly, and refused as much with a worse latency, so **no run shows that the changes help at the peak**.
The wrong guess was that the 429s were the only obstacle. `bf7e083` has no throttling and had no errors at this rate on other machines, but it failed on these too. They are at their capacity.

The profile of the first run is flat:

| Share of the nodes' CPU | Work |
|---|---|
| 21% | Reads of the stores for searches, of which 11 points are vectors |
| 12% | Network threads |
| 9% | Point reads of RocksDB, for hits and for the rows of edits |
| 9% | Merges of segments, of which 5 points are postings |
| 8% | The garbage collector |
| 5% | The compiler, a minute after the first search |

The floor is about 345 µs and the target 750, so the gap is 800 µs or more. Segments cause 73 of the 114 KB that an edit reads, because searches scan workspaces whose codes are not cached.

## The production profile

The import took 269 s, and ageing ran at about 21,000 edits/s.

| Commit | Machines up | Offered, served | Seconds | Errors | µs for an edit | KB read, of which from segments | Search p99, ms | Backup |
|---|---|---|---|---|---|---|---|---|
| `caa3276e` | 9 | 14,000; 13,814 | 60 | 2.3% | 2,776 | 217, 157 | 328 | Failing: the bucket's disks were full |
| `c08d8ab1` | 8 | 8,000; 7,993 | 647 | 0.008% | 3,723 | 398, 311 | 183 | Running |
| `c08d8ab1` | 8 | 25,000; 13,823 | 60 | 47% | 2,783 | 261 | 1,623 | Running |
| `c08d8ab1` | 8 | 8,000 | 45 | 0 | 3,742 | 380, 303 | 265 | Running, with a profiler on two nodes |

To save disk, the first run had `backup.retention=2m`, which was a mistake: it starts a full copy every 30 s, and filled the bucket. But it showed that the increment after a full copy blocked all others, and the lag reached 580 s before the bucket was full.
[That is fixed](continuous-backup.md), and tested in the simulator only. The later runs had the default retention and a new bucket, whose first restore point came after about five minutes.

In the last run, exports took 5.4% of the CPU, keyword reads 4.9%, and the erasure of log rows at least 3.4%. An edit costs more at a low rate, because erasure has a fixed rate and batches are smaller.

### The backup's reads

The reads from segments doubled when the backup worked. An increment opened a cursor for each edited page, which seeks in every segment. Its read-ahead grows to 448 KiB and never shrinks, so scattered edits read most of a shard every 10 s.
The first idea was a new cursor that stops at the newest layer with the vector. The lookup that followers use for new vectors does that already, so the export now calls it.

Three alternating pairs of `benchmarks/limit-memory D 1300 --size 1200000 --large-chunk-share 0.024 --backup --searches-per-edit 0.001 --rate 400`, for 30 s each, on a busy machine:

| For an edit | Before | After |
|---|---|---|
| KB read from segments | 153; 163; 167 | 14.7; 17.5; 14.2 |
| Server µs | 5,926; 5,726; 6,203 | 5,480; 6,945; 6,612 |

The CPU shows no gain. A full test run began during the second pair. The change has not run on nine machines.

## A zone

The cells are the degraded seconds of searches and of writes, and the failed searches, through the other zones' gateways.

| Commit, edits/s | No fault | Cut off for 20 s | Cut off for longer | Powered off for 20 s |
|---|---|---|---|---|
| `caa3276e`, 14,000 | 2.3, 0; 0 | 70, 28; 8,879 | 300 s: 365, 139; 53,308 | 97, 101; 9,001 |
| `53657d4b`, 14,000 | 6.4, 0; 0 | 45, 27; 1,480 | 100 s: 137, 136; 25,081 | 69, 52; 11,526 |
| `68466d17`, 7,000 | 0, 0; 0 | 5.9, 0.4; 0 | 100 s: 2.3, 0.5; 0 | 2.3, 0; 0 |

New leaders were elected within a second, and the other nodes' disk use did not grow during the five minutes. At 14,000 edits/s, the node with the largest workspace was 82% busy and another 45%, and a saturated node delays every search that needs it.
At 7,000, most degraded searches of the short cut came 17 s or more after the zone's return, when work moves back. That was not traced.

One machine was replaced with an empty one between two runs, and had its 13 GB back within 200 s. Its repair separated text from vectors in a third of the partitions, which [the planner now undoes](placement-groups.md).

## The large workspace

| Commit | Memory of a vector node | Seconds | Search p50, p99 in ms | Cores: text, vector, log | KB read for an edit |
|---|---|---|---|---|---|
| `c08d8ab1` | 13,000 MiB | 30 | 87, 316 | 18.5, 17.7, 2.2 | 485 |
| `53657d4b` | 4,577 MiB | 300 | 71, 236 | 16.4, 11.8, 2.3 | 208 |

Neither had an error. The second has the [changes of the rehearsal](large-workspace-rehearsal.md), whose extrapolation of 17 to 23 cores was too low, mostly for the text nodes. They were not profiled, and are the place to start.
Computing the exact rankings takes the generator ten minutes on six cores, however few the samples.

## Power losses

[The independent check](independent-check.md) has that run, which passed.

## Not run

The full count would have taken 170 machines and 500 to 790 core-hours, with erasure postponed. Its preconditions, [density](density.md) and [width](hundred-nodes.md), both miss their targets, and the large workspace that it contains fails by itself.
It could have shown that 2.5 billion chunks load and verify, but hardly that they pass. `scenario hot-split --scale 1` needs over an hour on 24 machines, and did not run either.
