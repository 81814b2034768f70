/**
 * The layout of vectors in the segments of the module {@code extent}, and their search. {@link ExtentDatabase} is the
 * entry point. A checksum mismatch rebuilds the replica.
 *
 * <p>An {@link Extent} has up to 2 MiB of vectors. At 768 dimensions, a chunk takes about 10 bytes in the document
 * section, 96 in the sign plane and 100 in the second plane. Its record, with the chunk hash and the packed code, takes
 * about 565 bytes, or 375 without the two planes.
 *
 * <p>An extent with fewer than 1,024 vectors has no planes and is read whole, unless it has 32 and its workspace has
 * 2,048. In a workspace of up to 12,000 vectors, the records of an extent with planes omit them. In a larger workspace
 * the records are complete, so that an index needs no plane.
 *
 * <h2>Search</h2>
 *
 * <p>{@link ExtentScan} works on about 4 MiB of sections at a time, and reads no row of RocksDB, whatever its filter.
 * The reads of each step are one batch past the page cache:
 *
 * <ol>
 *   <li>It reads the documents and sign planes that are not cached, with the second plane if that is small or the
 *       records lack it. It estimates every score from the signs, and the best ones again with the second plane if
 *       that is in memory. It evaluates liveness and the filter for the best of those.
 *   <li>It reads the other second planes, if they cost less than the record reads that they spare.
 *   <li>It scores the records that can still be among the best, and reads those that are not in memory. Neighbors
 *       within 8 KiB share a read.
 * </ol>
 *
 * <p>A filter that passes none of 48 sampled documents is applied to all documents first ({@link SelectiveFilter}). An
 * {@code exact} search scores every record that passes the filter. The searches of a workspace with many buffered
 * documents share a sorted summary of them, and list only the later changes.
 *
 * <h2>Handles</h2>
 *
 * <p>An index names a vector by a handle: the hash of its document ID, and 4 bytes of its chunk hash. A handle stays
 * valid through merges, restarts and splits. Reading one takes one record, and the cached document sections of the
 * segments whose Bloom filter has the document. Several chunks can share a handle, so a read returns all of them, and
 * the search drops the duplicates and those that fail its filter. The index itself tells chunks and documents apart by
 * 128-bit hashes.
 *
 * <p>{@code TrafficBenchmark}, in this module's tests, prints the recall, and the reads and writes of four replicas for
 * an edit. Its arguments are an empty directory, the chunk count, the cache bytes for a chunk, and a number of rounds.
 * A node reports the same in the metrics that start with {@code worthwise_vector_extents_}.
 */
package com.worthwise.vector.extent;
