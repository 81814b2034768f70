package com.worthwise.protocol.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The first 16 bytes of the SHA-256 of a chunk's UTF-8 text. It must be cryptographic, because a delta takes the text of
 * a chunk from the base page if their hashes are equal.
 */
public record ChunkHash(long high, long low) {
    public static final int BYTES = 16;

    private static final ThreadLocal<MessageDigest> DIGEST = ThreadLocal.withInitial(ChunkHash::createDigest);

    public static ChunkHash hashText(byte[] text, int offset, int length) {
        MessageDigest digest = DIGEST.get();
        digest.update(text, offset, length);
        ByteBuffer hash = ByteBuffer.wrap(digest.digest());
        return new ChunkHash(hash.getLong(), hash.getLong());
    }

    public static ChunkHash fromBytes(ByteString bytes) {
        return new ChunkHash(Keys.readLong(bytes, 0), Keys.readLong(bytes, Long.BYTES));
    }

    /** Returns the bits that, with {@code Keys.getDocumentHash}, make the handle of a chunk. */
    public int getTag() {
        return (int) (high >>> Integer.SIZE);
    }

    /** The generated methods call method handles, which are slow unless they are inlined. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ChunkHash hash && high == hash.high && low == hash.low;
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(high) + Long.hashCode(low);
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

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }
}
