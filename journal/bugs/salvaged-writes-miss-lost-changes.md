# A recovery past a lost WAL entry exposed old text and applied refused writes

**Found by** independent testers of the log (models), by reading, except the first two rows, which I found while reproducing the others.

**Cause.** `recover --accept-data-loss` applies the intact later commands to rows that lack the lost entry. [The first fix](salvaged-put-loses-readers.md)
used their hints only for the conditions on a document and for the readers that a put, patch or delete keeps.

| Lost entry, and intact later write | How it showed | Now |
|---|---|---|
| A put removes a secret; a patch adds the reader `*` | The old, secret text became public | A write adds no reader to content that differs from its hint |
| A restriction; an import without `readers` | The new text had the old readers | It gets those of its hint, like a put |
| A workspace's deletion; a put that got 410 | The put applied, and the deleted pages were back | The hint shows the deletion, which is applied again under its old version, and so is a reopening after it |
| Any; one batch replaces a page's readers and edits it | The page had no readers | Only a document's first change is compared with the hint |

**Test.** `SalvagedWritesTest`. All four showed on a real node before the fix, and none after it.

**Cost.** After such a recovery, a patch that has no hint or an outdated one keeps only the readers that the page already had.

**Part of the accepted loss.** A deletion that no later write saw stays lost. An edit that was stored as a delta of a text from after the gap was dropped until [a later fix](salvaged-edit-is-dropped.md).
The manual says to send that period's changes again.
