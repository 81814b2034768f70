package com.worthwise.log.erasure;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.log.rows.StoredText;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Overwrites the text that edits have removed from the base texts of one replica, and the unusable fields of older tombstones, in
 * steps of bounded size.
 */
public final class BaseTextEraser {
    /** The compressed text that a step can write, which delays the commands of the partition. */
    private static final int STEP_TEXT_BYTES = 512 << 10;

    private static final int STEP_ROW_COUNT = 16_384;
    private static final int STEP_ROW_BYTES = 8 << 20;

    /** The uncompressed size of the base texts that are read in one batch. */
    private static final int READ_BATCH_BYTES = 256 << 10;

    /** A base text can have more than its chunks. */
    private static final int READ_BATCH_TEXT_COUNT = 32;

    private final Database database;

    /** The base texts to replace, the tombstones to rewrite, and the start key of the next step, or null after the last row. */
    public record Step(
            List<Replacement> replacements,
            List<ByteString> tombstoneKeys,
            @Nullable ByteString nextKey) implements ErasureStep {}

    /** A base text without the text that {@code textVersion} does not use. */
    public record Replacement(ByteString documentKey, long baseVersion, long textVersion, ByteString basePage) {}

    private record Candidate(ByteString key, DocumentRow row) {}

    public BaseTextEraser(Database database) {
        this.database = database;
    }

    /**
     * Blocks while it examines the documents from {@code startKey}. Thread-safe.
     *
     * @param erasedVersion the live documents up to this version have no unused text, and are skipped
     */
    public static Step prepareStep(PartitionReader snapshot, ByteString startKey, long erasedVersion) {
        List<Replacement> replacements = new ArrayList<>();
        List<ByteString> tombstoneKeys = new ArrayList<>();
        List<Candidate> candidates = new ArrayList<>();
        ByteString nextKey = null;
        byte[] liveVersion = new byte[Long.BYTES];
        long rowBytes = 0;
        long candidateBytes = 0;
        long replacementBytes = 0;
        try (DatabaseReader.Cursor rows =
                snapshot.getDatabase().openCursor(LogTables.ROWS, startKey.toByteArray(), LogTables.UNBOUNDED)) {
            for (int rowCount = 0; rows.advance(); rowCount++) {
                if (rowCount == STEP_ROW_COUNT || rowBytes >= STEP_ROW_BYTES || replacementBytes >= STEP_TEXT_BYTES) {
                    nextKey = UnsafeByteOperations.unsafeWrap(rows.getKey());
                    break;
                }
                // The row of a workspace has other bytes there, and is skipped in either case.
                rows.readValue(liveVersion);
                long version = LogTables.decodeLong(liveVersion);
                if (version != 0 && version <= erasedVersion) {
                    continue;
                }
                ByteString key = UnsafeByteOperations.unsafeWrap(rows.getKey());
                if (LogTables.isWorkspaceKey(key)) {
                    continue;
                }
                byte[] value = rows.getValue();
                rowBytes += value.length;
                DocumentRow row = LogTables.decodeDocument(value);
                if (row.getVersion() != 0 && !row.hasHeader() && Long.BYTES + row.getSerializedSize() < value.length) {
                    tombstoneKeys.add(key);
                }
                if (row.hasDelta()) {
                    candidates.add(new Candidate(key, row));
                    candidateBytes += value.length + row.getDelta().getBaseBytes();
                }
                if (candidateBytes >= READ_BATCH_BYTES || candidates.size() == READ_BATCH_TEXT_COUNT) {
                    replacementBytes += eraseCandidates(snapshot, candidates, replacements);
                    candidateBytes = 0;
                }
            }
        }
        eraseCandidates(snapshot, candidates, replacements);
        return new Step(replacements, tombstoneKeys, nextKey);
    }

    /** Empties {@code candidates}, and returns the bytes that it has added to {@code replacements}. */
    private static long eraseCandidates(
            PartitionReader snapshot, List<Candidate> candidates, List<Replacement> replacements) {
        List<@Nullable ByteString> pages = snapshot.readIntactTextValues(candidates.stream()
                .map(candidate -> candidate.key().toByteArray())
                .toList());
        long addedBytes = 0;
        for (int index = 0; index < candidates.size(); index++) {
            Candidate candidate = candidates.get(index);
            ByteString stored = pages.get(index);
            ByteString erased = stored == null ? null : eraseUnusedText(candidate.row(), stored);
            if (erased != null && !erased.equals(stored)) {
                replacements.add(new Replacement(
                        candidate.key(),
                        Changes.getBaseVersion(candidate.row()),
                        candidate.row().getTextVersion(),
                        erased));
                addedBytes += erased.size();
            }
        }
        candidates.clear();
        return addedBytes;
    }

    /** Returns {@code text} without what {@code row} does not use, which the member that supplied it can still have. */
    public static StoredText eraseUnusedText(DocumentRow row, StoredText text) {
        ByteString base = text.page();
        return base == null || !row.hasDelta() ? text : new StoredText(eraseUnusedText(row, base), text.literals());
    }

    private static ByteString eraseUnusedText(DocumentRow row, ByteString base) {
        return TextDeltas.eraseUnusedText(base, new ChunkList(row.getHeader().getChunkList()), row.getDelta());
    }

    /** Writes the base texts of {@code step} that no write has replaced meanwhile. Call it on the group's event loop. */
    public void commitStep(Step step) {
        WriteBatch batch = new WriteBatch();
        for (Replacement replacement : step.replacements()) {
            byte[] key = replacement.documentKey().toByteArray();
            DocumentRow row = LogTables.decodeDocument(database.getValue(LogTables.ROWS, key));
            if (Changes.getBaseVersion(row) == replacement.baseVersion()) {
                // A concurrent pass can have erased what a later delta has dropped, which must not return.
                ByteString page = row.getTextVersion() == replacement.textVersion()
                        ? replacement.basePage()
                        : eraseUnusedText(row, replacement.basePage());
                batch.put(LogTables.TEXTS, key, page.toByteArray());
            }
        }
        for (ByteString tombstoneKey : step.tombstoneKeys()) {
            byte[] key = tombstoneKey.toByteArray();
            DocumentRow row = LogTables.decodeDocument(database.getValue(LogTables.ROWS, key));
            if (row.getVersion() != 0) {
                LogTables.putDocument(batch, key, row, row, StoredText.NONE);
            }
        }
        if (!batch.getMutations().isEmpty()) {
            database.write(batch);
        }
    }
}
