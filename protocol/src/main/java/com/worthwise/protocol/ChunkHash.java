package com.worthwise.protocol;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * The XXH3-128 hash of a chunk's UTF-8 text, big-endian. It identifies a chunk within one document only, so a crafted
 * collision cannot affect another document.
 */
public record ChunkHash(long high, long low) {
    public static final int BYTES = 16;

    private static final Hasher128 HASHER = Hashing.xxh3_128();

    public static ChunkHash hashText(byte[] text, int offset, int length) {
        HashValue128 value = HASHER.hashBytesTo128Bits(text, offset, length);
        return new ChunkHash(value.getMostSignificantBits(), value.getLeastSignificantBits());
    }

    public static ChunkHash fromBytes(ByteString bytes) {
        ByteBuffer buffer = bytes.asReadOnlyByteBuffer();
        return new ChunkHash(buffer.getLong(), buffer.getLong());
    }

    public ByteString toBytes() {
        return UnsafeByteOperations.unsafeWrap(
                ByteBuffer.allocate(BYTES).putLong(high).putLong(low).array());
    }

    /** Returns the 32 hexadecimal digits of the HTTP API. */
    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
    }
}
