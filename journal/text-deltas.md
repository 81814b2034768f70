# Edits as deltas

## Problem

At 25,000 edits/s, three nodes on one disk [stalled with cores idle](storage-blob-files.md#the-disk-was-the-next-limit). One changed
paragraph wrote its whole page eight times: three write-ahead logs, three log states and two text replicas. Compressing that page was
also the largest single cost of an edit. [A prototype](storage-page-text.md#logging-only-changed-chunks) had shown that a base page
with one cumulative delta logs 60% fewer bytes.

## Options

Only the chosen ones were built.

| Question | Option | Outcome |
|---|---|---|
| Who makes the delta | The gateway, from a cache of chunk lists | Another gateway usually had the previous edit |
| | Each replica, when it applies a whole page | The write-ahead log and the network would still carry pages, and five replicas would compress |
| | **A worker of the leader** | Plain text travels to the leader, 2.7 times the bytes on that one hop |
| What is compared | The old and new text | The smallest deltas, but a page read and a decompression for each edit, from the disk when memory is scarce |
| | **Chunk hashes** | The row has them already. A delta repeats a whole chunk for one changed word |
| How many deltas | A chain | The fewest bytes written, but a hit would read the whole chain |
| | **One, cumulative** | At most two values for a read. Concurrent deltas on one base apply in any order |
| A base that is replaced meanwhile | Encode on the partition's loop | Exact, but it adds compression to the one thread that bounds a workspace's write rate |
| | **Refuse when applying, and resend as a page** | A second round trip. So that a busy page does not take two for every edit, the leader makes pages while one of its own is unapplied |

The text store looks for a hash in the base first, and reads the delta only if it is missing there. Reading the delta first would have
been simpler, but would add a read for most pages instead of a few.

## Results

1 million chunks at 16,000 edits/s, 35 s after a warm-up of 50 s, alternating on an idle 32-core machine.

| | Bytes written to the disk for an edit | Server µs for an edit | Ack p99 in ms | Disk bytes for a chunk |
|---|---|---|---|---|
| Pages (`553b4d9`) | 27,488; 26,861; 27,083 | 614; 679; 612 | 71; 68; 70 | 6,147; 6,279; 6,326 |
| Deltas (`57e251f`) | 16,736; 16,750; 17,053 | 621; 623; 531 | 64; 63; 56 | 6,107; 5,962; 5,818 |

- The disk takes 38% fewer bytes. At size `medium`, 25,000 edits/s then wrote 430 MB/s, with no slow request and 55% of the machine idle.
- We had estimated 60 µs of CPU. The means differ by 43 µs, but the medians not at all, so these runs do not establish a gain. In
  profiles, compression fell from 46 µs to 20.
- One node applied 1.2 million writes of the reference workload without a refused delta.

Afterwards, a write prefetches its rows in the row cache, and the log no longer caches its references to pages (`4d05093`). The profile
had 15 µs in those cache updates. The gain was not measured by itself.
