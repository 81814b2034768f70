package com.worthwise.vector.extent;

import com.worthwise.index.QueryVector;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.vector.rows.VectorRows;
import java.util.Arrays;

/** A value of {@link VectorRows}, from {@code start} to {@code end} of an array that its provider may reuse. */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record VectorBytes(byte[] array, int start, int end) {
    ChunkHash getHash() {
        return VectorRows.getHash(array, start);
    }

    float computeScore(QueryVector query) {
        return query.scoreCode(array, start + VectorRows.CODE_OFFSET, end);
    }

    byte[] copyCode() {
        return Arrays.copyOfRange(array, start + VectorRows.CODE_OFFSET, end);
    }
}
