package com.worthwise.log.evaluation;

import com.worthwise.log.message.DocumentRow;

/**
 * What a worker has read about the stored text of an operation's document, so that the evaluation need not read it.
 *
 * @param comparedTextVersion the version of the text that was compared with that of the put, or 0
 * @param equal the result of that comparison
 * @param lost true if no replica can read the document's text
 */
public record TextStatus(long comparedTextVersion, boolean equal, boolean lost) {
    public static final TextStatus UNKNOWN = new TextStatus(0, false, false);

    /** Returns true if {@link #equal} is about the text that {@code row} has. */
    boolean isCompared(DocumentRow row) {
        return row.hasHeader() && comparedTextVersion == row.getTextVersion();
    }
}
