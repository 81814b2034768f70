# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time, and the
[manual](../README.md#documentation) describes today's. [bugs](bugs) has one file for each bug, and [runs](runs) the reports of past runs.

## Log and consensus

- [Log entries carry outcomes](entries-carry-outcomes.md)
- [The log's state, feed and copy](log-state.md)
- [A log that applies and checks without reading](log-without-reads.md)
- [Repairing damaged log replicas](log-repair.md)
- [Hosting MicroRaft](raft-host.md)
- [Fewer Raft and ReadIndex messages](raft-messages.md)
- [Edits as deltas](text-deltas.md)
- [Rounds of writes](write-rounds.md)
- [The cost of a write](write-cost.md)
- [Late followers read the write-ahead log](wal-history.md)
- [Ordered and resent writes](resent-writes.md)
- [Chunk boundaries](chunker.md)
- [Format versions and upgrades](format-versions.md)
- [One budget for background I/O](background-budget.md)
- [Rolling upgrades](rolling-upgrades.md)

## Restarts, recovery and failures

- [Restarting while a machine is lost](restart-rule.md)
- [Restores under random faults](restores-under-random-faults.md)
- [Restarting beside a lost zone](restart-beside-lost-zone.md)
- [Timelines, and partitions that are replaced instead of forced](timelines.md)
- [Where a forced recovery forks](recovery-fork.md)
- [Quarantine instead of deletion](quarantine.md)
- [Gray failures](gray-failures.md)
- [Repair during the outage of a zone](zone-outage-repair.md)
- [Slow, new and returning nodes](slow-and-returning-nodes.md)
- [A rolling restart without unknown outcomes](graceful-stop.md)
- [Degraded time under load](degraded-time.md)
- [Degraded time, and searching through an election](search-through-election.md)
- [What the gateway does when a node stops answering](gateway-failover.md)
- [Decisions that rest on a timeout or an empty answer](timeouts-and-empty-answers.md)

## Backup, import and erasure

- [The continuous backup](continuous-backup.md)
- [The bucket as a witness, and restores that the controller stores](witness.md)
- [Increments from journals](backup-journals.md)
- [The backup's clock](backup-clock.md)
- [An import is a log operation of its own](backup-restore.md)
- [What an import may replace](what-an-import-may-replace.md)
- [Command line and import](command-line.md)
- [The Kafka Connect sink](kafka-sink.md)
- [Following the manual from the package](following-the-manual.md)
- [Erasure](erasure.md)
- [An erasure that keeps up](erasure-cost.md)
- [Every place that deletes or truncates stored state](deletion-audit.md)

## Placement and splits

- [A planner that remembers nothing](stateless-planner.md)
- [Splitting and placing shards by load](placement-by-load.md)
- [Placement groups and forwarded searches](placement-groups.md)
- [Searching and splitting a divided workspace](divided-workspace.md)
- [Search latency during splits](hot-split-latency.md)
- [Copying replicas as files](file-copies.md)
- [Copying a store replica without a pinned snapshot](store-copy.md)
- [The controller at 300 nodes](controller-scale.md)

## Overload and memory

- [One admission control](admission-control.md), which replaces the next two
- [Three times the capacity](overload.md)
- [Floods, cold starts and limits](tenants.md)
- [Admission by backlog](backlog-admission.md)
- [Pacing imports, and bounding reads of the log](import-pacing.md)
- [Why deletes and patches of very large rows can get 429](large-row-batches-get-429.md)
- [One memory plan, and charging what a request holds](request-memory.md)
- [Passing within 200 bytes for a chunk](memory-limit.md)
- [malloc arenas retained more memory than the caches used](native-memory.md)
- [What the JVM, Netty and malloc cost on a small node](small-heap-runtime.md)

## Storage and stores

- [Pages outside RocksDB](storage-blob-files.md)
- [Blocks and caches under the memory limit](storage-block-cache.md)
- [Blob files, garbage and compaction](storage-compaction.md)
- [Compact rows](storage-compact-rows.md)
- [Less RocksDB for an edit](storage-row-reads.md)
- [Where the memory for rows goes](storage-row-memory.md)
- [Running the storage engine in simulations](storage-engine-in-simulations.md)
- [Where the written bytes go, and a garbage budget for the node](storage-garbage-budget.md)
- [The cost of page text](storage-page-text.md)
- [A row cache and a write-back buffer in front of RocksDB](storage-row-cache.md)
- [One poll for each pair of nodes, and writes without reads](store-feed-batching.md)
- [Which log replica feeds a store replica](store-feed-source.md)
- [Rows of the text store](store-text-layout.md)
- [Batched direct reads](batched-direct-reads.md)
- [Merging segments in levels](merge-levels.md)

## Embedding

- [Backlog memory and who embeds](vector-embedding.md)
- [A follower in a deep backlog](vector-follower-backlog.md)
- [Pending ages after a replica catches up](pending-ages.md)
- [Coalescing the embeddings of typing sessions](typing-sessions.md)
- [Refused inputs and the number of concurrent embedder calls](embedder-refusals.md)
- [Reversible embedder verdicts](reversible-embedder-verdicts.md)
- [Checking the embedder's model and input limit](model-check.md)
- [Changing the model while the cluster serves](model-change.md)
- [Judging search with a real model](real-embedder.md)

## Vector search

- [Vector codes, row layout and kernels](vector-codes.md)
- [Vectors in extents](vector-extents.md)
- [The CPU of an index search](vector-index-cpu.md)
- [When to stop probing](vector-inverted-file.md)
- [Recall when all vectors share a component](vector-narrow-band.md)
- [Residual codes, bands and postings for large workspaces](vector-residual-index.md)
- [Residual planes for frequently searched indexes](vector-residual-planes.md)
- [The scan of a shard of 15 million chunks](vector-scan-at-15-million.md)
- [The cost of searching and clustering a large workspace](vector-scan-cost.md)
- [Searching without the database](vector-search-cache.md)
- [Bytes of vector segments](vector-segment-bytes.md)
- [The vector write buffer and its journal](vector-write-buffer.md)
- [CPU of the vector write path](vector-write-cpu.md)
- [Reduced scans for hybrid searches, and cheaper filters](reduced-scans.md)
- [Hybrid searches that keywords guide, and other costs of the vector store](guided-vector-search.md)
- [One busy workspace, and a node with 15 million chunks](one-busy-workspace.md)
- [Serving a large workspace with default settings](large-workspace-serving.md)
- [Rehearsing the large workspace, and indexes for selective keyword filters](large-workspace-rehearsal.md)

## Keyword and hybrid search

- [Signs, acronyms, variants and encoded data](keyword-analysis.md)
- [Scans or postings for keyword search](keyword-postings.md)
- [Term runs, their search, and estimated vector scores](term-runs.md)
- [Keyword search by bounds of the scores](keyword-score-bounds.md)
- [Filter expressions, contexts and explanations](filter-expressions.md)
- [Postings for every workspace](postings-storage.md)
- [The cost of postings for an edit: analysis, codes and title changes](postings-cost.md)
- [Allocation and reads of postings and segments](postings-allocation.md)
- [Fusing vector and keyword rankings](hybrid-fusion.md)

## CPU and threads

- [The least that an edit and a search can cost](roofline.md)
- [The cost of an edit against release 0.1.0](edit-cost.md)
- [The cost and the latency of a search](search-path.md)
- [Batching by load, and what is left in a search](load-pacing.md)
- [Where a search waits, and what its threads cost](search-threads.md)
- [Where the gateway's CPU goes](gateway-cpu.md)
- [The work that a search asks for, and the gateway's own](work-of-a-search.md)
- [Waking a thread costs more than its work](threads-and-wake-ups.md)
- [Scheduling is not what makes an edit expensive](thread-scheduling.md)
- [Why the cached case became slower](cached-regression.md)
- [What the correctness fixes cost](cost-of-the-correctness-fixes.md)
- [One environment interface, one database for each replica](runtime-and-module-boundaries.md)
- [Seccomp filters and older CPUs](restricted-hosts.md)

## Benchmarks

- [Baseline](baseline.md)
- [A load generator that checks every response](benchmark-design.md)
- [The production profile](production-profile.md)
- [Steering by the scale model](scale-model.md)
- [The scale model on nine machines](nine-machines.md)
- [Where the time goes](where-the-time-goes.md), and [after the work on an edit's cost](where-the-time-goes-after.md)
- [The collector at the peak](collector-at-the-peak.md)
- [Bottlenecks on separate machines](cluster-bottlenecks.md)
- [One hundred nodes on one machine](hundred-nodes.md)
- [The replicas of a real machine, and what would limit 10 billion chunks](density.md)
- [The three failures at full size, and growth](full-size-runs.md)
- [Comparing with PostgreSQL and OpenSearch](peer-comparison.md)

## Tests and checks

- [Open leads](open-leads.md)
- [One list of problems](one-list-of-problems.md)
- [Changes to the tests of release `e4d6857`](changed-tests.md)
- [Checking the checks](test-review.md)
- [An independent check of the promises](independent-check.md)
- [The independent check after the last fixes](final-check.md)
- [A recorded history of the fixed code](history-check-of-the-fixes.md)
- [Fault scenarios at full size](fault-scenarios.md)
- [The testers' scripts and the mutations, run again](reproductions-and-mutations.md)
- [Leads about the controller that needed no fix](refuted-leads-controller.md)
- [Refuted leads: gateway](refuted-leads-gateway.md)
- [Refuted leads: the log](refuted-leads-log.md)
- [Leads about the stores that needed no fix](refuted-leads-stores.md)
- [Which test holds which rule](rules-and-their-tests.md)

## Documentation

- [A manual of half the length](short-manual.md)
- [Fifteen contradictions in the manual of release 0.2.0](contradictions-in-the-manual.md)
- [Packages by feature, and internals in package comments](package-layout.md)
