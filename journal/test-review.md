# Checking the checks

The problem: every test had been written by the author of the code under test, and a green run says nothing about a checker
that cannot fail. This entry records a second reading, the mutation runs, and what they found.

## Mutations

`bin/test-mutations` detected all five:

| Removed | Detected as |
|---|---|
| The version check | `NO_STALE_HIT`: a hit at version 127 after an acknowledged patch at 140 |
| The start-position guard | The delayed batch was not fenced |
| The pending-row check | The vector node halted when a result arrived for a replaced chunk |
| The fsync | After a power loss, a new leader halted because its state was ahead of its log |
| The restart rule | A search reported `committed_version` 292 after a client had seen 300 |

Two are caught by the product's own invariants before a client sees anything, and one by a counter. We chose directed tests over
the random simulation as detectors, because a seed's schedule changes with every commit. Switches in the product were ruled out: a
safety guard has no off switch. Patch files would break on any nearby edit, so a mutation is one short string that must occur once.

## Bugs found

**Versions were reused after a forced recovery.** The skip of 2^36 versions was a flag in memory, proposed by the first leader.
With a power loss at each of the first six disk operations of the recovery, four of six runs assigned the lost write's version to a
new write. A marker file would have had to be ordered against the log, so the skip is now a log entry before the membership entry.

**`lag_ms` understated.** The checker allowed 100 ms for the replication delay that log time loses at a failover. That is not
needed: the age is measured from the ack, which follows the stamp by at least that delay. With no tolerance, 59 of 60 new seeds
passed. The other was off by 633 ms, which the tolerance would not have hidden. All log nodes had been down for 6 s, and the new
leader's wall clock had been set back by 9 minutes, so it added no downtime. The true downtime is unknowable there.

| Option | Problem |
|---|---|
| Add a fixed hour when the difference is negative | A new replica that takes over at once, with 5 ms of skew, would add an hour |
| Ask the other replicas for their clocks | A new message, and they can be wrong too |
| Use the magnitude of the difference (chosen) | Still understates if the clock is behind by less than twice the downtime |

**A follower waited 12 s for an owner that was cut off from the log.** A change for overloaded owners had raised the wait from 3 s,
and its unit test's limit from 4 s to 13 s. A whole-cluster test with a limit of 10 s then failed. The last section has the fix.

**`delete-during-backlog` could not pass at a small scale.** It derived its disk limit from replica sizes that are sampled once a
second, directly after a compaction that took less. It now waits for the next sample; the limit's formula is unchanged.

## Tests that were changed after a failure

| Test | Change | Verdict |
|---|---|---|
| `forcedRecoveryContinuesFromOneLogNode` | Retries while recovery is refused because the group has a leader | As strict. It retries that refusal only, fails on a timeout, and now also requires the refusal on a healthy group |
| `doesNotCountTheLeaderBeforeItsOwnFsync` | Stalls the fsync instead of failing it | Stricter: a halted leader acknowledges nothing whatever the commit rule is. No test of that module still fails the leader's own fsync, so `ClusterFaultTest` now does |
| `distrustsAChildThatAnOldDiskCreatesAgain` | Keeps the third replica lagging until the split is replayed | Stricter: it also requires that the third replica serves, so that a wrong majority is possible |

A second reading covered the changes below. The failing versions of the first five were never committed, so they were judged
by what the present test can detect.

| Test | Change | Verdict |
|---|---|---|
| `TopologyFaultTest`, 8 moves whose target is paused or destroyed | Adds a node | The old setup was wrong: one node remained for two replicas. But the node came at once, so nothing checked that a drain without it keeps both replicas and does not report success. `keepsADrainRunningUntilItsLostDestinationIsReplaced` now does |
| `TopologyChangeTest`, replacement of nodes | Waits until the new node has registered before it kills an old one | As strict for repairs. A node whose seeds are all gone cannot join, which `docs/operations.md` states. We inferred from the code that this was the changed case |
| `WriteSimulationTest` | Counts the requests that a leader processed, not those sent | As strict, since a redirect has no effect. With a gateway that resends every single write, two of its tests failed. It now also waits 30 s for a resend after the reply |
| `ClusterFaultTest`, failed fsync and full disk | A store node must stay up, and only a log node must halt | Right: a store is rebuilt from the log, and the test requires recovery without a restart. It no longer restarted a store from that disk, so it now does, after a power loss |
| `RealEmbedderTest` | "At least 24 of 30" became "within one of brute force" | Weaker than necessary. 24 is above what the model finds, but brute force uses the cluster's chunks, so a worse chunker could have lowered both to 16. Brute force must now find its measured 23 |
| `delete-during-backlog`, short form | Scale 0.004 became 0.008 | The old one was wrong: it allowed a quarter of the backlog, about 2,600 chunks, while one node can have 4,096 in flight. The new one allows twice as many, so it misses a small leak. `embedsNoChunkOfAWorkspaceThatWasDeletedDuringAStall` now allows none |
| `followerWaitsForALaggingOwner` (`8358b70`) | See the last section | As strict. The old workload was a stuck owner, for which another test requires the opposite |
| `CheckedTraffic` (`49601aa`) | Starts at most 32 requests in one task | As strict: overdue requests are still sent, and a search still counts from its send to its response. Unlike `bench`, scenarios never counted the delay before the send |
| The audit of `hot-split` (`707384d`) | Its searches get 14 s instead of 2 s | As strict about answers, which is all that the audit checks. The scenario's latency limit is unchanged |
| `hot-split --external-faults` | Skips embedders that no longer answer | As strict, unless a live embedder misses that one request. It still fails if none is left |
| `PlannerTest`, hot shard and isolation | Loop time replaces requests; descriptors are 60 s old | As strict. Without that age, the test that expects no isolation could pass for the wrong reason |
| `PlannerLoadTest`, doubling | Checks the balance of log data only from 3 nodes to 6 | Weaker, and not restored. A workspace's log is indivisible, so the bound cannot hold on 8 or 12 nodes, but nothing else checks the log's balance there |
| `splitsAShardIntoSeveralPartsWithOneCopy` | Allows a repair between two attempts | Right when the owner is killed. But it also allowed further attempts without a fault, and now requires exactly one there |

## Gaps left open

Neither loses data or gives a wrong answer, and both are in `docs/guarantees.md`. A removed voter that alone holds its uncommitted
removal blocks elections until the old leader returns. The disk guard looks at the leader's disk only.

## A limit that was loosened, and restored

`OwnershipTest` required a follower to embed for itself within 4 s when its owner answers but applies no changes. Commit `81557db`
made the follower wait four owner timeouts in that case, because under overload it had embedded the same chunks twice, and raised the
limit to 13 s in the same commit. That broke `SearchSimulationTest`, so the wait became three timeouts and the limit 10 s.

The longer wait hid a bug. A follower already counted an owner whose applied version advanced as active. But pulls overlap, and only
the first response after an advance shows it. The next one dated the owner's silence from its own start, which with slow responses
was seconds before that advance. Silence now begins no earlier than the last observed advance. The wait is one timeout again, and
the limit 4 s.

`followerWaitsForALaggingOwner` stopped the owner's feed for 8 s and required that the follower waits, which contradicts that limit.
It now keeps the owner behind every requested chunk for 20 s, while it applies one change every 0.1, 1 or 2.5 s, and also requires
that no timeout is counted. The new `followerWaitsForAnOwnerThatAdvancesAndAnswersSlowly` fails without the fix: 7,548 embedder
inputs for 3,800 chunks.

## Five weakened tests, revisited

A model ran each test against today's code, and then against a build without the mechanism that it guards.

| Test | Decision | Without the mechanism |
|---|---|---|
| `NetworkThreadsTest` | Restored: under 500 tasks of 0.1 ms. 200 runs on a loaded machine had at most 128 | 3,775 tasks with Netty's quantum |
| `CodeIndexTest`, each residual plane | Restored: the first 30 searches count again | Not run |
| `CodeIndexTest`, a filter that excludes the topic | Under 36 full codes, not 50; it scores 34. The original 30 is **not restored**: it contradicts the test's recall of 0.95, which comes first. With the original 512 dimensions it scores 35 | Without the wider margins, 29 codes and a recall of 0.943. With one residual plane instead of two, 91 codes |
| `TextStoreTest` | Exactly 45 rows: the base row and 44 blocks. "Over 50" cannot hold for this text | 1 row if the text is not divided |
| `PlannerLoadTest`, doubling | The lower bound of 80% applies to the log again. The upper one cannot hold on 8 or 12 nodes: with three partitions each, those with the large workspace have 124% and 143% of the mean. Nodes must now differ by no more than that workspace | Empty log nodes, in all three sizes |
| `SearchTest`, two large workspaces | Two tests, which both allow no eviction at all in the second half. With 27 MiB, no round is exempt from the bound of 20 evictions, and no plane is loaded again. The earlier inputs (18 MiB, 1,000 candidates, 150 rounds) run again, with the lower bound on plane loads | With a negative replacement margin and no minimum priority, the 18 MiB test has 2,365 evictions in its second half. The other still passes |

With 18 MiB, two old assertions are not restored. Residual planes now take most of the cache by design, so 22 sections are evicted
before round 75 instead of under 20, and 9,734 vectors come from the cache instead of over 128,000. Both hold in the 27 MiB test.

## Import and export after the fixes of pipes and missed deletions

- `TransferFaultTest.cancellingLineFromAPipe…` required the report of a bug that is now fixed. It has the same assertions, for a pipe
  without a temporary directory.
- `reopeningThatACopyMissedIsReported` required exit code 1 with `--overwrite`, which now applies the reopening. It runs without that
  option, and also requires that the page stays.
- `BackupTest` expects the version and time in the line of a deleted workspace.
