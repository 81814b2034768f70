# A temporary read error at the start destroyed intact WAL entries

**Found by** the author of [an earlier fix](read-error-counts-as-loss.md) (a model), by reading. It was then reproduced on real processes.

**How it showed.** Three nodes were killed, and the reads of their WAL segments gave `EIO` during the next start, as a fault of shared storage would.
After a further start without the fault, the cluster did not serve. The entries were gone from every disk.

**Cause.** A node with peers treated an unreadable block as damage. It sealed the segment there, and deleted the later ones, on the assumption that a
peer had the entries. If the manifest was unreadable too, the loss could even pass for a torn write.

**Fix.** Before a cut, the affected segments get a hard link in `raft/wal-cut`, and the seal goes into a copy. Each start reads them again, until every
replica of the node has recovered. A node that can read neither file of its manifest exits and changes nothing.

Exiting on every read error was rejected, because one bad sector would then stop a node for good although its peers can repair it.

**Test.** `TemporaryReadErrorTest`, with a crash at each disk operation of the cut.

**Cost.** A cut copies up to one segment. The entries return only with a restart, which the waiting replica's message advises.
