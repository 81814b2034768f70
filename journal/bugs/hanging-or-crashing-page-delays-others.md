# A page on which the embedder hung or crashed delayed other workspaces, and lagged without end

**Found by** independent testers of the stores and of request histories (models), on real processes.

| The embedder | Before | Cause | Fix |
|---|---|---|---|
| Hangs on 1,500 chunks | 12 of 33 edits of other workspaces took over 5 s | A call counted as suspect only after its timeout | `CallSlots` treats an overdue call alike, and opens reserved slots to other workspaces |
| Is down for 3 s after each of 40 chunks | About half did | Each chunk had its own backoff | `CrashBackoff` delays all suspect chunks of the workspace, and sends them one call at a time |
| Is down after one text | Its workspace lagged without end | A failed probe restarted the confirmation | The chunk is rejected after three crashes. The last two must follow successful probes of its size |
| Answers one text with 503 and `Retry-After` | All calls paused after each attempt | Throttling blamed no input | A batch that gets it again is divided and waits alone, while a probe decides about the pause |
| Holds requests while it reloads after one text | It stalled once for each step of the confirmation | The probes succeeded, only late | An overdue response after the failure counts as a crash |

On real processes no edit was late beside the hanging page, and the single text was rejected after about 70 s. Beside the 40 chunks the first two edits
took 9 s and 6 s, and the other 31 at most 3 s. `Retry-After: 10` delayed others for the first 30 s. With restarts of 20 s, one text
crashed the server six times in 400 s, four of them in a row, and was not yet rejected.

**Why a rejection is safe.** It deletes nothing, it is counted and named, and it is retried. A server that fails calls at random passes the rule with a probability of at most 2^-13.

**Wrong guesses.**

- The age of a call alone made a saturated server's queue look like a hang. The age now restarts whenever an earlier call succeeds.
- The counts were first kept in the task. A restart of over 30 s hands the shard over and withdraws the task, so they now stay with the chunk.
- Twice the last mean latency was no usable bound, because the first stalls raised it.

**Tests.** `DegradedEmbedderTest`. `repeatedOutagesRejectAndDelayNoChunk` guards ordinary outages.

**Cost.** A 32nd of `vector.max_concurrent_embedder_calls` is reserved. A server that hangs on everything gets up to twice as many calls. The first crashes
cannot be prevented, and each costs everyone a restart. A page of many such chunks takes about three minutes for each until all are rejected. An edit that shared its first
batch with a hanging chunk waits for one timeout.

**Attempts on the first crashes.** In `firstCrashesDelayAtMostTwoEdits`, the server is down for 3 s after each of 40 chunks. Until the second crash, the page looks like any that was in flight when an outage began.
All attempts pass that test, and were discarded, because they punish harmless pages.

| Rule | Crashes in the first 20 s | Late edits of 10 | Other tests that fail |
|---|---|---|---|
| The present one | 4 | 3 | |
| The first failure counts as a crash, and divides its batch | 3 | 2 | 1: a harmless workspace waits longer after another node's crashes |
| The same, and the page waits eight times the outage | 1 | 1 | 11 cases, most of which delay harmless pages after an ordinary outage |
| A later attempt: the first failure counts as a crash, and nothing else changes | Not counted | At most 2 | 2: harmless pages wait after another node's crashes, and after repeated outages |
