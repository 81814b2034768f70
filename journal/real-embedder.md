# Judging search with a real model

**Problem.** The fake embedder's vectors are sums of random signs. They say nothing about whether the quantizer and the sign codes
work on the correlated vectors of a real model, or whether a question finds its page.

**Wrong guess.** The first test required 24 of 30 paraphrased questions to find their page in 10 hits, a bound chosen before any run.
The result was 23. Float32 brute force with the same model also finds 23, so the bound measured the model and the labels, not the
cluster. The questions were left unchanged, and the bound was replaced: the cluster must be within one question of brute force, above
the fake embedder (13), and above half.

**Recall** at 10 and 50 on 10,146 chunks was 0.992 and 0.992 for the scan, 0.992 and 0.991 with cached sign codes, and 0.989 and 0.987
with the inverted file. So nearly all of the loss is quantization, not the shortlist. The inverted file read 78% of the codes at this
size; its recall on millions of real vectors has not been measured.

The tokenizer's library queries the cloud metadata address and sends telemetry by default. `MiniLmModel` turns both off before loading it.

## Upgrades, checks and a change of model

Three real nodes held 850 chunks of the Linux documentation. The models were all-MiniLM-L6-v2, which truncates at 128 tokens, and e5-small-v2 with its prefixes and a limit of 256. Both have 384 dimensions, and their server gave both the same name.
A preloaded library advanced the nodes' clocks by an hour for each hourly check. There was one run from each release, to `2d9effa4`, and nothing failed.

| Step | From 0.2.0, rolling | From `bf7e083`, with all nodes stopped |
|---|---|---|
| Upgrade | No mismatch | Started with the wrong model, which was detected. The right one then served |
| Eight hourly checks with each model | No mismatch | No mismatch |
| The other model, with each of the two | 503 and no stored vector. Behind a cache of the reference text, the hourly check found it | The same |
| `reembed`, through three splits, two kills, a restart, and a kill and a restart of all nodes | 1,164 complete searches had every chunk of their page, and `verify` was clean | 875 had, and `verify` was clean |

A repeat from 0.2.0 to `25cc0285` passed too. So did the hourly check of a cluster that ran for 62 minutes with its real clock.

## The current run

`RealEmbedderTest` runs the quantized all-MiniLM-L6-v2 (384 dimensions) behind a server that requires a key, with three nodes. The
text is six sections of the Linux 6.1 documentation: 831 pages, 8.0 MB and 10,146 chunks in one workspace. It takes about three
minutes on five cores of an x86-64 machine. The model is not part of the program.

```sh
sudo apt-get install linux-doc-6.1
bin/test -Preal-embedder -pl testing/real-embedder-tests -am -Dtest=RealEmbedderTest
cat testing/real-embedder-tests/target/surefire-reports/*-output.txt
```

**Questions.** The 30 paraphrased questions, each with the page that answers it, are model-labelled.

| Search | Page is in the first 10 hits |
|---|---|
| Worthwise with the model, which embeds long chunks in parts | 29 of 30, and first for 11 |
| Float32 brute force with the model, on truncated chunks | 23 of 30 |
| Brute force with the fake embedder | 13 of 30 |

**Recall** against float32 brute force, for those questions and 270 random excerpts of 12 words. Every score was within 0.01 of the
float32 cosine similarity.

| Tier | Used for | Recall at 10 | Recall at 50 |
|---|---|---|---|
| Scan | a workspace that is not cached | 0.992 | 0.992 |
| Cached codes | a cached workspace of up to 100,000 chunks | 0.992 | 0.991 |
| Inverted file | a larger one | 0.990 | 0.987 |

All three rows use the same 10,146 chunks, with the settings changed. At this size the inverted file reads 77% of the codes, so
its row does not predict the recall of a large workspace.

**Disk** after compaction, for a chunk of 786 bytes on average, without the write-ahead log:

| Role | Bytes in one replica | Replicas | Bytes |
|---|---|---|---|
| `log` | 355 | 3 | 1,066 |
| `text` | 346 | 2 | 693 |
| `metadata` | 29 | 2 | 58 |
| `vector` | 402 | 2 | 803 |
| Total | | | 2,620 |
