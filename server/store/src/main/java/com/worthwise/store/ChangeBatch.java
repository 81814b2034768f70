package com.worthwise.store;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.PreviousDocument;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of one feed batch that passed the guards: first the workspace deletions, then the changes. Its byte
 * strings share the buffer of the whole response, so copy one before retaining it.
 *
 * @param changes at most one for each document, in version order
 * @param previousFreshness the freshness of the replica before this batch
 * @param catchingUp true if a change may replace earlier versions that this replica never saw, in which case work that
 *     it leaves pending counts from {@code previousFreshness}
 */
public record ChangeBatch(
        List<ByteString> deletedWorkspaceKeys,
        List<DocumentChange> changes,
        Freshness previousFreshness,
        boolean catchingUp) {

    /**
     * A document or tombstone whose version is above the stored one.
     *
     * @param key the document key, as an array that may be retained and must not be modified
     * @param previousRow the value in the document table, or null if there is none or it was not read
     * @param previous set instead of {@code previousRow} if {@link Store#needsPreviousRow} is false and the feed describes
     *     the stored document. Its version is 0 if there is none.
     * @param firstVersion the version of the document's first change in this batch, which {@code change} may replace
     * @param firstLogTimeMillis the log time of that first change
     */
    public record DocumentChange(
            Change change,
            byte[] key,
            byte @Nullable [] previousRow,
            @Nullable PreviousDocument previous,
            long firstVersion,
            long firstLogTimeMillis) {
        /** A change whose previous row was read. */
        public DocumentChange(
                Change change, byte[] key, byte @Nullable [] previousRow, long firstVersion, long firstLogTimeMillis) {
            this(change, key, previousRow, null, firstVersion, firstLogTimeMillis);
        }

        /** Returns true if the document has rows, as it always has for a tombstone. The database still returns the rows of a workspace that this batch deletes, but they do not count. */
        public boolean replacesDocument() {
            return previousRow != null || (previous != null && previous.getVersion() != 0);
        }

        public int getPreviousChunkCount() {
            return previous != null
                    ? previous.getChunkCount()
                    : previousRow == null ? 0 : DocumentRows.getChunkCount(previousRow);
        }

        public boolean isTombstone() {
            return change.getKind() == Change.Kind.DOCUMENT_TOMBSTONE;
        }
    }
}
