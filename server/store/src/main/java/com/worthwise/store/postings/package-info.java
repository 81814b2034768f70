/**
 * The keyword postings of a text replica, as term runs in the segments of the module {@code extent}, and their search.
 * {@link PostingsDatabase} is the entry point.
 *
 * <p>The write buffer holds the terms of each chunk as a list. In a segment, an extent is a page of up to 256 chunks,
 * with their documents and hashes ({@link PageExtent}). The pages of a workspace share one term run, which has at most
 * one chunk for every 32 bytes of {@code keyword.write_buffer_size}, and at most 4 million. Postings share the section
 * cache of the node's vectors.
 *
 * <h2>Search</h2>
 *
 * <p>What a search reads depends on the workspace's size in the shard:
 *
 * <ul>
 *   <li>Up to about 2,000 chunks, it reads the pages and the run, with one read for each segment. The statistics are
 *       exact.
 *   <li>Up to 32,768 chunks, ended ones included, it reads all pages and the root of each run, and then a block for
 *       each term. The statistics are exact, because it finds the ended chunks from the newer headers
 *       ({@link EndedChunkCache}).
 *   <li>Above that, it reads the roots, a few blocks for each term, and then the pages of its best chunks. The
 *       statistics include ended chunks until a merge.
 * </ul>
 *
 * <p>Only a document's newest header decides its liveness and the filter, so a search reads no row. A filter
 * that passes under a sixteenth of a large workspace is first evaluated in the {@link AccessIndexes} of its runs, which
 * are on the heap only. Without them, or if rejections persist, a search checks all pages in one pass. If that takes
 * two thirds of its time, the response is incomplete.
 *
 * <h2>Maintenance</h2>
 *
 * <p>The journal and the segments are as durable as the rows, and a copy as files includes them. A damaged or missing
 * file makes the replica reopen and delete its postings. A scrub checks every checksum. A verification compares each
 * document's header, and a digest of each chunk's terms, with the log. An erasure merges all segments into one.
 *
 * <p>Once cluster version 5 is active, a pass in key order replaces the postings of each document whose terms the extended
 * analysis changes. A second {@link PostingsCoverage} tells edits and verifications which analysis a document has.
 * An empty database starts with the extended analysis as soon as its node requires that version.
 */
package com.worthwise.store.postings;
