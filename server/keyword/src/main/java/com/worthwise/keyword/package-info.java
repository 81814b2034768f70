/**
 * Ranks chunks by BM25 over their text and their document's title. It knows nothing of files, replicas or the log.
 *
 * <p>{@link com.worthwise.keyword.analysis.KeywordDocument} analyzes a chunk to {@link com.worthwise.keyword.analysis.ChunkTerms}. The writer inverts those
 * into a {@link com.worthwise.keyword.TermRun}, the merger combines runs, and {@link com.worthwise.keyword.TermSearch} ranks the chunks
 * of several. All of them know a term only by its 32-bit hash, so a hit must be confirmed with
 * {@link com.worthwise.keyword.analysis.QueryTerms#matchesText}. Stored runs depend on the analysis and on the hash function.
 */
@NullMarked
package com.worthwise.keyword;

import org.jspecify.annotations.NullMarked;
