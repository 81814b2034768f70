/**
 * Data of chunks in immutable segment files that are clustered by workspace: the vectors of a vector replica, and the postings of a text replica.
 *
 * <p>An item is a byte array that starts with a chunk hash, and belongs to a document. Layers of items are ordered by age: a buffer on the
 * heap, then segments. {@link com.worthwise.extent.LayeredDatabase} is the entry point, and an {@link
 * com.worthwise.extent.ExtentFormat} decides how an extent stores its items.
 *
 * <p>A segment is a sequence of extents in key order, each with documents of one workspace. Segments are outside
 * RocksDB, in a replica's directory {@code data/segments}. Their {@link ExtentDirectory} reduces the section cache by
 * about 25 bytes, plus the workspace ID, for each extent.
 *
 * <h2>Writes</h2>
 *
 * <ol>
 *   <li>A change is appended to the {@link EntryBuffer}, within {@code vector.write_buffer_size} or
 *       {@code keyword.write_buffer_size} for the node. A changed document has a header with its chunk hashes. An item
 *       in an older segment is live only if the newest header lists it, so a write reads nothing.
 *   <li>Each write batch stores the buffer's length and checksum in a row, atomically with the applied version. Before
 *       a flush of the rows becomes durable, {@link Journal} appends the buffer to a file in {@code journal} and calls
 *       fsync.
 *   <li>A full or idle buffer is written as a segment, and synced. One batch then names it in the row {@code manifest}
 *       and deletes the journal's row. A buffer with higher keys than the previous one extends its segment, so a copy
 *       is written once.
 * </ol>
 *
 * <h2>Merges</h2>
 *
 * <p>{@link MergePolicy} merges eight segments of similar size into one. It also merges the newest segments once they
 * are nearly as large as the next older one, unless that is the oldest, or they hold the vectors of an import.
 *
 * <p>All segments of a replica become one at 30% dead items, and for an erasure. So do those of the replica with the
 * most garbage once a node has 12%. A node collects one replica at a time.
 *
 * <p>A merge waits for free space for its output, which is at most the size of the replica. A merged file is deleted
 * once a manifest without it is durable and no reader has it. The inputs of small merges wait for the next regular
 * flush of the rows, up to a quarter of the segments' size. A start deletes the files that the manifest does not name.
 */
@NullMarked
package com.worthwise.extent;

import org.jspecify.annotations.NullMarked;
