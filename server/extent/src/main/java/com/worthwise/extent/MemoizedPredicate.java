package com.worthwise.extent;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Remembers the results of a predicate in bounded memory, until the values turn out to be mostly distinct. Not thread-safe. */
final class MemoizedPredicate {
    private static final int MAX_MEMOIZED_VALUE_BYTES = 1024;
    private static final int MAX_MEMO_BYTES = 256 << 10;
    private static final int MEMO_ENTRY_BYTES = 64;
    private static final int MAX_MEMO_MISS_EXCESS = 128;

    private final Predicate<ByteString> predicate;
    private final Map<ByteString, Boolean> resultsByValue = new HashMap<>();
    private int memoBytes;

    /** The lookups in the memo that missed, less those that hit. */
    private int memoMissExcess;

    MemoizedPredicate(Predicate<ByteString> predicate) {
        this.predicate = predicate;
    }

    boolean evaluateValue(ByteString value) {
        // Many misses mean that the values are mostly distinct, and hashing them would be wasted.
        boolean memoized = memoMissExcess < MAX_MEMO_MISS_EXCESS
                && memoBytes + value.size() < MAX_MEMO_BYTES
                && value.size() <= MAX_MEMOIZED_VALUE_BYTES;
        Boolean known = memoized ? resultsByValue.get(value) : null;
        memoMissExcess += !memoized ? 0 : known == null ? 1 : -1;
        if (known != null) {
            return known;
        }
        boolean matches = predicate.test(value);
        if (memoized) {
            // A copy, because the value can share the bytes of a whole extent, or of a reused buffer.
            resultsByValue.put(ByteString.copyFrom(value.asReadOnlyByteBuffer()), matches);
            memoBytes += MEMO_ENTRY_BYTES + value.size();
        }
        return matches;
    }
}
