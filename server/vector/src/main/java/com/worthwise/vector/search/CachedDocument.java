package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import java.util.List;

/** What a search needs of one document of a {@link WorkspaceIndex}, whose lock guards it. */
final class CachedDocument {
    private static final CachedAccess NO_ACCESS = new CachedAccess(ByteString.EMPTY, List.of(), 0);

    final ByteString key;
    CachedAccess access = NO_ACCESS;

    /** The size of {@link #access} if this document was the first to have it, and otherwise 0. */
    int ownAccessBytes;

    int[] entryIds = {};

    CachedDocument(ByteString key) {
        this.key = key;
    }
}
