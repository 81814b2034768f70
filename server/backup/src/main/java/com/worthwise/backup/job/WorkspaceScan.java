package com.worthwise.backup.job;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.state.BackupDocuments;
import com.worthwise.log.state.LogTables;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One pass over the blocks of a chain, from the newest to the oldest, that yields the last row of each document of one
 * workspace with all of its text. An increment omits the text that an earlier block has, so such a row waits for it.
 *
 * <p>The pass remembers the documents that it has seen. When they exceed {@code maxBytes}, it lowers its end key, and leaves
 * the rest to another pass. It can have yielded some of those already. For one thread at a time.
 */
final class WorkspaceScan {
    private static final int ENTRY_OVERHEAD_BYTES = 100;
    private static final ByteString YIELDED_TOMBSTONE = ByteString.EMPTY;
    private static final ByteString YIELDED_DOCUMENT = ByteString.copyFrom(new byte[] {1});
    private static final ByteString LOST_DOCUMENT = ByteString.copyFrom(new byte[] {2});

    private final ByteString workspaceKey;
    private final long maxBytes;

    /** Each value is one of the constants above, or a serialized {@link CopyBatch.Document} that lacks text. */
    private final NavigableMap<ByteString, ByteString> documentsByKey = new TreeMap<>(Keys::compareKeys);

    private KeyRange range;
    private WorkspaceRow workspace = WorkspaceRow.getDefaultInstance();
    private long usedBytes;

    WorkspaceScan(ByteString workspaceKey, KeyRange range, long maxBytes) {
        this.workspaceKey = workspaceKey;
        this.range = range;
        this.maxBytes = maxBytes;
    }

    /** Returns the documents that {@code batch} completes. */
    List<CopyBatch.Document> scanBatch(CopyBatch batch) {
        if (workspace.getLatestVersion() == 0) {
            batch.getWorkspacesList().stream()
                    .filter(entry -> entry.getKey().equals(workspaceKey))
                    .forEach(entry -> workspace = entry.getRow());
        }
        List<CopyBatch.Document> completed = new ArrayList<>();
        for (CopyBatch.Document document : batch.getDocumentsList()) {
            if (KeyRanges.containsKey(range, document.getKey())
                    && document.getRow().getVersion() > workspace.getDeletedVersion()) {
                scanDocument(document, completed);
            }
        }
        while (usedBytes > maxBytes && documentsByKey.size() > 1) {
            Map.Entry<ByteString, ByteString> last = documentsByKey.pollLastEntry();
            usedBytes -= ENTRY_OVERHEAD_BYTES
                    + last.getKey().size()
                    + last.getValue().size();
            range = range.toBuilder().setEndKey(last.getKey()).build();
        }
        return completed;
    }

    /** Returns the keys that this pass covers. */
    KeyRange getRange() {
        return range;
    }

    /** Returns the default instance if the workspace was never written. */
    WorkspaceRow getWorkspace() {
        return workspace;
    }

    long countLiveDocuments() {
        return documentsByKey.values().stream().filter(YIELDED_DOCUMENT::equals).count();
    }

    /** After the last batch, returns the number of documents that the log had lost when it was backed up. */
    long countLostDocuments() {
        return documentsByKey.values().stream()
                .filter(value -> value.equals(LOST_DOCUMENT) || value.size() > 1)
                .count();
    }

    private void scanDocument(CopyBatch.Document document, List<CopyBatch.Document> completed) {
        ByteString known = documentsByKey.get(document.getKey());
        if (known != null && known.size() <= 1) {
            return;
        }
        CopyBatch.Document merged = known == null
                ? document
                : BackupDocuments.addEarlierText(LogTables.parseMessage(CopyBatch.Document.parser(), known), document);
        ByteString value;
        if (merged.getRow().getLost()) {
            value = LOST_DOCUMENT;
        } else if (BackupDocuments.hasWholeText(merged)) {
            completed.add(merged);
            value = merged.getRow().hasHeader() ? YIELDED_DOCUMENT : YIELDED_TOMBSTONE;
        } else {
            value = merged.toByteString();
        }
        // The key is copied, because it shares the bytes of its batch.
        documentsByKey.put(ByteString.copyFrom(document.getKey().toByteArray()), value);
        usedBytes += value.size()
                + (known == null ? ENTRY_OVERHEAD_BYTES + document.getKey().size() : -known.size());
    }
}
