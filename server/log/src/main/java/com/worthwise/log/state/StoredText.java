package com.worthwise.log.state;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.PutDocument;
import org.jspecify.annotations.Nullable;

/** The values of one document in the text table: its page, and the literals of its delta. Either can be omitted. */
public record StoredText(
        @Nullable ByteString page, @Nullable ByteString literals) {
    public static final StoredText NONE = new StoredText(null, null);

    static StoredText fromCopy(CopyBatch.Document document) {
        return new StoredText(
                document.hasPageText() ? document.getPageText() : null,
                document.hasLiterals() ? document.getLiterals() : null);
    }

    static StoredText fromPut(PutDocument put) {
        return put.hasDelta()
                ? new StoredText(null, put.getDelta().getLiterals())
                : new StoredText(put.getPageText(), null);
    }

    /** Returns true if this has every part of the text of {@code row} that was written after {@code version}. */
    boolean isCompleteAfter(DocumentRow row, long version) {
        return (page != null || !Changes.hasPageAfter(row, version))
                && (literals != null || !Changes.hasLiteralsAfter(row, version));
    }

    /** Sets the values that are present, and returns {@code change}. */
    public Change.Builder addToChange(Change.Builder change) {
        if (page != null) {
            change.setPageText(page);
        }
        return literals == null
                ? change
                : change.setDelta(change.getDelta().toBuilder().setLiterals(literals));
    }
}
