/**
 * The vector store: one quantized vector for each document and chunk hash, on the shared replica runtime.
 *
 * <p>Applying a change never waits for the embedder. It removes the vectors of chunks that left the document and makes
 * new chunks pending, and a vector is stored only for a chunk that is still pending. {@link
 * com.worthwise.vector.VectorStoreFactory} is the entry point.
 */
package com.worthwise.vector;
