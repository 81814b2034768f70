/** A deterministic, hash-based stand-in for an embedding model, and an HTTP server for it with injectable faults. */
package com.worthwise.embedder.fake;
