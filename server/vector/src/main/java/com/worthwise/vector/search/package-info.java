/**
 * The search for candidates ({@link VectorSearch}), and the in-memory indexes of large workspaces
 * ({@link ReplicaIndexes}).
 *
 * <p>A search scans the workspace's extents, unless the workspace has an index and {@code exact} is not set. An index
 * gives a shortlist, whose full codes come from the extents, and {@code worthwise_vector_searches_index_reranks} counts
 * them. An {@code exact} search whose filter passes under 1/64 of an index reads just those chunks.
 *
 * <p>A hybrid search can name its keyword candidates. The index then estimates each, whatever lists it reads, and
 * {@link FusionBoundary} selects those whose full codes decide the hits.
 *
 * <p>A workspace from about 50,000 chunks gets an index without a search, and one from
 * {@code vector.cache_threshold_chunks} after a search. An eighth of that size suffices at 25 searches a second.
 *
 * <h2>Memory</h2>
 *
 * <p>{@link IndexCache} grants the node's memory for indexes in this order, and the cache of extents gets the rest. A
 * replica reports the first two uses to the controller, for placement, or the same share of the capacity as they take of its heap. The sizes are for a chunk of 768 dimensions.
 *
 * <ol>
 *   <li>The lists, the document table and the extents' document sections of a large workspace take 190 bytes, and 12 on
 *       the heap.
 *   <li>The first residual plane takes 106 bytes. That of a smaller index needs free memory.
 *   <li>The lists of smaller workspaces take 190 bytes, the most recently searched first.
 * </ol>
 *
 * <p>The index of a reembedding can displace planes and small indexes, but no large index that serves.
 *
 * <p>{@link ResidualPlaneLoader} requests a further plane every 16 searches, and
 * {@code worthwise_vector_index_plane_loads} counts its passes. With enough memory the cache of extents also holds the
 * records, and a search reads nothing from disk.
 *
 * <h2>Concurrency</h2>
 *
 * <p>A replica's loop queues up to 16 MiB of changes for a {@link WorkspaceIndex}. Up to four workers encode the
 * vectors, and apply the queue in order when no search runs, or after about 150 ms. A search encodes a queue of up to
 * 256 changes itself, and waits to apply it only if its {@code min_version} needs that. A writer that has waited 25 ms
 * for a slow search lets the searches behind it pass, and tries again for 25 ms longer.
 *
 * <p>A node rebuilds one index at a time, on an eighth of its cores, and excludes searches only to move 1,024 entries.
 *
 * <h2>Loading</h2>
 *
 * <p>An index loads in key order, 4,096 chunks from each snapshot, on half of the node's cores and at least two. It
 * applies the changes of loaded keys and discards the others, which a later snapshot holds, so an import cannot
 * overflow its queue.
 *
 * <ul>
 *   <li>After a restart or a copy as files, it uses the stored codebook and its checkpoint. Without a codebook it uses
 *       that of its peer, or trains one.
 *   <li>The target of a copy as rows fetches the codebook and the assignments from its source, and cuts over when the
 *       index is loaded. It reads every vector and computes its residual first.
 *   <li>An erasure trains another codebook for a workspace that has changed. It deletes the stored one with its checkpoint once
 *       both are replaced, the disk refuses the new checkpoint, or after a 32nd of {@code erasure.max_delay}. A codebook from another node keeps that node's deadline.
 *   <li>The first large index that a node loads gets an {@link IndexWarmUp}.
 *   <li>If an index operation fails unexpectedly, an error is logged, searches of that workspace scan the extents, and
 *       the index is built again after about 6 s.
 *   <li>If the index of a large workspace does not fit, a warning is logged and searches scan the extents. It loads
 *       within a second of memory becoming free. A retired replica releases its indexes at once.
 *   <li>From five times {@code vector.cache_threshold_chunks}, a replica without the index leaves the searches to a peer
 *       with it, and one replica of a split's source gives its memory to the targets ({@link IndexHandover}).
 * </ul>
 *
 * <h2>Checkpoints</h2>
 *
 * <p>A checkpoint holds an index's lists and first plane in {@code store/ID/data/index}, at 270 bytes for a chunk. It
 * omits provisional vectors, and the documents in which two chunks share a handle. {@link CheckpointLoader} reads it on
 * all cores, with the document rows of eight key ranges at a time. If it is damaged, a warning is logged and the index
 * loads from its vectors.
 *
 * <p>{@link CheckpointWriter} makes a pass after a build, after the first plane is filled, and once 150,000 entries are
 * new, but at most an eighth and at least a 48th of the index. A pass waits for the disk space of a second checkpoint,
 * writes 100 MB/s, and then pauses seven times as long. It replaces files of 512 lists one by one, and holds the read
 * lock for 448 KiB at a time. The metrics are {@code worthwise_vector_index_checkpoints},
 * {@code worthwise_vector_index_checkpoint_bytes} and {@code worthwise_vector_index_restores}.
 *
 * <p>{@code SearchBenchmark}, in this module's tests, measures searches together with their reads of full codes. Its
 * arguments are an empty directory, the bits for each dimension, and chunk counts.
 */
package com.worthwise.vector.search;
