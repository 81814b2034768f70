/**
 * Ranks chunks by BM25 over their text and their document's title. It knows nothing of files, replicas or the log.
 *
 * <p>{@link com.worthwise.keyword.analysis.KeywordDocument} analyzes a chunk to {@link com.worthwise.keyword.analysis.ChunkTerms}. The writer inverts those
 * into a {@link com.worthwise.keyword.TermRun}, the merger combines runs, and {@link com.worthwise.keyword.TermSearch} ranks the chunks
 * of several. All of them know a term only by its 32-bit hash, so a hit must be confirmed with
 * {@link com.worthwise.keyword.analysis.QueryTerms#matchesText}. Stored runs depend on the analysis and on the hash function.
 *
 * <h2>Term runs</h2>
 *
 * <p>A term run has the postings of one workspace in the order of their hashes. Its root locates one block for a term,
 * or the blocks of a frequent term. A run of up to 32,768 chunks has its postings in the prefix codes of
 * {@link PostingCode}, in blocks of 4 KiB ({@link TermPage}). In a larger run, the postings of a frequent term can be
 * looked up without a scan ({@link ListPage}).
 *
 * <p>Scores are Lucene's BM25, with frequencies of at most 223 in a text and 32 in a title, as a share of the highest
 * possible score.
 *
 * <h2>Search</h2>
 *
 * <p>A search scans all postings of its terms if they have up to 100,000, if it is {@code exact}, or if every term is
 * in over 1/16 of the chunks. Any other search takes these steps, in {@link BestChunkFinder}:
 *
 * <ol>
 *   <li>It samples the filter on the first documents. If the filter passes fewer than about 32,768 chunks, or 128 for
 *       each result if all terms lead, it is evaluated for all documents.
 *   <li>It sums the scores of the terms that are in at most 1/32 of the chunks, the rarest first and up to 4 million
 *       postings, in windows of 8,192 chunks.
 *   <li>It looks up the other terms for the best 256 chunks, or for that many divided by the filter's share. It doubles
 *       that number until the lower half adds at most 7% of the results.
 *   <li>It starts again with more terms in step 2, if a chunk without any of those terms could be a result.
 * </ol>
 *
 * <p>The scores are exact, but a better chunk can be missed. The words of {@code phrases} are intersected first, and
 * the gateway checks the text in the order of the scores. {@code TermRunBenchmark}, in the tests of the module
 * {@code testkit}, measures runs in memory.
 */
@NullMarked
package com.worthwise.keyword;

import org.jspecify.annotations.NullMarked;
