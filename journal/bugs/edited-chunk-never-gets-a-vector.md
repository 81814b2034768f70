# A chunk that was edited faster than its queue drained never got a vector

- **Found by** a model, in the runs of [one busy workspace](../one-busy-workspace.md#measured-again).
- **Symptom.** On three real nodes with a queue of about 6 s, a page was saved every 2 s. None of 25 revisions was ever a hit, and `lag_ms` grew to 49 s. With the fix, every gateway found 5 revisions, and the lag stayed at 8 s or less.
- **Cause.** A save cancels the pending chunk, and its successor went to the end of four queues: the spilled table, and those of the text fetcher, the scheduler and the follower's pulls.
- **Fix.** `PendingSet` keeps the queue time of the chunk that each workspace has completed last. A chunk that replaces an older one is overdue: it becomes resident, and goes first in each queue.
  So it has the whole pause until the next save. An overdue chunk passes on no precedence, which limits each chunk to one turn in a pass through the queue.
- **Not chosen.** Sending every replacement first lets saves that outpace the embedder take all its calls. Inheriting the version would order the spilled table, but would delay `min_version` without putting the chunk into the response.
- **Test.** `TypingTest.repeatedlySavedChunk*`, with a resident and a spilled backlog, on both replicas. `savesThatOutpace*` checks that the backlog still drains.
- **Cost.** Up to 16 bytes for a resident chunk. No format changed.
- **Limit.** Only the current revision may have a vector, so a chunk that is saved more often than an embedder call takes gets one only at a pause.

## A lag that seemed too low

An independent tester (a model) saved a page seven times a second. An edit's words were missing 3 and 4 s after its ack, with a `lag_ms` of 1 and 2 s. That lag was truthful. One revision is
embedded in each [coalescing interval](../typing-sessions.md), and is searchable until the next save, 140 ms later. The lag then starts at that save, because no earlier revision may be returned.

On three real nodes, 550 of 569 searches lacked such a page. In none was `lag_ms` below the age of the first save after the last embedded revision. `TypingTest.freshnessPrecedesEverySave*` checks the same.
