package com.worthwise.runtime.disk;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.BackgroundBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Reads every row of a database once, in short steps. The database checks the checksums of what it reads, so corruption
 * in rows that no request touches is found while another replica still has them. For use by one thread at a time.
 */
public final class ScrubPass {
    public static final int STEP_BYTES = 1 << 20;
    public static final int BYTES_PER_SECOND = 4 << 20;

    /** The rate of a pass while other work uses the node's background budget. */
    private static final int MIN_BYTES_PER_SECOND = 1 << 20;

    private static final int MAX_DAMAGED_VALUES_PER_STEP = 16;
    private static final byte[] EMPTY = {};

    private final DatabaseReader database;
    private final List<Table> tables;
    private int tableIndex;
    private byte[] nextKey = EMPTY;

    /** A row whose key is readable and whose value is not. Overwriting the row repairs it. */
    public record DamagedValue(Table table, ByteString key, DiskException failure) {}

    public ScrubPass(DatabaseReader database, List<Table> tables) {
        this.database = database;
        this.tables = tables;
    }

    /** Charges one step, and returns the delay of the next, which is at least {@code minDelay}. */
    public static Duration chargeStep(BackgroundBudget budget, Duration minDelay) {
        return Collections.max(List.of(minDelay, budget.chargeStep(STEP_BYTES, MIN_BYTES_PER_SECOND)));
    }

    public boolean isFinished() {
        return tableIndex == tables.size();
    }

    /** Reads about {@link #STEP_BYTES} and returns the damaged values. Any other damage is thrown as CORRUPT. */
    public List<DamagedValue> runStep() {
        List<DamagedValue> damagedValues = new ArrayList<>();
        long byteCount = 0;
        for (; !isFinished(); tableIndex++, nextKey = EMPTY) {
            Table table = tables.get(tableIndex);
            try (DatabaseReader.Cursor cursor = database.openCursor(table, nextKey, EMPTY)) {
                while (cursor.advance()) {
                    nextKey = cursor.getKey();
                    if (byteCount >= STEP_BYTES || damagedValues.size() == MAX_DAMAGED_VALUES_PER_STEP) {
                        return damagedValues;
                    }
                    try {
                        byteCount += nextKey.length + cursor.readValue(EMPTY);
                    } catch (DiskException e) {
                        if (e.getKind() != DiskException.Kind.CORRUPT) {
                            throw e;
                        }
                        damagedValues.add(new DamagedValue(table, ByteString.copyFrom(nextKey), e));
                    }
                }
            }
        }
        return damagedValues;
    }
}
