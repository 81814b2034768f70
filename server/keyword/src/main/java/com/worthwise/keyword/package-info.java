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
 * <p>A search returns the best chunks, or reports that its time ended first. {@link BestChunkFinder} takes these steps:
 *
 * <ol>
 *   <li>If its terms have over 100,000 postings, it samples the filter on the first documents. If the filter passes
 *       few chunks, it is evaluated for all documents.
 *   <li>It collects the highest scores, in windows of 8,192 chunks, from the largest source first. Unless the search is {@code exact},
 *       {@link WindowScanner} omits the postings that an upper bound shows to be irrelevant.
 *   <li>It checks those chunks against the filter in descending score, and repeats step 2 below them if too few pass.
 * </ol>
 *
 * <p>Searches reuse {@link SearchBuffers}, and the runs of one segment reuse {@link RunBuffers}.
 *
 * <p>The words of {@code phrases} are intersected first, and
 * the gateway checks the text in the order of the scores. {@code TermRunBenchmark}, in the tests of the module
 * {@code testkit}, measures runs in memory.
 */
@NullMarked
package com.worthwise.keyword;

import org.jspecify.annotations.NullMarked;
