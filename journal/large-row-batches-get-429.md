# Why deletes and patches of very large rows can get 429

[Bounding the rows of an entry](bugs/small-writes-of-large-rows-stall-partition.md) added a case to the refusals of deletes and patches: what remains of a batch
at `gateway.write_timeout`. A review (by a model) asked whether those operations could wait instead.

One batch had 5,000 patches of a page with 1 MB of readers, on three real nodes, with the clients' timeout of 30 s. Its key was revoked after 2 s. One run each:

| Design | The client got | Last change after the revocation | Another workspace of the partition |
|---|---|---|---|
| `e4d6857`: one entry | 504 for all | All 5,000 had applied by 21 s | 504 for a patch |
| Wait, with `gateway.write_timeout=10m` | A timeout, so no outcome | Still applying after 61 s | 200 |
| Refuse the rest | 477 times 200, and 4,523 times 429 | 7 s | 200 |

Waiting is not safe. The client cannot resend an unconditional write whose outcome it never learns. Its abandoned operations would override later, acknowledged
restrictions for minutes, and a revoked key would keep changing pages. Their memory is small, so only time bounds that queue.

So the refusal stays. It is that of a full queue: the leader's own queue also counts as full by age, after 2 s. Only a row format that stores the readers apart
could make such batches fast. What it costs: a workspace rewrites about 55 MB of rows a second, which is less than the log could apply for it alone.
