# Checking the embedder's model and input limit

**Problem.** A mock server switched to another model of equal dimensions. All 40 first hits were wrong, and `verify` passed. Another mock truncated
at 512 tokens, and a chunk's last sentence could not be found. Neither gave an error.

## The model

Only the last option was built. The others were rejected by reasoning, not by measurement.

| Option | Result |
|---|---|
| Compare the response's `model` | Servers echo the request's name, keep a tag across weights, or rename the same weights. It now only triggers a check and narrows the tolerance |
| Embed a stored chunk periodically, and mark the vectors since the last good check | The marks must survive crashes and reach followers and backups. An empty shard and a gateway have no chunk. Behind a load balancer with both models, half of the checks pass |
| Hold vectors until the next periodic check | The wait looks like server latency to the concurrency limit, and the load balancer still passes |
| **A reference text in every request for chunks**, compared with a record in the controller | No wrong vector is stored, so nothing needs repair. It costs 31 bytes and one input for a request: 3% of the inputs of full batches, and half of those of single chunks |

Queries are as short as the reference text, so a gateway adds it only 250 ms after the last pass. Stored chunks remain the evidence where the record
cannot be: before the first record of an upgraded cluster, while a server refuses the reference text, and each hour, against a caching proxy.

The threshold of 0.97 is a judgement. Tests pass with noise that lowers the similarity to 0.98; no GPU server's noise was measured. A fine-tuned model
above the threshold passes. 

In an upgraded cluster, a node without vectors at first recorded the model before the others had compared theirs. A wrong model then stayed on record, and the right
one was refused. Such a node now asks the other vector nodes for stored chunks, and records a model without a comparison only after a replica of every shard has answered that it has none.
Letting the controller judge by the replicas' chunk counts was rejected: a shard with only provisional vectors has chunks but no evidence, and would stop embedding for good.

## Truncation

Two inputs with a common start and different endings get the same vector if the server stops reading before the endings. A third input repeats the
first and gives the noise. Bisection finds the limit, once in tokens and once in bytes, because servers cut by either.

- A limit in bytes alone must assume a token for each byte, and would divide nearly every chunk at 512 tokens. `TokenEstimator` avoids that.
- The first endings were an eighth of the input, in seven words. With noise of 0.05 they found limits that did not exist. A quarter, in three words, does not.
- `RelevanceTest` was affected too, unexpectedly: the tokenizer file of its MiniLM truncates at 128 tokens. With the check, its mean nDCG@10 in the mode `vector`
  went from 0.459 to 0.485: questions from 0.561 to 0.645 and identifiers from 0.570 to 0.662, but numbers from 0.234 to 0.150 and titles from 0.821 to 0.798.
- A synthetic text must not stop embedding, so chunks were stored unchecked after a failed probe. Two seconds of status 429 then hid a chunk's end for good.
  Such vectors are now provisional, until eight measurements in a row have failed.
- Behind a load balancer with a wrong model in 25% of the responses and status 429 in 20%, separate checks let 9 of 150 wrong vectors through. The probation now allows only combined requests.
