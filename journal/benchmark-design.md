# A load generator that checks every response

**Problem.** The generator has to send 25,000 edits/s and 6,000 searches/s beside the cluster, check each hit against
the page at the hit's version, and do so for 250 million chunks (200 GB of text). Timings below are from a busy
machine (load average 55 to 120 on 32 cores), so only their ratios mean much.

## Page state

| Option | Outcome |
|---|---|
| Keep the text | 200 GB. Not built |
| A seed and a word count for each paragraph | The first version. A hit's `start_byte` cannot be located without generating the page up to it, and a hit's page averages 18 KB |
| A seed and an exact byte length for each paragraph | Chosen. The check generates only the hit's paragraphs, at 1.8 to 1.9 µs for 800 bytes. An unedited page takes no memory |

The length changes by a few bytes with each revision. With a constant length, later chunks would keep their offsets,
which real edits do not allow a system to rely on.

## One write in flight for each page

Concurrent writes to a page would make the content of a `PATCH`'s version depend on acks that have not arrived.
Queueing behind the write in flight is unstable for a hot page. So an edit that draws a busy page draws again, and the
report gives the share. It is not negligible on a small corpus: 5% at 1,000 edits/s on 100,000 chunks, 12% at 25,000
edits/s on 500,000, and 31% in an overloaded run. That flattens the skew over pages, but hardly over workspaces.

A write with an unknown outcome can apply at any later time. Retiring such pages would remove the hottest ones after
every fault, so they stay in use with a weaker check. A run with a killed node had 3,630 unknown outcomes and no
violation.

## Deletions

With Zipf pages and 7% deletes, the hot pages would soon all be deleted. A creation therefore takes over the rank of a
deleted page, under a new ID. This also bounds the growth of hot pages, which live for about 14 edits.

## Workers own workspaces

Dividing the large workspace's pages among workers would leave each unable to check the others' hits or to compute
recall. Its 8% of the traffic fits one worker. Only the bulk load is divided by page, because loaded content needs no state.

## Recall after the run

During the run, an acked chunk that is not searchable yet would count as a miss, which mixes the freshness rule into
the recall rule. The cost: an index that loses recall only under load is not detected, unless it reports `partial`.

## Cost

| Measurement | Result |
|---|---|
| 25,000 edits/s against a stub server | 2.8 cores. Text generation and JSON escaping are over half of the Java samples |
| 800 searches/s against a cluster, 21 hits each | 0.48 cores, which extrapolates to 3.6 at 6,000/s |
| Fake embedding, 800 bytes, 768 dimensions | 11 to 15 µs, with one-byte counters in 64-bit words. The Vector API was not tried |
| Decoding and validating one base64 vector | 3.1 to 3.4 µs with the JDK's decoder on the raw bytes; 12.5 to 12.8 µs with Jackson's |

G1 paused the generator for 50 to 100 ms every 3.5 s at 25,000 edits/s, and a pause counts as latency. I guessed that
ZGC would fix it. Its pauses were under 0.1 ms, but the generator fell behind: side by side at 12,500 edits/s each,
the p99 send delay was 3,799 ms with ZGC and 91 ms with G1. Both runs lacked CPU, so the comparison needs repeating on
an idle machine (`WORTHWISE_JAVA_OPTIONS=-XX:+UseZGC`, against a running cluster). G1 stays until then.
