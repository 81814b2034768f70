package com.worthwise.log.rows;

import com.worthwise.log.message.DocumentRow;
import com.worthwise.protocol.message.PreviousDocument;

/** What a document has besides its row: the entry of {@code version} in the change index, unless that is 0, and its text values. */
public record DocumentFootprint(long version, boolean hasPage, boolean hasLiterals) {
    public static DocumentFootprint fromRow(DocumentRow row) {
        return new DocumentFootprint(row.getVersion(), row.hasHeader(), row.hasDelta());
    }

    public static DocumentFootprint fromPrevious(PreviousDocument previous) {
        return previous.getVersion() == 0
                ? new DocumentFootprint(previous.getTombstoneVersion(), false, false)
                : new DocumentFootprint(
                        previous.getVersion(), true, previous.getBaseVersion() != previous.getTextVersion());
    }
}
