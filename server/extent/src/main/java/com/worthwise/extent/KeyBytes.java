package com.worthwise.extent;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads the keys of {@link com.worthwise.protocol.Keys} and chunk hashes in arrays, without a wrapper for each. */
public final class KeyBytes {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private KeyBytes() {}

    public static long getLong(byte[] bytes, int offset) {
        return (long) LONGS.get(bytes, offset);
    }

    public static void putLong(byte[] bytes, int offset, long value) {
        LONGS.set(bytes, offset, value);
    }

    /** Returns the size of the workspace key that starts at {@code offset}. */
    public static int getWorkspaceKeyBytes(byte[] bytes, int offset) {
        return Long.BYTES + 2 + Byte.toUnsignedInt(bytes[offset + Long.BYTES]);
    }

    /** {@code key} is a workspace key or a document key. */
    static boolean isWorkspaceKey(byte[] key) {
        return key.length == getWorkspaceKeyBytes(key, 0);
    }

    /** Returns 0 for a workspace key. */
    public static long getDocumentHash(byte[] key) {
        return isWorkspaceKey(key) ? 0 : getLong(key, getWorkspaceKeyBytes(key, 0));
    }
}
