package com.worthwise.log.evaluation;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.rows.StoredText;

/** The rows as they are before a {@link WriteTransaction}. */
public interface RowSource {
    /** Returns the stored form of a document's or workspace's row, which is empty for an absent one. */
    ByteString readRow(ByteString key);

    /** Returns the readable values of a document in the text table. */
    StoredText readText(ByteString documentKey);

    /** Is called if a comparison needs the text of {@code row} and cannot read it. If it returns, the texts count as different. */
    default void handleUnreadableText(DocumentRow row) {}
}
