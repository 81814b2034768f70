package com.worthwise.store.postings;

import com.google.protobuf.ByteString;
import com.worthwise.extent.DocumentEntry;
import com.worthwise.extent.LayerSet;
import com.worthwise.extent.MergingCursor;
import com.worthwise.keyword.analysis.ChunkTerms;
import com.worthwise.keyword.analysis.KeywordDocument;
import com.worthwise.keyword.analysis.TitleChange;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A snapshot of the rows and the postings of a {@link PostingsDatabase}. */
public final class PostingsSnapshot implements Database.Snapshot {
    private final Database.Snapshot rows;
    private final LayerSet.View layers;
    private final PostingsCoverage coverage;
    private @Nullable PostingsCoverage extendedCoverage;
    private @Nullable MergingCursor entries;
    private ByteString changedWorkspaceKey = ByteString.EMPTY;
    private TitleChanges workspaceTitleChanges = new TitleChanges();
    private boolean closed;

    PostingsSnapshot(Database.Snapshot rows, LayerSet.View layers, PostingsCoverage coverage) {
        this.rows = rows;
        this.layers = layers;
        this.coverage = coverage;
    }

    /** Returns false if the postings should hold exactly {@code document}, and do not. It is fastest for ascending keys. */
    public synchronized boolean matchesDocument(KeywordDocument document) {
        if (closed) {
            throw LayerSet.createClosedFailure();
        }
        if (!coverage.coversDocument(document.key())) {
            return true;
        }
        extendedCoverage = extendedCoverage == null ? PostingsCoverage.readExtendedCoverage(rows) : extendedCoverage;
        Map<ChunkHash, Long> expectedDigests = new HashMap<>();
        for (KeywordDocument.Chunk chunk : document.listChunks(extendedCoverage.selectAnalysis(document.key()))) {
            expectedDigests.put(chunk.itemHash(), ChunkTerms.computeDigest(ByteBuffer.wrap(chunk.analyzeTerms())));
        }
        entries = entries == null ? layers.openCursor() : entries;
        byte[] key = document.key().toByteArray();
        if (!Arrays.equals(entries.getKey(), key)) {
            entries.seek(key);
        }
        if (!Arrays.equals(entries.getKey(), key)) {
            return expectedDigests.isEmpty();
        }
        DocumentEntry entry = entries.takeEntry();
        // Reading the title changes leaves the position of the cursor, which is costly in a large workspace.
        return (listDigests(entry, new TitleChanges()).equals(expectedDigests)
                        || listDigests(entry, readTitleChanges(entries, Keys.getWorkspaceKey(document.key())))
                                .equals(expectedDigests))
                && entry.inheritedHashes.isEmpty()
                && entry.version == document.version()
                && entry.access.equals(PostingsChanges.encodeAccess(document));
    }

    private static Map<ChunkHash, Long> listDigests(DocumentEntry entry, TitleChanges titleChanges) {
        Map<ChunkHash, Long> digests = new HashMap<>();
        for (byte[] item : entry.items) {
            boolean stored = PostingsItems.isStored(item);
            long digest =
                    stored ? PostingsItems.getPayload(item) : ChunkTerms.computeDigest(PostingsItems.getTerms(item));
            TitleChange change =
                    stored ? titleChanges.findChange(entry.getKey(), PostingsItems.getVersion(item)) : null;
            digests.put(DocumentEntry.getItemHash(item), change == null ? digest : change.applyToDigest(digest));
        }
        return digests;
    }

    private TitleChanges readTitleChanges(MergingCursor cursor, ByteString workspaceKey) {
        if (!workspaceKey.equals(changedWorkspaceKey)) {
            changedWorkspaceKey = workspaceKey;
            workspaceTitleChanges = new TitleChanges();
            ByteString prefix = workspaceKey.concat(ByteString.copyFrom(new byte[Long.BYTES]));
            cursor.seek(prefix.toByteArray());
            for (byte[] key = cursor.getKey();
                    key != null && ByteString.copyFrom(key).startsWith(prefix);
                    key = cursor.getKey()) {
                DocumentEntry entry = cursor.takeEntry();
                if (TitleChanges.isChange(key)) {
                    workspaceTitleChanges.addChange(
                            workspaceKey, new TitleChanges.Pending(entry.version, entry.access));
                }
            }
        }
        return workspaceTitleChanges;
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
        return rows.getValue(table, key);
    }

    @Override
    public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
        return rows.getValues(table, keys);
    }

    @Override
    public void enableReadAhead(Table table) {
        rows.enableReadAhead(table);
    }

    @Override
    public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
        return rows.openCursor(table, startKey, endKey);
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            layers.close();
            rows.close();
        }
    }
}
