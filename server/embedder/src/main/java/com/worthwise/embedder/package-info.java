/**
 * Turns text into unit vectors. {@link com.worthwise.embedder.Embedder} is the interface that the vector store and the
 * gateway use, and {@link com.worthwise.embedder.OpenAiEmbedder} implements it for any server that speaks the OpenAI
 * embeddings protocol. No vector leaves this package before it is validated.
 *
 * <p>An embedder makes one request for each call, and neither queues nor retries, because its callers know which work
 * is still needed. One request of each client stays open for 5 minutes after its timeout, so that a server which loads
 * its model on demand can finish.
 *
 * <p>The client asks for base64 and also accepts arrays of numbers. It orders the vectors by {@code index}, if they
 * have one. It fails the whole batch unless there is exactly one finite, non-zero vector of the configured dimensions
 * for each input. Error messages never quote a response, which could echo page text or a key.
 *
 * <h2>Kinds of {@link EmbeddingException}</h2>
 *
 * <ul>
 *   <li>{@code RETRYABLE} is a timeout, a connection failure, status 408, 409, 429, or 501 and above, or a malformed or
 *       incomplete response.
 *   <li>{@code INPUT} is status 400, 422, 424 or 500, or a vector that is absent, zero or not finite.
 *   <li>{@code INPUT_TOO_LONG} is one of those statuses or 413, with a message about the input's length.
 *   <li>{@code REQUEST_TOO_LARGE} is status 413, or 429 for one request above the token rate limit.
 *   <li>{@code CONFIGURATION} is any other status, {@code insufficient_quota}, or wrong dimensions.
 *   <li>{@code MODEL_MISMATCH} means that the server's model is not that of the stored vectors.
 * </ul>
 *
 * <p>Except for status 429 and a model mismatch, either the server or one input can cause each failure. When no other
 * call tells them apart, a caller sends an excerpt ({@link Excerpts}): up to four characters of the text that failed, or after a
 * failed excerpt a short synthetic text.
 *
 * <p>From the caller inwards, a node wraps the client in a {@link DataSkippingEmbedder}, a
 * {@code TruncationCheckingEmbedder}, which gateways omit, and a {@code ModelCheckingEmbedder}.
 */
package com.worthwise.embedder;
