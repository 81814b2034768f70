# The work that a search asks for, and the gateway's own

**Problem.** In the production profile, store reads for searches were half of an edit's cost, and the gateway's code [another 730 µs](where-the-time-goes.md#the-gaps).
We expected that many reads served candidates which were then dropped. **They did not.** The gateway's own cost fell by about a third, and the aim of two thirds was missed.

**Method.** Three nodes of 1,214 MiB on ten cores of a shared machine, 1.5 million aged chunks, 2,000 edits/s in the production profile, and async-profiler. **Each figure is one run.**
The CPU of unchanged code differed by 15% between runs.

## Counts

| In 28,000 searches at `96bf524d` | Count |
|---|---|
| Store reads of a search | 4: vectors, keywords, metadata and texts, beside one version check |
| Refills | 0 |
| Texts read | `top_k`. 480 of about 570,000 candidates were dropped |
| Hedged | 1.7% |
| Messages encoded between roles of one node | 0 |
| Keyword candidates for `top_k` 10 and 50 | 49 and 94, of which the fusion used 40 and 80. Now 41 and 81 |

## Changes

µs and KB for an edit, after 100 s of warm-up. The second build also has the first changes to threads and to the analysis, which these rows do not contain.

| Change | µs before | After | KB before | After |
|---|---|---|---|---|
| The fusion has one entry for each chunk instead of five sets. It copies only the candidates that the join takes, and keeps estimates in a primitive map | 52.5 | 20.1 | 14.9 | 4.2 |
| A local read skips the ordering of replicas, and the choice of a host uses no streams | 21.8 | 9.4 | 0.8 | 0.5 |
| The join has stages for lagging replicas only if one lags | 20.0 | 10.1 | 2.8 | 1.4 |
| The fixed fields of a hit bypass the JSON generator | 22.5 | 13.4 | 8.8 | 8.1 |
| An embedder request is escaped eight bytes at a time, into one array | 8.0 | 2.2 | 3.9 | 1.6 |
| **All stacks through the gateway or the embedder's client** | **605** | **411** | **77** | **55** |

Two changes are not in that table:

- **A forwarded response is plain within a zone.** Compressing and decompressing one took about 250 µs. With nine nodes in three zones, four of nine searches are forwarded within their zone,
  so an edit should save about 25 µs and send 1.3 KB more inside zones. That is extrapolated, because three nodes have no such searches.
- **A keyword candidate with an estimate among the best vectors is not analyzed again.** Analyzing the texts of hits had taken 10 µs.

## Not built

| Option | Evidence |
|---|---|
| Score fewer vectors exactly | In 3,239 searches, a median of 1 of the 15 exact vectors for `top_k` 10 could be a hit by itself, and 20 of 60 for `top_k` 50. But 9 of 10 and 41 of 50 hits take part of their score from one. Recall was 0.966 to 0.989, and estimates in their place would lower it |
| Keep a workspace on one replica instead of the gateway's zone | One overloaded run read metadata 0.48 times for an edit against 0.47, and texts 2.6 against 2.2, and doubled the bytes between zones. It shows no gain, but proves little |
| Join from the text store alone | Its document row replaces the metadata row, so the number of gets stays |
| Encode deltas at the gateway at every load | It would save about 25 µs of an edit, by the profile. Rounds of 10 ms have two such edits, which do not pay for the extra call |

**What remains** is flat. Zstandard takes 55 µs, and no other method of the gateway over 10. An import of a million chunks took 319 µs for each, of which the gateway and the embedder's client had about 16, and the compilers 105.
