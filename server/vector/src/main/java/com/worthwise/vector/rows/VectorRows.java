package com.worthwise.vector.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.extent.DocumentEntry;
import com.worthwise.protocol.text.ChunkHash;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The rows of {@link VectorTables#VECTORS}.
 *
 * <pre>
 * key   = document key | chunk hash (16 bytes)
 * value = chunk hash (16 bytes) | code of VectorCodec
 * </pre>
 */
public final class VectorRows {
    public static final int CODE_OFFSET = ChunkHash.BYTES;

    /** One vector in this many has a row in {@link VectorTables#SAMPLES}. */
    public static final int SAMPLE_INTERVAL = 1024;

    private VectorRows() {}

    public static byte[] createKey(ByteString documentKey, ChunkHash hash) {
        ByteBuffer key = ByteBuffer.allocate(documentKey.size() + ChunkHash.BYTES);
        documentKey.copyTo(key);
        return key.putLong(hash.high()).putLong(hash.low()).array();
    }

    public static ByteString getDocumentKey(byte[] key) {
        return UnsafeByteOperations.unsafeWrap(key, 0, key.length - ChunkHash.BYTES);
    }

    public static ChunkHash getKeyHash(byte[] key) {
        return getHash(key, key.length - ChunkHash.BYTES);
    }

    public static byte[] createValue(ChunkHash hash, ByteString code) {
        ByteBuffer value = ByteBuffer.allocate(CODE_OFFSET + code.size());
        code.copyTo(value.putLong(hash.high()).putLong(hash.low()));
        return value.array();
    }

    public static ChunkHash getHash(byte[] value) {
        return getHash(value, 0);
    }

    /** Returns the hash of the value that starts at {@code offset}. */
    public static ChunkHash getHash(byte[] bytes, int offset) {
        return DocumentEntry.getItemHash(bytes, offset);
    }

    public static ByteString getCode(byte[] value) {
        return UnsafeByteOperations.unsafeWrap(value, CODE_OFFSET, value.length - CODE_OFFSET);
    }

    /** Returns true if the vector with {@code key} belongs to the sample. The result is part of the storage format. */
    public static boolean isSampled(byte[] key) {
        return Long.remainderUnsigned((Arrays.hashCode(key) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE, SAMPLE_INTERVAL)
                == 0;
    }
}
