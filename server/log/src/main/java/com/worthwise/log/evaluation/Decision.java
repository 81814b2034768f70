package com.worthwise.log.evaluation;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.StoredText;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;

/** The answer to one operation, and the rows that it writes. It has no effect until {@link WriteTransaction#addDecision}. */
public sealed interface Decision {
    WriteResult result();

    /** A refusal, or a success that changes nothing. */
    record Unchanged(WriteResult result) implements Decision {
        public Unchanged(Outcome outcome, long version) {
            this(createResult(outcome, version));
        }
    }

    /** Creates, deletes or reopens the workspace of {@code key}. */
    record WorkspaceChange(WriteResult result, ByteString key, WorkspaceRow row) implements Decision {}

    /**
     * Replaces {@code previous}, the row of {@code key}, by {@code row}.
     *
     * @param newText the values of the text table that change
     * @param previousTextLost true if no replica can read the text of {@code previous}
     * @param imported the new value of {@code WorkspaceRow.imported}
     */
    record DocumentChange(
            WriteResult result,
            ByteString key,
            DocumentRow previous,
            DocumentRow row,
            StoredText newText,
            boolean previousTextLost,
            boolean imported)
            implements Decision {
        public DocumentChange replaceReaders(StringList readers) {
            return new DocumentChange(
                    result,
                    key,
                    previous,
                    row.toBuilder().setReaders(readers).build(),
                    newText,
                    previousTextLost,
                    imported);
        }
    }

    static WriteResult createResult(Outcome outcome, long version) {
        return WriteResult.newBuilder().setOutcome(outcome).setVersion(version).build();
    }
}
