# Merging segments in levels

## Problem

Edits spread a workspace over segments, and a search reads one extent of each. Merging eight segments of similar size leaves up to seven of each size.
An estimate gave 5.8 reads for an uncached search with levels of 1/8 and 1/64 of the base, against 9.3.

## Policies

The newest segments are merged with an older one once that is less than a ratio larger than their sum. `TrafficBenchmark DIRECTORY 400000 100 12`, means of
the last ten rounds, one run each.

| Policy | Reads for an edit | KB read | KB written | Bytes for a chunk | Search µs |
|---|---|---|---|---|---|
| Eight of similar size only | 2.54 | 44.5 | 3.9 | 677 | 126 |
| Ratio 1.2 (**chosen**) | 2.30 | 44.1 | 4.9 | 671 | 116 |
| Ratio 3, nine rounds | 2.34 | 41.5 | 5.9 | 674 | 118 |
| Ratio 4, from three segments | 2.30 | 45.3 | 5.8 | 673 | 122 |
| Ratio 8 | 2.23 | 44.2 | 8.2 | 675 | 112 |

The ratio 1.2 makes the segments a binary counter. It gains three quarters of what the ratio 8 gains, for a quarter of its further writes.

The estimate was too hopeful. A buffer is about 1/200 of its replica, so a collection follows after some 30 of them, and there were only about six segments. Most
reads are of records, which no merge spares. Levels lower the reads by 9%, and the bytes not at all: those follow the garbage. Without levels the reads rose from 2.13 in
the first round to 2.60 in the fourth, and with them from 2.06 to 2.49. Then collections keep both from rising further.

The vector segments of an import are exempt, by their small share of ended items. They mostly hold different workspaces, and levels would rewrite them more often.
Postings are not: an import of 945,000 chunks left ten segments, and each multiplies the term lookups of a search.
