/**
 * Vector quantization and in-memory search, without I/O, threads or a clock.
 *
 * <p>{@link com.worthwise.index.VectorCodec} rotates a vector and stores it as bit planes, which a {@link
 * com.worthwise.index.QueryVector} scores with population counts. {@link com.worthwise.index.CodeIndex} keeps only the
 * first plane, the sign code, and selects the entries whose full codes are worth reading.
 */
package com.worthwise.index;
