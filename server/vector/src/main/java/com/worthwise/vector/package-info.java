/**
 * The vector store: one quantized vector for each document and chunk hash, on the shared replica runtime.
 *
 * <p>Applying a change never waits for the embedder. It removes the vectors of chunks that left the document and makes
 * new chunks pending, and a vector is stored only for a chunk that is still pending. {@link
 * com.worthwise.vector.VectorStoreFactory} is the entry point.
 *
 * <p>A replica keeps its shard's embedder for good, and stays closed on a node without that embedder. A node halts
 * rather than open the rows of another model or dimension count. Replicas with different models refuse each other's
 * pulls and suspend embedding, and a query of another model is rejected.
 *
 * <p>The package {@code pending} tracks the chunks without a vector, {@code embedding} obtains their vectors,
 * {@code extent} stores and scans them, and {@code search} keeps the indexes of large workspaces.
 */
package com.worthwise.vector;
