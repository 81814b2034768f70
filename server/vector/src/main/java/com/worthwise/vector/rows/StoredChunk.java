package com.worthwise.vector.rows;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.text.ChunkHash;

/** A chunk with its full {@code code}, in a document that has {@code version} at this replica. */
@SuppressWarnings("ArrayRecordComponent") // The kernels read arrays.
public record StoredChunk(ByteString documentKey, long version, ChunkHash hash, byte[] code) {}
