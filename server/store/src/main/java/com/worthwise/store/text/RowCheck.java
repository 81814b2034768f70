package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.worthwise.keyword.DocumentCheck;
import com.worthwise.protocol.DocumentMatcher;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.MetadataRow;
import com.worthwise.runtime.disk.DatabaseReader;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks a match of the postings against its document row, where the postings cannot decide the filter. The gateway's join would drop
 * the same candidates, but chunk by chunk, and only up to a limit. For use by one search.
 */
final class RowCheck implements DocumentCheck {
    private final DatabaseReader database;
    private final DocumentFilter filter;
    private final Set<ByteString> scannedKeys;
    private final boolean checksEveryDocument;
    private final BooleanSupplier isNearDeadline;
    private @Nullable DocumentMatcher matcher;
    private boolean stopped;

    /**
     * @param scannedKeys the documents that the search has scored from their text, or that it excludes
     * @param checksEveryDocument true if any number of indexed documents can have been deleted or restricted since
     */
    RowCheck(
            DatabaseReader database,
            DocumentFilter filter,
            Set<ByteString> scannedKeys,
            boolean checksEveryDocument,
            BooleanSupplier isNearDeadline) {
        this.database = database;
        this.filter = filter;
        this.scannedKeys = scannedKeys;
        this.checksEveryDocument = checksEveryDocument;
        this.isNearDeadline = isNearDeadline;
    }

    @Override
    public boolean acceptsDocument(ByteString documentKey, boolean filtered) {
        return !scannedKeys.contains(documentKey) && ((filtered && !checksEveryDocument) || matchesRow(documentKey));
    }

    @Override
    public boolean stopsSearch() {
        stopped = isNearDeadline.getAsBoolean();
        return stopped;
    }

    boolean hasStoppedSearch() {
        return stopped;
    }

    private boolean matchesRow(ByteString documentKey) {
        byte[] row = database.getValue(TextStore.DOCUMENTS, documentKey.toByteArray());
        if (row == null) {
            return false;
        }
        if (matcher == null) {
            matcher = new DocumentMatcher(filter);
        }
        // Only rows with metadata are indexed, and no row loses it.
        MetadataRow metadata = TextLayout.parseMetadata(row);
        return matcher.matchesDocument(
                metadata.getReadersList(), metadata.getHeader().getAttributesList());
    }
}
