package com.worthwise.store.text;

import com.worthwise.protocol.TextDeltas;
import com.worthwise.protocol.message.Change;
import com.worthwise.store.DocumentRows;
import java.nio.ByteBuffer;

/** Which rows of the text table a document has. It is the payload of its document row. */
record TextLayout(long textVersion, long baseVersion, int blockCount) {
    static final TextLayout ABSENT = new TextLayout(0, 0, 0);

    static TextLayout fromDocument(Change document) {
        return new TextLayout(
                document.getTextVersion(),
                TextDeltas.getBaseVersion(document),
                BaseRows.countBlocks(TextDeltas.getBaseBytes(document)));
    }

    static TextLayout parseRow(byte[] documentRow) {
        ByteBuffer payload = ByteBuffer.wrap(documentRow).position(DocumentRows.PREFIX_BYTES);
        return new TextLayout(payload.getLong(), payload.getLong(), payload.hasRemaining() ? payload.getInt() : 0);
    }

    byte[] encodeRow(Change document) {
        ByteBuffer row = DocumentRows.allocateRow(document, 2 * Long.BYTES + (blockCount == 0 ? 0 : Integer.BYTES))
                .putLong(textVersion)
                .putLong(baseVersion);
        return (blockCount == 0 ? row : row.putInt(blockCount)).array();
    }

    boolean hasDelta() {
        return textVersion != baseVersion;
    }
}
