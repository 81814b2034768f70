package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.ReaderListInterning;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.ChunkReference;
import com.worthwise.protocol.message.MetadataRow;
import com.worthwise.protocol.message.PreviousDocument;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.ValueCache;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.store.ChangeBatch;
import com.worthwise.store.ChangeBatch.DocumentChange;
import com.worthwise.store.DocumentRows;
import com.worthwise.store.VerificationReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one text replica. An apply reads at most the document row, and the join of a search only the text table. A change
 * writes only the rows whose version it changes, so a patch leaves the text rows as they are, and a delta the base.
 *
 * <pre>
 * documents: document key -> row prefix | {@link TextLayout}
 * pages:     document key -> {@link TextRow} of the base text
 *            document key | 0 -> {@link TextRow} of the delta, if the two versions differ
 *            document key | 1 | block index (2 bytes) -> {@link TextRow} of one block of a long base text
 * </pre>
 */
final class TextStore {
    static final Table DOCUMENTS = new Table("documents", Table.Layout.WRITE_MOSTLY_VALUES, "text_documents")
            .withInterning(new ReaderListInterning(_ -> TextLayout.METADATA_OFFSET, MetadataRow.READERS_FIELD_NUMBER));
    static final Table TEXTS = new Table("pages", Table.Layout.LARGE_VALUES);

    private final DatabaseReader database;
    /** Text by document key and chunk hash. The hash determines the text, so a write invalidates nothing. */
    private final ValueCache chunkCache;

    TextStore(DatabaseReader database, ValueCache chunkCache) {
        this.database = database;
        this.chunkCache = chunkCache;
    }

    void applyChanges(ChangeBatch batch, WriteBatch mutations) {
        for (DocumentChange change : batch.changes()) {
            Change document = change.change();
            byte[] key = change.key();
            TextLayout previous = getPreviousLayout(change);
            TextLayout next = change.isTombstone() ? TextLayout.ABSENT : TextLayout.fromDocument(document);
            if (previous.hasDelta() && !next.hasDelta()) {
                mutations.delete(TEXTS, TextDeltas.createRowKey(key));
            }
            for (int index = next.blockCount(); index < previous.blockCount(); index++) {
                mutations.delete(TEXTS, BaseRows.createBlockKey(key, index));
            }
            if (change.isTombstone()) {
                mutations.delete(DOCUMENTS, key);
                mutations.delete(TEXTS, key);
                continue;
            }
            mutations.put(DOCUMENTS, key, next.encodeRow(document));
            if (previous.baseVersion() != next.baseVersion()) {
                requireText(document.hasPageText(), document);
                BaseRows.putBase(mutations, key, TextRow.createBaseRow(document), next.blockCount());
            }
            if (next.hasDelta() && previous.textVersion() != next.textVersion()) {
                requireText(document.getDelta().hasLiterals(), document);
                mutations.put(
                        TEXTS,
                        TextDeltas.createRowKey(key),
                        TextRow.createDeltaRow(document).encodeRow());
            }
        }
    }

    static TextLayout getPreviousLayout(DocumentChange change) {
        PreviousDocument previous = change.previous();
        if (previous != null) {
            return new TextLayout(
                    previous.getTextVersion(),
                    previous.getBaseVersion(),
                    BaseRows.countBlocks(previous.getBaseBytes()));
        }
        byte[] previousRow = change.previousRow();
        return previousRow == null ? TextLayout.ABSENT : TextLayout.parseRow(previousRow);
    }

    void compareDocument(DatabaseReader snapshot, Change document, byte[] documentRow, VerificationReport report) {
        byte[] key = document.getKey().toByteArray();
        snapshot.enableReadAhead(TEXTS);
        byte[] base = snapshot.getValue(TEXTS, key);
        byte[] delta = snapshot.getValue(TEXTS, TextDeltas.createRowKey(key));
        TextLayout stored = TextLayout.parseRow(documentRow);
        TextLayout expected = TextLayout.fromDocument(document);
        if (base == null || (delta == null && document.hasDelta())) {
            report.addMissing(document.getKey(), "a text row is absent");
        } else if (!hasBaseText(snapshot, base, document)
                || !Arrays.equals(
                        delta,
                        document.hasDelta() ? TextRow.createDeltaRow(document).encodeRow() : null)) {
            report.addMismatched(document.getKey(), "the text or the chunk list differs");
        } else if (stored.textVersion() != expected.textVersion() || stored.baseVersion() != expected.baseVersion()) {
            report.addMismatched(document.getKey(), "stored=" + stored + " log=" + expected);
        } else if (TextLayout.hasMetadata(documentRow)
                && !TextLayout.parseMetadata(documentRow).equals(TextLayout.selectMetadata(document))) {
            report.addMismatched(document.getKey(), "the title, attributes or readers differ");
        }
    }

    static boolean hasBaseText(DatabaseReader snapshot, byte[] baseRow, Change document) {
        byte[] key = document.getKey().toByteArray();
        try {
            TextRow head = TextRow.parseRow(baseRow);
            TextRow base = BaseRows.joinBase(snapshot, key, head);
            return base != null
                    && base.isBaseOf(document)
                    && snapshot.getValue(TEXTS, BaseRows.createBlockKey(key, head.blockCount())) == null;
        } catch (DiskException e) {
            throw e;
        } catch (RuntimeException _) {
            // A row cannot be parsed or decompressed.
            return false;
        }
    }

    /** Returns the whole stored document, or an empty change. Throws UNAVAILABLE if it changes meanwhile. Thread-safe. */
    Change readDocument(ByteString documentKey) {
        return readDocument(documentKey, false);
    }

    /** The same. With {@code needsChunkList}, a row of an earlier release, which has no metadata, gets a header too. */
    Change readDocument(ByteString documentKey, boolean needsChunkList) {
        byte[] key = documentKey.toByteArray();
        byte[] row = database.getValue(DOCUMENTS, key);
        if (row == null) {
            return Change.getDefaultInstance();
        }
        TextRow head = BaseRows.findRow(database, key);
        TextRow base = head == null ? null : BaseRows.joinBase(database, key, head);
        TextRow delta = BaseRows.findRow(database, TextDeltas.createRowKey(key));
        if (base == null || !Arrays.equals(row, database.getValue(DOCUMENTS, key))) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "the document changed while it was read");
        }
        Change.Builder document = Change.newBuilder()
                .setVersion(DocumentRows.getVersion(row))
                .setTextVersion(TextLayout.parseRow(row).textVersion())
                .setPageText(base.content());
        if (delta != null) {
            document.setDelta(delta.parseDelta());
        }
        if (TextLayout.hasMetadata(row) || needsChunkList) {
            MetadataRow metadata =
                    TextLayout.hasMetadata(row) ? TextLayout.parseMetadata(row) : MetadataRow.getDefaultInstance();
            document.addAllReaders(metadata.getReadersList())
                    .setHeader(metadata.getHeader().toBuilder()
                            .setChunkList(
                                    (delta == null ? base : delta).chunks().toBytes()));
        }
        return document.build();
    }

    /** Returns the text of each chunk. That of a chunk which its document no longer has is empty unless it is cached. */
    List<ByteString> readChunks(List<ChunkReference> chunks) {
        List<byte[]> cacheKeys = new ArrayList<>(chunks.size());
        chunks.forEach(chunk -> cacheKeys.add(createCacheKey(chunk)));
        List<byte @Nullable []> cachedTexts = new ArrayList<>(chunkCache.findValues(cacheKeys));
        List<ChunkReference> missingChunks = new ArrayList<>();
        for (int index = 0; index < chunks.size(); index++) {
            if (chunks.get(index).getChunkHash().isEmpty()) {
                // It is the keyword candidate of a document without text.
                cachedTexts.set(index, new byte[0]);
            } else if (cachedTexts.get(index) == null) {
                missingChunks.add(chunks.get(index));
            }
        }
        byte[][] storedTexts = ChunkTextRead.readChunks(database, missingChunks);
        List<ByteString> texts = new ArrayList<>(chunks.size());
        for (int index = 0, storedIndex = 0; index < chunks.size(); index++) {
            byte[] text = cachedTexts.get(index);
            if (text == null) {
                text = storedTexts[storedIndex++];
                if (text.length > 0) {
                    chunkCache.putValue(cacheKeys.get(index), text);
                }
            }
            texts.add(UnsafeByteOperations.unsafeWrap(text));
        }
        return texts;
    }

    private static byte[] createCacheKey(ChunkReference chunk) {
        byte[] key = new byte[ChunkHash.BYTES + chunk.getDocumentKey().size()];
        chunk.getChunkHash().copyTo(key, 0);
        chunk.getDocumentKey().copyTo(key, ChunkHash.BYTES);
        return key;
    }

    /** The log omits only text that this replica must have. */
    private static void requireText(boolean present, Change document) {
        if (!present) {
            throw new DiskException(
                    DiskException.Kind.CORRUPT,
                    "no stored text has textVersion=" + document.getTextVersion() + ": documentKey="
                            + KeyRanges.formatKey(document.getKey()),
                    null);
        }
    }
}
