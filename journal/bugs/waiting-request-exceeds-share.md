# A waiting request above its share refuses the large requests of others

**Open. Found by** models, by reading. A developer (a model) reproduced it on one real node with two keys, in one run each.

| One tenant holds | The other's 429s at 512 MiB | At 1 GiB |
|---|---|---|
| A paused batch of 32 MiB | None | None |
| 100 searches with `top_k` 1,000 that wait for `min_version` | None | None |
| Paused batches of 10 and 32 MiB | Puts and `GET`s of 4 MB, batches from 12 MB, and listings of records | None |
| One search with 10 MB of principals and 8 MB of filter that waits for `min_version` | Those, puts and `GET`s of 1 MB, and searches with `top_k` 100 | None |

Default searches and puts of 200 KB always succeeded, and so did everything once the request had ended. A search waits for at most 60 s and an upload for 240 s, but either can be repeated.
By reading, a larger node is affected too if other requests have filled half of its memory first.

**Cause.** [One request at a time](paused-uploads-refuse-large-requests.md) may exceed its share, and keeps that memory while it waits.

| Rejected by reading | Why |
|---|---|
| Admit a second request above its share | One already [nearly exhausts that heap](large-requests-crash-smallest-node.md) |
| Release a search's memory between its executions | Its filter stays reachable, and is sent again every 50 ms |

Evicting the waiting request would work. We did not try it: neither an upload nor a search can be cancelled from the pool.

**Test.** `SlowTenantSimulationTest.waitingRequestAboveItsShare*` is expected to fail.
