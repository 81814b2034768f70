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

**Not tried.** A faster compression level, against its cost in disk. Unescaping `text` straight from the body's bytes instead of through a
`String`. Fewer network threads. One timer task for each search instead of one for each shard read.
