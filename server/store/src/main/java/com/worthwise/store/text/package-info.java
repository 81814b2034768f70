/**
 * The text store: the compressed text of each document, read by document and chunk hash, and the keyword search over
 * it. {@link TextStoreFactory} is the entry point, and {@link TextStore} describes the rows. A base text of 64 KiB or
 * more is stored in blocks of 16 KiB. Reading an uncached chunk reads the whole chunk list of its document, and the
 * whole text if that is smaller.
 *
 * <p>The store caches the chunks that it returns, by document key and hash. A cached chunk can outlive its document,
 * which is safe because the metadata row decides whether a hit is current.
 *
 * <h2>Indexing</h2>
 *
 * <p>Every workspace has postings. {@link DocumentIndexer} adds a document's header and the terms of its new chunks to
 * the batch that writes its rows, so postings are as fresh as the rows. The analysis runs on the replica's loop, which
 * bounds the rate of an import into one shard.
 *
 * <ul>
 *   <li>A change of the text analyzes the chunks whose hash is new. A replica that catches up lacks the previous chunk
 *       list, and analyzes all chunks that the change carries.
 *   <li>A change of the readers or attributes analyzes nothing, because they are in the header.
 *   <li>A change of the title stores the difference of the two titles' terms once. It analyzes all chunks instead if
 *       the workspace has over 32,768 chunks in the shard or about 1,000 unmerged differences, if a title has over 256
 *       bytes or 32 terms, or if the replica is catching up.
 *   <li>The target of a split, or of a copy as rows, indexes each document in the batch that stores its rows.
 * </ul>
 *
 * <h2>Backfill</h2>
 *
 * <p>After an upgrade of the analysis, or damage to the postings, the replica keeps its rows, and
 * {@link PostingsBackfill} indexes them. It uses a quarter of the node's cores, and pauses while the disk is nearly
 * full. Each step of 2,048 chunks stores its position in the local table {@code keyword}. Rows of release 0.1.0 first
 * need a {@link MetadataBackfill}.
 *
 * <p>A search of a workspace that the backfill has not passed gets {@code UNAVAILABLE}, which the gateway retries at
 * every replica. After half of the read's time the gateway sets {@code accepts_incomplete}, and the replica searches
 * the postings that it has, with freshness 0.
 */
@NullMarked
package com.worthwise.store.text;

import org.jspecify.annotations.NullMarked;
