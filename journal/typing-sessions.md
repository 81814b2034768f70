# Coalescing the embeddings of typing sessions

**Problem.** An editor saves every second while someone types, and each save paid for an embedding that the next one discarded.

## When to embed

A save removes the previous revision's vector, so a revision is findable only from its embedding until the next save. The first two options were rejected by reasoning.

| Option | Result |
|---|---|
| Embed after a pause only | Nothing is found while the typing lasts |
| A timer of 3 s | It can fire just before a save, which cancels the call. With saves every second, that can repeat for the whole session |
| **The first save after 2.5 s passes at once, and a held one after a pause of 1.5 s** | Each embedded revision has a whole pause in which it is found. Saves 1.5 to 2.5 s apart gain nothing |

The interval belongs to a chunk and its successors, not to the page, so that separate edits of a busy page are not held. It is measured in log time. A follower therefore
holds the same chunks, and its pulls do not wait for them; a pull for a held chunk means that a search waits at the follower.

## Measurements

`bench --nodes all=3 --size 50000 --rate 100 --typing-share 1 --warmup 35s --duration 60s`, in single runs on a busy machine:

| | Chunks embedded for an edit | Ack to searchable, p50 and p99 in ms |
|---|---|---|
| `vector.coalescing_interval = 0s` | 1.01 | 154, 305 |
| First version | 0.468 | 666, 2,718 |
| **Without releases by probes** | **0.383** | 1,234, 2,945 |

The first version gave the ideal 11 of 30 in its unit test. I blamed paragraphs that span two chunks, but short paragraphs gave 0.505. The cause was the gateway: after a
search that reports lag, it probes the replicas with a `min_version`, and that released the held chunks. Only a request for candidates does so now.

## Holding only from the fourth save

Under that rule a chunk that was edited twice waited 1.5 s, and the reference workload's ack-to-searchable p99 rose from 0.3 to 1.8 s. Now the first three saves pass, and so does
any save after a pause of 1.3 s. The interval grew to 3.25 s to pay for them.

| | Before | After |
|---|---|---|
| Typing: chunks embedded for an edit | 0.383 | 0.36 |
| Typing: ack to searchable, p50 and p99 in ms | 1,234, 2,945 | 1,305, 3,684 |
| Reference workload at 3,000 edits/s on a quiet machine: p99 in ms, of about 110 probes | 1,842 | 1,561 |

These are single runs. **The reference workload's p99 barely improved.** We assume that its hottest small pages get four edits of one chunk without a pause, which no rule
can tell from typing. The slow probes were not traced.

## Reuse for an undo or a duplicated page

`RecentVectors` caches the codes that a replica embedded last: 32 MiB for a large node, or about 40,000 chunks. That is hours of a quiet cluster, but seconds of a node's peak.
**An undo to older text and the copy of an older page are still embedded again.** They need a lookup by chunk hash in the workspace's extents, which was not built: it would cost reads for each new page,
and must not revive a provisional vector.
