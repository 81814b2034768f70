# One memory plan, and charging what a request holds

## Problem

Requests within the limits ended nodes or kept other workspaces out. `RequestLimitsTest`, on three nodes with heaps of 512 MiB, showed:

| Input | Result | Cause |
|---|---|---|
| 144 searches with `top_k` 1,000, of pages with 1,000 readers | A node ran out of heap | A hit was charged 1 KiB, and its metadata row held every reader as a string |
| 8 batches that declare 32 MiB and send 15 bytes | Small requests got 429 | The declared length was reserved, in order of arrival |
| 96 writers of 4 MiB pages | Small puts, deletes and batches of another workspace got 429 | They shared a request to the log with a large put, and its queue refused the whole request |

Six places also derived sizes from the heap or the machine, and nothing added them up. `MemoryPlan` replaced them, and a test sums its budgets.

## Sharing a pool

| Option | Why not, or why |
|---|---|
| A fixed share for each workspace | Too small for a lone import, and too large for 30 heavy workspaces |
| Cancel the heaviest request when a small one arrives | A write that was sent cannot be cancelled, and a response would be cut short |
| A limit proportional to the unused capacity | Chosen. It needs one counter for each active workspace, and the backlog already uses it |

That rule alone fails for large, discrete requests: a few tenants with falling sizes leave almost nothing. So the last eighth is reserved for
small tenants. It would also refuse the largest valid requests for good, so one lease at a time may exceed it.

## Measuring a request

A factor on the body's size was the first plan. But 2,100 attributes of 8 bytes take about 25 times their JSON once parsed (estimated from
object sizes), so one valid batch would need 800 MB, while ordinary text needs a factor of 2. The parser now counts values as it reads them,
and a batch is parsed and written in slices of 8 MiB. The feed's cache and batches had counted serialized bytes too, and now use `HeapSizes`.

What another node returns cannot be refused once it has arrived. Reserving its maximum would cost 5 MiB for each `GET`. So a request names
what the gateway has reserved, and a larger answer is replaced by its size. Documents above 32 KiB compressed pay a second round trip.

## What the test found afterwards

- With readers of 256 bytes, a search reads 256 MB of metadata rows. No node ran out of memory, but those reads occupied the worker pool
  that log reads share, and the small workspace got a 503 and a 504. Such reads now run on the threads for scans.
- With a different list of readers in each page, the vector role ran out of heap: a search memoized up to 4,096 lists, of any size. Equal
  lists had hidden that. The memo now takes values of up to 1 KiB.
- On a machine with four runnable threads for each core, reads of the heavy workspaces timed out at the log. The cause was not isolated.
  Large bodies now have a pool of their own, and one read of a listing parses at most 1 MiB of rows. One more such run failed afterwards.
- On two shared cores, a search of the small workspace was `partial`, with a lag: its shard applies the heavy writes too, in log order.
  The test now searches with `min_version`, and the lag remains.
- Classing every write of a workspace with 4 MiB in flight as bulk failed `OverloadSimulationTest`: thousands of tiny puts then bypassed the
  put throttle. Only writes above 32 KiB are bulk now.

## The collector

An import of 700,000 chunks with 48 batches in flight, on three such nodes. One run each, on a loaded machine:

| G1 region | Full collections | Evacuation failures | Collections for humongous arrays |
|---|---|---|---|
| 1 MiB, the default | 0 | 4 | 58 |
| 4 MiB | 1 | 16 | 29 |

Larger regions were expected to help, because log entries of 1 MiB are humongous arrays. They did not, so the default stays.

Both relaxations of `RequestLimitsTest`, `min_version` and accepting `partial` with lag, were undone. The strict test passed once on 32 idle cores.
[import-pacing.md](import-pacing.md) has the fixes for busy cores.
