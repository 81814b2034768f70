/**
 * Replaces the rows and texts that a replica cannot read by those of the other members or of the text stores.
 *
 * <ul>
 *   <li>For a damaged text in a blob file, the read or scrub that finds it asks all members and overwrites the value
 *       ({@link TextRepair}), while the replica keeps serving. Without an intact copy the text version is marked as
 *       lost. A read then answers {@code document_damaged}, a store that needs the text gets a tombstone of the same
 *       version, and the next put is not a delta. Each scrub asks again.
 *   <li>For a damaged table block, a state copy replaces the replica. A damaged source omits the rows that it cannot
 *       read, and the receiver asks all members for each ({@link CopyRepair}). Without an intact copy, each document of
 *       the block becomes a tombstone without readers, for which a read answers {@code document_damaged}. The
 *       workspace's counts can still include it.
 *   <li>For a damaged part of the change index, another source serves that part, or the source derives it from its
 *       rows.
 *   <li>A workspace row without an intact copy is derived from the change index and the documents. An empty workspace
 *       then counts as deleted.
 * </ul>
 *
 * <p>{@link LostDocumentFinder} keeps such documents among the cluster's problems until they are replaced or deleted.
 *
 * <h2>Copies in the text stores</h2>
 *
 * <p>If no member can read a document, {@link TextStoreCopies} asks the replicas of its text shard, which supply all of
 * it but its source versions. A value counts as lost only when all members and those replicas have answered. Until then
 * whatever needs it waits, and a put or delete of the document ends the wait. If a row is missing, the whole partition
 * can wait. Its error names the silent text nodes, which may return with empty disks, or be declared with
 * {@code recover --lost-node}.
 *
 * <ul>
 *   <li>A member whose read ends with an I/O error has not answered, because its copy can be intact.
 *   <li>A store supplies a row only after all members have answered. That row is logged and marked
 *       {@code sources_lost}. Like a lost row, it refuses every write with a source version until an overwriting
 *       restore sets its readers and source versions. Its record in an export has no source version.
 *   <li>If one text replica has applied the row's version and lacks the document, the row was a tombstone, and the
 *       other replicas need not answer.
 *   <li>For a row, the targets of the splits and moves in the members' logs are asked too. A store's row that was only
 *       patched since is accepted, with its newer fields.
 * </ul>
 *
 * <p>A later entry that changes such a row replaces it whole, with its readers and source versions.
 */
package com.worthwise.log.repair;
