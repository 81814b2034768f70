/**
 * Checks two things that an embedding server does not report: that it still runs the model of the stored vectors, and
 * that it reads each input to its end.
 *
 * <p>{@link com.worthwise.embedder.check.ModelCheckingEmbedder} adds a fixed reference text to its calls, and returns
 * their vectors only if {@link com.worthwise.embedder.check.ModelVerifier} finds the reference vector equal to the one
 * in the cluster's {@link com.worthwise.embedder.check.ModelRegistry}. A vector of another model therefore never
 * reaches a store. {@link com.worthwise.embedder.check.TruncationCheckingEmbedder} makes a server that truncates long
 * inputs look like one that refuses them.
 *
 * <p>A server may refuse any synthetic input of these checks. That never stops embedding.
 *
 * <p>The controller keeps a {@code ModelRecord} for each embedder, and each node keeps a copy in the file
 * {@code embedding-model} or {@code embedding-model-NAME}.
 */
package com.worthwise.embedder.check;
