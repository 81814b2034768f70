package com.worthwise.log.rows;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.RowChange;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.message.WriteOutcomes;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.PreviousDocument;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.TextDelta;
import com.worthwise.protocol.message.WorkspaceState;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.protocol.text.PageText;
import com.worthwise.protocol.text.TextDeltas;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Converts stored rows to the messages that other roles receive. */
public final class Changes {
    /** Parsed, rows can take 25 times as much. */
    private static final int MAX_DECODED_ROW_BYTES = 512 << 10;

    private Changes() {}

    /** Returns the version of the put that wrote the page of {@code row}, or 0 if it is not a live document. */
    public static long getBaseVersion(DocumentRow row) {
        return row.hasDelta() ? row.getDelta().getBaseVersion() : row.getTextVersion();
    }

    /** Returns true if {@code row} has the base page of {@code delta}, and no replica can have erased a chunk that it uses. */
    public static boolean hasBaseChunks(DocumentRow row, TextDelta delta) {
        // An entry without previous_text_version was written by a release that erased nothing.
        return delta.getBaseVersion() == getBaseVersion(row)
                && (!row.hasDelta()
                        || delta.getPreviousTextVersion() == 0
                        || delta.getPreviousTextVersion() == row.getTextVersion()
                        || TextDeltas.retainsBaseChunks(row.getDelta(), delta));
    }

    /** Returns true if {@code change}, which was read for {@code row}, is a tombstone only because of damage. */
    public static boolean isLost(DocumentRow row, Change change) {
        return row.getLost() || (row.hasHeader() && !change.hasHeader());
    }

    /** Returns true if {@code row} is a live document with the chunks of {@code put}. */
    public static boolean hasChunks(DocumentRow row, PutDocument put) {
        return row.hasHeader()
                && row.getHeader().getChunkList().equals(put.getHeader().getChunkList());
    }

    /** Returns true if {@code text}, that of {@code row}, equals the page of {@code put}, also between the chunks. */
    public static boolean hasText(DocumentRow row, @Nullable StoredText text, PutDocument put) {
        if (text == null || !text.isCompleteAfter(row, 0)) {
            return false;
        }
        // Equal texts give equal pages.
        return !row.hasDelta()
                ? put.getPageText().equals(text.page())
                : Arrays.equals(
                        new PageText(put.getPageText()).readText(),
                        DocumentText.fromChange(createDocumentChange(ByteString.EMPTY, row, text))
                                .readText());
    }

    static boolean hasPageAfter(DocumentRow row, long version) {
        return row.hasHeader() && getBaseVersion(row) > version;
    }

    static boolean hasLiteralsAfter(DocumentRow row, long version) {
        return row.hasDelta() && row.getTextVersion() > version;
    }

    /** Returns the substitute of an unreadable row. Its readers are empty, so that a later put cannot widen them. */
    public static DocumentRow createLostRow(long version, long logTimeMillis) {
        return DocumentRow.newBuilder()
                .setVersion(version)
                .setLogTimeMillis(logTimeMillis)
                .setReaders(StringList.getDefaultInstance())
                .setLost(true)
                .build();
    }

    /** Returns the document without its page and its literals, or the tombstone. */
    public static Change createDocumentChange(ByteString key, DocumentRow row) {
        return createDocumentChange(key, row, StoredText.NONE);
    }

    /** Returns the document with the parts that {@code text} has, or the tombstone. */
    public static Change createDocumentChange(ByteString key, DocumentRow row, StoredText text) {
        return buildDocumentChange(key, row, text).build();
    }

    private static Change.Builder buildDocumentChange(ByteString key, DocumentRow row, StoredText text) {
        Change.Builder change =
                Change.newBuilder().setKey(key).setVersion(row.getVersion()).setLogTimeMillis(row.getLogTimeMillis());
        if (!row.hasHeader()) {
            return change.setKind(Change.Kind.DOCUMENT_TOMBSTONE);
        }
        if (row.hasDelta()) {
            change.setDelta(row.getDelta());
        }
        return text.addToChange(change)
                .setHeader(row.getHeader())
                .addAllReaders(row.getReaders().getValuesList())
                .setTextVersion(row.getTextVersion());
    }

    /** Passes the changes of {@code outcomes} to {@code visitor}, in lists that are never empty and have a bounded size. */
    public static void decodeChanges(WriteOutcomes outcomes, Consumer<List<Change>> visitor) {
        List<Change> changes = new ArrayList<>();
        long rowBytes = 0;
        for (RowChange change : outcomes.getChangesList()) {
            changes.add(decodeChange(change, outcomes.getLogTimeMillis()));
            rowBytes += change.getRow().size();
            if (rowBytes >= MAX_DECODED_ROW_BYTES) {
                visitor.accept(changes);
                changes = new ArrayList<>();
                rowBytes = 0;
            }
        }
        if (!changes.isEmpty()) {
            visitor.accept(changes);
        }
    }

    /** Returns the change of the feed for {@code change}. Its key and text are slices of the entry. */
    public static Change decodeChange(RowChange change, long logTimeMillis) {
        if (change.getRow().isEmpty()) {
            return createDeletionChange(
                    change.getKey(),
                    WorkspaceRow.newBuilder()
                            .setDeletedVersion(change.getVersion())
                            .setDeletedLogTimeMillis(logTimeMillis)
                            .build());
        }
        Change.Builder document = buildDocumentChange(
                change.getKey(), LogTables.decodeDocument(change.getRow()), StoredText.NONE.applyChange(change));
        // A store can have a lost document or its tombstone, so it must read what it replaces.
        if (!change.getPreviousLost()) {
            ByteString chunkList =
                    PreviousChunks.decodeChunkList(change, document.getHeader().getChunkList());
            document.setPrevious(change.getPrevious().toBuilder().setChunkList(chunkList));
        }
        return document.build();
    }

    /** Describes {@code replaced}, a document's row before a change. */
    public static PreviousDocument.Builder describePrevious(DocumentRow replaced) {
        PreviousDocument.Builder previous = PreviousDocument.newBuilder();
        if (replaced.hasHeader()) {
            ChunkList chunks = new ChunkList(replaced.getHeader().getChunkList());
            previous.setVersion(replaced.getVersion())
                    .setChunkCount(chunks.getChunkCount())
                    .setChunkList(chunks.toBytes())
                    .setTextVersion(replaced.getTextVersion())
                    .setBaseVersion(getBaseVersion(replaced))
                    .setBaseBytes(replaced.hasDelta() ? replaced.getDelta().getBaseBytes() : chunks.getEndByte());
        } else {
            previous.setTombstoneVersion(replaced.getVersion());
        }
        return previous;
    }

    public static Change createDeletionChange(ByteString workspaceKey, WorkspaceRow row) {
        return Change.newBuilder()
                .setKind(Change.Kind.WORKSPACE_DELETION)
                .setKey(workspaceKey)
                .setVersion(row.getDeletedVersion())
                .setLogTimeMillis(row.getDeletedLogTimeMillis())
                .build();
    }

    /** Returns true if the workspace was deleted and has not been reopened. */
    public static boolean isDeleted(WorkspaceRow row) {
        return row.getDeletedVersion() > row.getOpenedVersion();
    }

    public static WorkspaceState createWorkspaceState(WorkspaceRow row) {
        return WorkspaceState.newBuilder()
                .setLatestVersion(row.getLatestVersion())
                .setDeleted(isDeleted(row))
                .setOnlyDeleted(isDeleted(row) && row.getDeletedUnwritten())
                .setDeletedVersion(WorkspaceDeletions.getPublicVersion(row))
                .setDeletedTimeMillis(row.getDeletedTimeMillis())
                .setDocumentCount(row.getDocumentCount())
                .setChunkCount(row.getChunkCount())
                .build();
    }

    /** Returns {@code row}, or the absent row if a deletion of {@code workspace} has removed it. */
    public static DocumentRow hideIfDeleted(DocumentRow row, WorkspaceRow workspace) {
        return row.getVersion() > workspace.getDeletedVersion() ? row : DocumentRow.getDefaultInstance();
    }
}
