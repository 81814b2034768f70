package com.worthwise.log.rows;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.RowChange;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.PutDocument;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of one document in the text table: its page, and the literals of its delta. Either can be omitted. */
public record StoredText(
        @Nullable ByteString page, @Nullable ByteString literals) {
    public static final StoredText NONE = new StoredText(null, null);

    public static StoredText fromCopy(CopyBatch.Document document) {
        return new StoredText(
                document.hasPageText() ? document.getPageText() : null,
                document.hasLiterals() ? document.getLiterals() : null);
    }

    public static StoredText fromPut(PutDocument put) {
        return put.hasDelta()
                ? new StoredText(null, put.getDelta().getLiterals())
                : new StoredText(put.getPageText(), null);
    }

    /** Returns true if this has every part of the text of {@code row} that was written after {@code version}. */
    public boolean isCompleteAfter(DocumentRow row, long version) {
        return (page != null || !Changes.hasPageAfter(row, version))
                && (literals != null || !Changes.hasLiteralsAfter(row, version));
    }

    /** Returns this text with the values that {@code change} writes. */
    public StoredText applyChange(RowChange change) {
        return new StoredText(
                change.hasPageText() ? change.getPageText() : page,
                change.hasLiterals() ? change.getLiterals() : literals);
    }

    /** Returns this text of the document {@code key} with the values that {@code changes} write to it. */
    public StoredText applyChanges(ByteString key, List<RowChange> changes) {
        StoredText text = this;
        for (RowChange change : changes) {
            if (change.getKey().equals(key)) {
                text = text.applyChange(change);
            }
        }
        return text;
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
