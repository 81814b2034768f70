# The Kafka Connect sink

**Problem.** A team that fed pages from PostgreSQL had to write its own consumer, and two mistakes left private text searchable: a refused put kept the
page's old readers, and a restored database made every write stale without an error.

## The source version

These options were compared by reasoning. The tests run the last two.

| Option | Result |
|---|---|
| Debezium's `source.lsn` | A transaction that is open during the snapshot commits changes with a lower LSN than the snapshot's rows, so they would be stale. Incremental snapshots have no LSN. Not offered |
| The record's offset | Needs no column, and orders tombstones. Debezium repeats records after a crash, and those get higher offsets, so an older state returns briefly |
| **A column that a trigger fills from a sequence** | A repeat is stale. A delete carries only the former row, so it takes that version plus 1, and the sequence steps by 2 |

## Replay or backward versions

Both give 409 `stale_source_version`. Ignoring it hides a restored database, and failing on it stops the task after every crash. A replay is always followed
by the record that wrote the stored version, so the sink waits for that record and commits no offset past the stale one. A plain timeout would fail a long replay, so the
wait ends only when the partition's timestamps have passed the time of the refusal, or the partition is idle.

## Found by reading the libraries

- `Struct.get` and the JSON converter replace null by the column's default. With `readers DEFAULT '{*}'`, that would publish a page.
- Without `REPLICA IDENTITY FULL`, an update has no former row, so a move between workspaces would leave the old page. Such a record stops the task.
- Debezium sends a placeholder for an unchanged large value. For the text the sink sends a patch; any other such field is invalid.

## The redesign

**Problem.** A tester broke the sink in twelve ways on a real pipeline. It trusted the worker's offsets, retried whole batches, and took the timeout above as proof. The rule since then: once the sink has
caught up, every page equals its row. If it cannot, the page is no more public than its row, or a task has failed and names the cause. The options were compared by reading Kafka Connect 4.4 and Debezium 3.7, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| A workspace refuses puts | Pausing the partition delays all its workspaces. A retry topic needs a producer and its configuration. A dead letter loses a valid record | The latest change of each page waits in memory, in a queue for each workspace, and holds back the committed offset |
| Those changes exceed the memory | Forgetting them and replaying from the first would apply an older, more public state over a restriction | Evict the content and keep the offset. The task seeks back for at most a second, in turns with new records. At the bound of the offsets it pauses, or fails for a quota |
| Has the partition ended? | A sink task gets no end offsets, and an empty `put` also means a pause or an unreachable broker | Seek to the last record. Three deliveries of it without a successor, a third of the timeout apart, are the end. Time inside `put` does not count |
| Is a stale record a repeat, or from another partition? | Repairing a false restriction afterwards would widen readers during a replay | Remember the version and commit time of 50,000 pages. A record that the source committed no later than the stored version is harmless |
| A replay has more stale pages than are tracked | Failing made a long replay impossible | Drop the oldest. Backward versions are in the newest records |
| Debezium's offset is beyond a restored log | No `offset.mismatch.strategy` prefers a slot that is behind. A heartbeat query that compares positions sees nothing once the log has passed the offset | `ResumeFromSlot` |
| An insert waits for a delete | Locking the former row misses one that is not committed. An advisory lock for each ID exhausts the lock table. A second update for every insert doubles the topic | A second update only if the sequence moved during the insert |

**What failed.** The first version failed the task whenever memory was full and the largest queue waited for a quota. Five of 24 seeds of `SinkSimulationTest` showed that an outage of another workspace fills it too.
Now the quota's changes alone must fill it.

**Cost.** A paused sink was resumed on 100,000 inserts of 200 bytes in three partitions and ten workspaces, with one task and one node. All processes shared four cores of a busy machine, and the runs alternated.

| Sink | Seconds | The worker's CPU seconds |
|---|---|---|
| Release 0.2.0 | 23.1, 20.9, 21.9 | 10.9, 10.6, 11.7 |
| Redesigned | 21.1, 23.1, 22.3 | 12.3, 13.2, 13.2 |

The same load was timed again after the later fixes, at `0c8e8d03`, on three cores of a machine whose load average was 46 to 197.

| Sink and node | Seconds | The worker's CPU seconds | The node's CPU seconds |
|---|---|---|---|
| Release 0.2.0 | 33.9, 34.1, 29.3 | 11.1, 10.8, 11.6 | 32.8, 32.0, 35.2 |
| Now | 38.6, 33.8, 26.5 | 13.0, 13.6, 12.5 | 34.1, 34.3, 32.2 |

The times vary with that load by more than they differ. The worker takes about 17% more CPU, as it did after the redesign.

In the first runs, the inserting statement took 0.8 s instead of 0.6 to 0.7 s. A workspace with a limit of 200 writes a second got 200.

One run had two distributed workers with 400 MiB, three tasks, six partitions, 45,000 rows, 4,000 random changes, a kill and a restart. One workspace was at its quota with 14,500 changes waiting, and one had that rate.
A third one's rows took 0.5 to 0.8 s, no page was more public than its row, and all were equal in the end. With evicted changes, the limited workspace got only about half of its rate; the cause was not examined.

**Limits.**

- After a restart, a put that was refused before can apply ahead of its successor, so its wider readers hold until the replay reaches that one.
- If the key lacks the document ID, a stale delete is taken as harmless unless the task remembers the stored version.
- If the worker confirms the former database's offset to a restored slot before it has stored a new one, a further restart skips changes until the log has reached it. By reading, that takes a flush within the first moments of streaming.
- An unavailable log partition delays each attempt, and so the other workspaces, by the gateway's timeout.

## Fences

**Problem.** A second tester found three leaks with one cause: a `restrict` neither stores nor reveals a source version. An earlier put could undo it, and it could be stale without a sign.

| Option | Result |
|---|---|
| The log stores a restriction's version | The simplest, and it would cover every client. It changes the row format, which could not be validated in time. [Built later](bugs/older-write-undoes-restriction.md) |
| Retry puts with `if_version` | A first attempt or the put of an absent page can be delayed too. Not built |
| Fence only after an unknown outcome | The client's failover hides a timeout behind the next gateway's 403. Not built |
| Fence only at a version that no record has, and else repeat the restriction with each retry | Built first. With consecutive versions, as `@offset` gives, the test showed a public page between two retries |
| **Fence at the change's version minus 1** | A patch of the readers, or a delete if the page is absent |

A *probe* is that patch with an `if_version` that no page has. It changes nothing, and returns a higher source version, or else whether the page is live and public. Each invalid record gets one.
A put gets a fence only if an unacknowledged earlier write may allow more readers, and an invalid record if there is any such write. The offset stays before that write until the fence is acknowledged.
An invalid patch behind a waiting put is fenced at its own version, so that the put still writes its text.

A replayed record can have the version of a fence, and conflicts. Such a fence has no readers, so a probe repeats it exactly and gets 200. The record then waits for its successor, like any stale one.

**What failed.** At first, the invalid patch of an absent page kept its record in memory until the put before it had applied. With scarce memory, one of 100 seeds showed that the task then
stopped reading. Moving the patch to a retry queue, where it can be evicted, failed three seeds, two of them with a page that was too public. Now it is reported at once, and only its fence stays pending.

**Cost.** A write key cannot read a page's readers, so a fence keeps the row's readers only if the page was public and no record can have the fence's version. Otherwise nobody finds the page until its
change applies. An evicted earlier write counts as more public. An invalid record takes two requests instead of one, and a fenced change three, all in batches. Changes that apply take no more than before.

**Limits.**

- If an invalid patch follows the waiting put of an absent page, that put's readers hold from its write to the fence, which the same call of the task sends.
- A put with the very version of its page's delete looks like a replay, so it fails the task as a backward version instead of being reported as invalid.
