# Leads about the stores that needed no fix

**A document above the message limit.** A page that was built for the chunker had 36,495 chunks, and its rows at 3,072 dimensions had 115 MB. On real
processes of 1 GiB, the source of a split did refuse that message. Both targets then rebuilt the rest of their range from the log and pulled the vectors from the source.
The split took 7 s, nothing was embedded again, and `verify` found no difference. The source does hold such a message in its heap. Smaller nodes were not tried.

**Keyword postings on a nearly full disk.** By reading, their build waits below the disk's minimum of free space, as [the manual](../docs/internals/storage.md#disk-space) says.
It would otherwise take the space that the log needs. The replica's feed waits at the same threshold. This was not run.

**The score of a replaced title.** A hit whose text also matches keeps that score while the text store lags. The response reports the title's change as not yet
searchable, and with `min_version` the order is the new one (`KeywordIndexSimulationTest.replacedTitleScoresOnly*`).

**`compact` with 24 MiB free on every node.** On real processes it finished for 3,000 pages. For 20,000 larger vectors it waited, named the node and its free space, and
finished once there was space.
