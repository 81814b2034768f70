/**
 * The write-ahead log that all Raft groups of a node share, so that one fsync serves them all. Replay yields a prefix of
 * what was appended, less the reclaimed segments. After a crash the prefix holds every record that was reported
 * durable. After corruption it can be shorter, which the restart rule repairs like an old copy of the disk.
 *
 * <p>One thread writes the records of all groups past the page cache, syncs them, and then syncs the manifest.
 *
 * <pre>
 * raft/wal/N            a SegmentFile; reclaimed files are reused through raft/wal-spare
 * raft/wal-manifest     the WalManifest
 * raft/wal-salvage/LOG  the intact records after damage, until their replica has recovered
 * raft/wal-cut/N-K      the segments that were cut; each start reads them until every replica has recovered
 * </pre>
 *
 * <p>A reclaimed segment stays in {@code raft/wal-spare} as history while a late follower or the feed can need it: at most 2 GiB, and a
 * quarter of the free space beyond 2 GiB. No start reads it, an erasure deletes it, and a reader that finds it damaged uses the rows.
 *
 * <h2>Damage</h2>
 *
 * <p>Replay stops at the first invalid frame. That is a torn write only if the manifest ends there, no later segment
 * exists, and no later record was written after an fsync. A damaged header loses nothing, because the manifest gives
 * the salt. A block that gives a read error twice counts as damage. After damage:
 *
 * <ol>
 *   <li>The node durably stores each log's last position and its intact later records, and only then cuts the WAL.
 *   <li>Each log appends the salvaged entries whose predecessor it has, at the start and after each copy from a peer.
 *   <li>A replica that is still short reports the position that it lost. No starting replica of the group serves before
 *       its log reaches that position, unless every quorum has an intact voter that never had the entry. The replica's
 *       status and the node's log name the entry.
 *   <li>If no copy exists, {@code recover --partition ID --accept-data-loss} skips versions, and applies the salvaged
 *       commands after the gap again.
 * </ol>
 *
 * <p>Replica records without a manifest mean that each log can have reached any position. Such a replica is treated like an empty
 * disk, except that it founds no group, and that its group waits if a quorum can consist of such replicas alone.
 *
 * <p>A node whose replica records name at most one node exits instead, and leaves its WAL unchanged. So does a node
 * that can read neither file of the manifest.
 */
package com.worthwise.consensus.wal;
