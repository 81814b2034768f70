package com.worthwise.vector.search;

import com.worthwise.index.Codebook;
import com.worthwise.index.EncodedEntry;
import com.worthwise.vector.pending.PendingAge;
import com.worthwise.vector.rows.VectorRows;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A new document row or vector that an index has not applied yet. Thread-safe. */
final class QueuedChange {
    final byte[] key;
    final int sizeBytes;
    final PendingAge age;

    /** Applies the change under the write lock of the index. */
    final Consumer<QueuedChange> action;

    private final byte @Nullable [] vectorValue;
    private volatile @Nullable EncodedEntry entry;

    /** The position in its {@link ChangeQueue}, which sets it. */
    long sequenceNumber;

    /** {@code vectorValue} is the value of a vector's row, or null for the change of a document. */
    QueuedChange(
            byte[] key, int valueBytes, byte @Nullable [] vectorValue, PendingAge age, Consumer<QueuedChange> action) {
        this.key = key;
        this.sizeBytes = key.length + valueBytes;
        this.vectorValue = vectorValue;
        this.age = age;
        this.action = action;
    }

    boolean needsEncoding() {
        return vectorValue != null && entry == null;
    }

    /** Returns the vector as an entry of {@code codebook}. It encodes it only once for each codebook. */
    synchronized EncodedEntry encodeVector(Codebook codebook) {
        EncodedEntry encoded = entry;
        if (encoded == null || !encoded.isEncodedBy(codebook)) {
            encoded = codebook.encodeEntry(Objects.requireNonNull(vectorValue), VectorRows.CODE_OFFSET);
            entry = encoded;
        }
        return encoded;
    }
}
