# Vectors of another model passed between two checks

**Found by** a model that read the manual's caveats, and then shown on a real node.

| Trigger | Before | Cause | Fix |
|---|---|---|---|
| A server changes its model under the same name | 15 of the 50 searches that followed five changes had a wrong score, with status 200 | A gateway added the reference text only 250 ms after its last check | `embedder.query_check_interval` is 0 by default |
| One request fails, and a load balancer then sends the chunk to another model | The wrong vector stayed. The chunk scored 0.13 for its own text | After any failure the check was a separate request, which reached the right model | A node sends the reference text alone, and then a combined request. Vectors with a separate check count only if the server refuses the reference text, or a second combined request |

With the fixes, none of the 50 searches was wrong, and the chunk got the right vector.

**Test.** `ModelCheckingEmbedderTest.refusesTheFirstQueryVector*` and `failureBeforeTheFirstResponse*`.

**Cost.** Each request for queries has one more input of 31 bytes, which doubles the inputs of single queries. After a failure, one call takes another round trip, and during an outage every second call sends two requests.

The CPU cost is below the noise of this measurement. Three local nodes on four cores, with 2,000 chunks and the fake embedder, served 450 distinct `vector` queries a second for 40 s, after a warm-up of 75 s.
The settings alternated, each run had a new cluster, and other work kept the machine's load average between 34 and 186. Every search got 200. A real model pays for the input's tokens, which was not measured.

| CPU for a search, in ms | `0s` | `250ms` |
|---|---|---|
| Nodes | 2.16, 2.03, 2.34 | 2.19, 2.14, 2.51 |
| Fake embedder | 0.24, 0.24, 0.31 | 0.25, 0.27, 0.27 |

**Wrong guess.** The first version repeated the reference text after its `Retry-After`, as other checks do. On a real node, the queries that waited for that timed out.

**One input for each request.** Such a server cannot be checked in the same request. Behind a load balancer with two models, each check that reached the right one released a vector, for as long as both ran. A round robin
could send every text to one model and every check to the other. A vector node now needs 32 passed checks in a row after its start and after each mismatch, and every eighth call has a second check.
`serverWithOneInputPerRequestStops*` has no wrong vector if the models are mixed from the start, and bounds those before the first mismatch otherwise. Without the rule, 14 of its 200 calls got a wrong vector from a random choice of two servers, and all from a round robin. It was not run on real processes. The cost is 32 small requests at each start, and a sixteenth more later.

**Open.** No node can detect the first wrong response of such a server: its responses equal those of one model that embeds this text differently. A server that takes one input for each request, or refuses the reference text, cannot be checked in the same request (`serverWithOneInputPerRequest*`, expected to fail). Nor is the call after a failure, until the node has had one combined response.
A model with a similarity of 0.97 passes, because that cannot be told from a server's numeric noise.
