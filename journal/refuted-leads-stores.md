# Leads about the stores that needed no fix

**A document above the message limit.** A page that was built for the chunker had 36,495 chunks, and its rows at 3,072 dimensions had 115 MB. On real
processes of 1 GiB, the source of a split did refuse that message. Both targets then rebuilt the rest of their range from the log and pulled the vectors from the source.
The split took 7 s, nothing was embedded again, and `verify` found no difference. The source does hold such a message in its heap. Smaller nodes were not tried.

**Keyword postings on a nearly full disk.** By reading, their build waits below the disk's minimum of free space, as [the package comment](../server/runtime/src/main/java/com/worthwise/runtime/disk/package-info.java) says.
It would otherwise take the space that the log needs. The replica's feed waits at the same threshold. This was not run.

**The score of a replaced title.** A hit whose text also matches keeps that score while the text store lags. The response reports the title's change as not yet
searchable, and with `min_version` the order is the new one (`KeywordIndexSimulationTest.replacedTitleScoresOnly*`).

**`compact` with 24 MiB free on every node.** On real processes it finished for 3,000 pages. For 20,000 larger vectors it waited, named the node and its free space, and
finished once there was space.

**Approximate searches missed a chunk for 45 s after two edits.** This was seen once in a busy workspace of 80,000 pages, while `searchable_version` had passed the first edit.
It was not reproduced. Two real nodes held 700,000 chunks at 600 edits/s on saturated cores, and erasures made one of them train 24 codebooks. Twelve clients wrote a page three times
within 0.6 s, and searched for the changed chunk's own text with `min_version`. They changed 4%, half or all of its words, and then changed it again, undid the change or added
another paragraph. All 5,440 searches found the chunk among their ten hits.

Two things give the reported symptom without a lost entry, and the report does not tell which occurred. `searchable_version` passes an edit once a later one has replaced its chunk, so neither text
is found while the second waits for the embedder. And `GET W` did not count the changes in an index's queue, which it now does.
