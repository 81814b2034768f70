# A vector follower falls behind while an import's shard is split

**Found by** a model that [started the full count](../full-size-runs.md#the-full-count). **This is not fixed.**

**How it shows.** The largest workspace's shard was split during its import. After four minutes its owner had 0.1 million pending chunks, and its follower 1.4 million, with a lag of 168 s.
No answer is wrong. If the owner is lost meanwhile, those chunks are embedded again.

**Cause.** The owner's three cores also led the partition and served five pullers, whose older vectors it must read from its extents. Each gets about the same rate, but a target needs half of the
vectors, and the follower all. The log paces an import by each replica's feed, and by the pending chunks of the best replica only.

**Attempt.** `f0dda3e7` deferred bulk puts while a working replica lacked 65,536 vectors that its peer had. We had guessed that the split would never end otherwise.
Six clusters of eight machines with 3 cores each imported one narrow workspace at the same time, three with each build, for 436 to 450 s:

| | Before | With the pacing |
|---|---|---|
| Chunks imported, in millions | 13.4; 13.2; 10.7 | 8.6; 8.3; 9.4 |
| Seconds of the first split | 180; 181; 181 | Over 256; over 300; over 256 |
| Largest gap between the replicas, in thousands of chunks | 271; 145; 68 | 2,186; 2,875; 2,498 |

So the guess was wrong: the split ends, which retires the follower. Without puts to apply, the owner embedded its backlog of millions faster and served no more pulls, so the gap grew. `adc8cdb8` removed the change.

**What is left.** The owner would have to embed more slowly while its peers' reads queue, which delays the workspace's edits during every split. That was not built.

**Test.** `PullPacingTest` is expected to fail. It shows only that the log does not bound the gap, since the simulator's reads take no CPU.
