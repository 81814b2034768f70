/**
 * Vector quantization and in-memory search, without I/O, threads or a clock.
 *
 * <p>{@link com.worthwise.index.VectorCodec} rotates a vector and stores it as bit planes, which a {@link
 * com.worthwise.index.QueryVector} scores with population counts. {@link com.worthwise.index.CodeIndex} keeps only the
 * first plane, the sign code, and selects the entries whose full codes are worth reading.
 *
 * <h2>Codes</h2>
 *
 * <p>A vector is padded to a multiple of 64 dimensions and rotated ({@link Rotation}). Each coordinate is quantized
 * uniformly, to 8 bits for up to 128 dimensions, to 7 bits for up to 512, and to 6 bits above that. A full code has 340
 * bytes at 384 dimensions, 580 at 768 and 1,156 at 1,536. At 768 dimensions the sign code has 96 bytes. Its estimates
 * have a standard error of 0.027, and the scores of the full code one of about 0.0012. All further sizes are those of
 * 768 dimensions.
 *
 * <p>Models such as E5 give unrelated texts a similarity of 0.7 or more. Two mechanisms keep their recall without a
 * setting, and replicas need not agree on either:
 *
 * <ul>
 *   <li>A refined code has two more planes, of 196 bytes, and its length identifies it. {@link AdaptiveEncoder} writes
 *       one if the node's recent vectors have a mean similarity of 0.4 or are as unrelated as random ones, or if the
 *       workspace has {@code vector.refinement_threshold_chunks} in the shard.
 *   <li>Each {@link Codebook} has a mean direction. A posting stores its vector's projection on the mean in 2 bytes,
 *       and only the remainder is clustered.
 * </ul>
 *
 * <p>Each kernel exists as scalar code and as Vector API code, with identical results. {@link KernelSelection} times
 * both on a thread of its own, and logs {@code vector kernels selected}. On x86 without AVX2 it keeps the scalar
 * kernels without timing.
 *
 * <h2>The inverted file</h2>
 *
 * <p>A codebook belongs to one workspace in one shard, and has one centroid for each 512 chunks, up to 32,767. A chunk
 * has a {@link Posting} in the list of its nearest centroid. The 45% that gain most have a second posting, in the
 * secondary list of the centroid that is nearest to their residual. A posting has 96 bytes of signs, 8 of weights, and
 * 8 for the document ID and the chunk tag.
 *
 * <p>The lists are outside the heap, and take 170 bytes for a chunk with their free capacity. After inserts and
 * rebuilds they take more, until a compaction frees the holes above a twelfth. From 64 MiB on they use transparent huge
 * pages, which need Linux with {@code madvise} or {@code always} in
 * {@code /sys/kernel/mm/transparent_hugepage/enabled}. Centroids and the locations of postings take 12 more bytes on
 * the heap, and readers and attributes add to that.
 *
 * <p>A {@link CodeList} has 8 bands. It is sorted again when it has grown by a twelfth, or when an eighth of it is
 * tombstones.
 *
 * <h2>Search</h2>
 *
 * <ol>
 *   <li>The lists are ranked by the signs of their centroids, and the first centroids are scored with all planes.
 *   <li>A band is read if {@code rank * sqrt(percentile) * gap^4 * (1 + cosine)^3} is within a budget, which is larger
 *       for chunks far from their centroids. The gap is the 50th best estimate so far, or the 32nd in one of several
 *       shards, less the score that the centroid predicts for the band. So a near list is read whole, and a far one
 *       only for its outliers.
 *   <li>Each posting is estimated from the first half of its signs, its head. The tail is read only if that estimate
 *       leaves it a chance. Codes of up to 448 dimensions have no tail.
 *   <li>The budget doubles and the scan repeats while the yield is high, which is the share of the best estimates that
 *       the last part of the scan has found. The threshold falls as the mean yield of the index's recent searches
 *       rises, so the same search can return slightly different results at different times. Most searches of clustered
 *       data take one round, and data without clusters gets a full scan. {@link StopRule} has the constants.
 *   <li>If half of the best estimates are novel, which means far below the usual cosine to their centroids, the novel
 *       postings of every list are read. That finds the topics which are newer than the codebook, in 30 to 100 ms for a
 *       shard of 15 million chunks. Likewise, two results from unrelated lists make it read the outliers of every list.
 *   <li>The estimates within 2 standard errors of the results are refined from the {@link ResidualPlanes}. An index has
 *       up to two, of 106 bytes for a chunk, and each halves the error.
 *   <li>The caller scores the full codes whose upper bounds reach the k-th best score, in one or two batches. The
 *       {@link Shortlist} has at most 16,000 + 10 k entries, and few copies of one vector.
 * </ol>
 *
 * <p>A reduced scan, for a hybrid search with strong keywords, has one round with a quarter of the budget, and a recall
 * of about 0.91. That share rises with the mean yield, so data without clusters gets a full scan. So does one such
 * search in 64, which keeps the mean current, and one that reads only the lists of its matches.
 *
 * <p>The cost of a search grows more slowly than the shard, so a workspace costs more in many small shards than in a
 * few large ones.
 *
 * <h2>Filters</h2>
 *
 * <p>A search resolves its filter to one bit for each document, and {@link Selectivity} decides how to use it. If fewer
 * documents match than there are lists, or hardly any in the lists nearest to the query, it reads only the lists that
 * hold their chunks, and all of those up to 1,024 chunks. If under 8% match, it reads a band's document IDs, and then
 * only the groups of 8 codes with a match. Otherwise it reads a band's codes, and then the IDs of the best.
 *
 * <p>When no matching chunk is related to the query, the lists do not tell where the results are. Such a search reads
 * most of the matches, and thousands of full codes if the index has no residual plane.
 *
 * <h2>Training</h2>
 *
 * <p>{@link CodebookTrainer} runs k-means on the signs of an eighth of the vectors. During an import, a codebook is
 * sized for four times the entries. The targets of a split or move keep the codebook of their source. A new codebook is
 * trained in three cases:
 *
 * <ul>
 *   <li>The index has twice, or a fortieth of, the entries for which its codebook was sized. A codebook with about the
 *       most centroids is never outgrown.
 *   <li>10% of the entries are further from their centroid than 95% were at the training.
 *   <li>An erasure finds that documents have changed since the training, because a centroid can equal a deleted vector.
 * </ul>
 *
 * <p>{@code benchmarks/vector-index CHUNK_COUNT [FILTER_SHAPE...]} prints the recall against float32 brute force, the
 * codes read and the CPU time for each filter shape. journal/vector-residual-planes.md has its results.
 */
package com.worthwise.index;
