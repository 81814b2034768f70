package com.worthwise.store.postings;

import com.google.protobuf.ByteString;
import com.worthwise.keyword.analysis.Analysis;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.format.StoredFormat;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which documents of a replica have postings: those below {@code backfillKey}, or all if that is null. The others have none.
 *
 * <p>A second row of the same form has the documents whose postings follow {@link Analysis#EXTENDED}. It exists from cluster version 5.
 *
 * <pre>row = format version (4 bytes) | 1 and the backfill key, or 0</pre>
 */
public record PostingsCoverage(@Nullable ByteString backfillKey) {
    /** Earlier releases kept a queue in it. */
    static final Table TABLE = new Table("keyword", Table.Layout.QUEUE);

    public static final PostingsCoverage COMPLETE = new PostingsCoverage(null);
    static final PostingsCoverage EMPTY = new PostingsCoverage(ByteString.EMPTY);

    private static final byte[] KEY = {1};
    private static final byte[] EXTENDED_KEY = {2};
    private static final int FIXED_BYTES = Integer.BYTES + 1;

    /** Returns null if {@code rows} have no postings of the current format. */
    static @Nullable PostingsCoverage readCoverage(DatabaseReader rows) {
        byte[] row = rows.getValue(TABLE, KEY);
        if (row == null) {
            return null;
        }
        int version = ByteBuffer.wrap(row).getInt();
        StoredFormat.KEYWORD_POSTINGS.checkReadable(version, "the keyword postings");
        return version == StoredFormat.KEYWORD_POSTINGS.getCurrentVersion() ? parseRow(row) : null;
    }

    static PostingsCoverage readExtendedCoverage(DatabaseReader rows) {
        byte[] row = rows.getValue(TABLE, EXTENDED_KEY);
        return row == null ? EMPTY : parseRow(row);
    }

    static boolean isExtendedKey(byte[] key) {
        return Arrays.equals(key, EXTENDED_KEY);
    }

    /** Returns the analysis of a document, if this is the coverage of {@link Analysis#EXTENDED}. */
    Analysis selectAnalysis(ByteString documentKey) {
        return coversDocument(documentKey) ? Analysis.EXTENDED : Analysis.BASIC;
    }

    static PostingsCoverage parseRow(byte[] row) {
        return row[Integer.BYTES] == 0
                ? COMPLETE
                : new PostingsCoverage(ByteString.copyFrom(row, FIXED_BYTES, row.length - FIXED_BYTES));
    }

    public boolean coversDocument(ByteString documentKey) {
        return backfillKey == null || Keys.compareKeys(documentKey, backfillKey) < 0;
    }

    public boolean coversWorkspace(ByteString workspaceKey) {
        return backfillKey == null || (coversDocument(workspaceKey) && !backfillKey.startsWith(workspaceKey));
    }

    /** Makes this the coverage of the database that {@code batch} is written to. */
    public void putRow(WriteBatch batch) {
        putRow(batch, KEY);
    }

    /** The same for the coverage of {@link Analysis#EXTENDED}. */
    public void putExtendedRow(WriteBatch batch) {
        putRow(batch, EXTENDED_KEY);
    }

    private void putRow(WriteBatch batch, byte[] rowKey) {
        ByteString key = Objects.requireNonNullElse(backfillKey, ByteString.EMPTY);
        batch.put(
                TABLE,
                rowKey,
                ByteBuffer.allocate(FIXED_BYTES + key.size())
                        .putInt(StoredFormat.KEYWORD_POSTINGS.getCurrentVersion())
                        .put((byte) (backfillKey == null ? 0 : 1))
                        .put(key.toByteArray())
                        .array());
    }
}
