/**
 * Turns text into unit vectors. {@link com.worthwise.embedder.Embedder} is the interface that the vector store and the
 * gateway use, and {@link com.worthwise.embedder.OpenAiEmbedder} implements it for any server that speaks the OpenAI
 * embeddings protocol. No vector leaves this package before it is validated.
 */
package com.worthwise.embedder;
