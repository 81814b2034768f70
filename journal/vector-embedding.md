# Backlog memory and who embeds

## A bounded backlog

A 30-minute backlog is tens of millions of chunks, yet every search needs its workspace's oldest pending version and
time. Reading that from a queue table was rejected without building it: a hot workspace leaves a tombstone for every
edit, and each search would step over them. Keeping all of it in memory is unbounded.

So the pending table is keyed by document, which lets a split copy it by range, and is not read while everything pending
fits in memory. Only the overflow gets a second row, in version order. An inherited time does not follow version order,
so each workspace keeps at most 32 steps of a lower bound on the times of its spilled rows.

## Pull by key

A stream of the owner's recent vectors would lose those that arrive before the follower has applied the change, and
would need a pull by key as a fallback. The pull alone is enough if the owner holds the request until it has the vectors.

## Failures that changed the design

| Observation | Cause | Change |
|---|---|---|
| In a real import of 44,854 chunks at load average 150, 35% were embedded twice after one timeout | The substitute had submitted its whole backlog, so it never asked the owner again | It keeps probing, and the owner takes over and pulls its results |
| Followers became substitutes five times in one bulk load on 8 saturated cores | Probably the pull timeout of 1 s, or the owner's feed lagging | A pull may take the whole owner timeout, and silence is never dated before the owner's last advance. Three timeouts for an owner that answers were tried and removed; see [test-review.md](test-review.md) |
| A server that fails every input got calls at an unbounded rate | Retries of single inputs were exempt from the pause, so that one bad input cannot slow others | They no longer count as evidence, but obey a pause that other evidence caused |

## Concurrency

A fixed number of calls in flight cannot suit both ends. The peak needs about 64 calls of 50 ms, and at a server that
embeds 200 chunks a second those would be a queue of 10 s, in which fairness is lost. The limit follows the latency.
In simulation, at 213 and at 6,400 chunks a second, an import of 240,000 chunks keeps the server over 80% busy while
every other workspace's edit is searchable within 5 s (`EmbedderFaultsTest`).
