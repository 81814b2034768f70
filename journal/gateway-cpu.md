# Where the gateway's CPU goes

**Problem.** The budget is about 60 µs for an edit and 150 µs for a search.

**Choices.** Requests run on the thread that delivers their input, with no event loop in between. JSON is read and written as a stream, and
stored text is written as UTF-8 without decoding. Writes share a request every 5 ms and queries an embedder call every 2 ms. The first
round of a search reads metadata and text for exactly `top_k` candidates. These were not measured one by one.

**First profile.** One run on a busy machine (load average 70 on 32 cores): one gateway, 3,000 edits/s and 720 searches/s with 20.7 hits each.
It used 1.8 cores, where the budget allows 0.3. About 30% of that was system time. Shares of 1,203 Java samples:

| Part | Share |
|---|---|
| Compressing the page (Zstandard level 1) | 31% |
| Parsing and validating request bodies | 13% |
| Writing search responses | 7% |
| Chunking, hashing and building the operation | 4% |
| Hashing the API key | 2% |

Under overload the same gateway took 19,026 edits/s and 1,797 searches/s on 3.3 cores, so much of the cost at a low rate is probably
waking threads.

## Second pass

Thread CPU time in a loop, best of eight, three alternating runs on a busy machine:

| Change | Before | After |
|---|---|---|
| Unescape a 6.6 KB `text` as UTF-8, eight bytes at a time, with no `String` | 6.0 to 6.7 µs | 3.3 to 3.8 µs |
| Escape the text of 20 hits the same way | 15.6 to 16.5 µs | 9.1 to 9.6 µs |
| Skip SHA-256 for a recent key | 0.16 to 0.18 µs | 0.12 µs |
| Compare keys with a loop over `byteAt` (829d02e, reverted) | 13 to 17 ns | 21 to 22 ns |

The string reader handles only valid strings. For any other it consumes nothing, and Jackson reports the error.
`JsonStringsTest` compares the two on 20,000 random bodies.

A whole-cluster profile at a low rate had charged 7.6 µs an edit to hashing the key and about 25 µs to reading strings. The loops suggest
that these were mostly cache misses and preemption. Its 8 µs in `StringList.newBuilder` was under `OperationFields.readField`, to which the
next profile charged the time instead, so it was probably inlined string decoding. The `itable stub` samples had no dominant caller.

The hedge checks of all searches now share one timer task, in place of four for each search, and write responses are concatenated
without a JSON generator. Those two were not measured by themselves.

On a quiet VM at 2,000 edits/s, stacks that contain the gateway then took 198 µs an edit, its 0.24 searches and the RPCs that it starts
included. Compression was 73 µs of that, and no other method more than 9 µs. The budget is still missed.

## Slow requests

One 8-core VM with the load generator, three nodes with every role, 60,000 chunks for each shape, 240 searches/s, one run of 15 s each.
None had an error or a violation.

| Shape | Edits/s | Search p50, p99 (ms) | Ack p50, p99 (ms) | Server cores |
|---|---|---|---|---|
| Reference | 1,000 | 16, 29 | 13, 27 | 3.6, still compiling |
| Pages of 300 KB | 120 | 14, 27 | 9, 25 | 2.8 |
| `top_k` 200 | 1,000 | 20, 44 | 14, 32 | 3.6 |
| 3,000 principals, 100 readers | 1,000 | 21, 52 | 14, 38 | 3.6 |
| 1,536 dimensions | 1,000 | 18, 39 | 14, 34 | 4.2, still compiling |

Large pages did not delay searches, so nothing was changed for them. The 19 first searches of a workspace took at most 36 ms, but
their data was in the page cache.

One workspace of 140,000 chunks took 6,000 edits/s with an ack p99 of 100 ms. At 12,000 offered it took 6,933 and refused the rest, with
7.5 of the 8 cores busy. In the profile at 6,000, the loop of a vector replica used about 60 µs an edit and that of a log replica 34 µs.
By extrapolation, 20,000 edits/s fits one partition but needs the vector shard to be split. That rate was not run.
