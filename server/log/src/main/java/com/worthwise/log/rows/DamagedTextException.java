package com.worthwise.log.rows;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;

/** The text of a live document is unreadable or missing on this replica, and is not known to be lost on all others. */
public final class DamagedTextException extends RuntimeException {
    private final ByteString documentKey;

    public DamagedTextException(ByteString documentKey) {
        super("the text of key=" + KeyRanges.formatKey(documentKey) + " is damaged");
        this.documentKey = documentKey;
    }

    public ByteString getDocumentKey() {
        return documentKey;
    }
}
