# The log gave up a damaged document while a copy existed

**Found by** a review of the limits in [log-repair.md](../log-repair.md) (a model).

## How it showed

1. A text was damaged on two log replicas, and the third was down for 5 minutes. The text then counted as lost: `GET` answered
   `document_damaged`, and a store that needed it got a tombstone, which the member's return did not undo.
2. A text or a table block was damaged on all three. Its documents were lost, readers included, although both text stores had them.

## Cause

`LossPolicy` took silence for evidence, and the repair asked only the log's own members.

## Fix

The timeout is gone. If no member can read a document, `TextStoreCopies` asks the replicas of its text shard, in any state, since one that
is catching up may be waiting for this very repair. They hold the base text, the delta, the title, the attributes and the readers. The
members name those replicas, because a log replica that is being rebuilt has no shard table yet. A document is lost only when all have answered. A lost
row still has no readers, never `*`.

The first version also waited for a text node with an emptied disk, which creates its replica only once the log has a leader. `LogCorruptionTest`
showed that deadlock. A node without the replica now answers that it has no copy.

## Tests

`DamagedTextSimulationTest`, and `LogCorruptionTest.tableBlockThatNoReplicaCanReadIsRestoredFromTheTextStores`. The test of a block without any
copy now removes the stores first, as that of a text already did.

## Cost

- While a log or text node that may have the only copy is down, the document gets 503, and a state copy or a store that needs it waits.
  The message names the document. Putting or deleting it ends the wait.
- A row from a text store has no source versions, so an older versioned write can then replace it. A lost row had none either.
- One new call between nodes.
