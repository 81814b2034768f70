package com.worthwise.log.versionmap;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.protocol.Keys;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkspaceTableTest {
    private static final int BUDGET_BYTES = 512 << 10;

    private final WorkspaceBudget budget = new WorkspaceBudget(BUDGET_BYTES);
    private final WorkspaceTable table = new WorkspaceTable(budget);

    @Test
    void returnsOnlyTheLatestRowOfTheSameWorkspaceWhileItEvicts() {
        SplittableRandom random = new SplittableRandom(1);
        long[] versions = new long[8000];
        int hitCount = 0;
        for (int step = 1; step <= 100_000; step++) {
            int index = random.nextInt(versions.length);
            if (random.nextBoolean()) {
                versions[index] = step;
                table.putRow(createKey(index), createRow(step), true);
                assertThat(table.findRow(createKey(index))).isEqualTo(createRow(step));
            } else if (table.findRow(createKey(index)) != null) {
                assertThat(table.findRow(createKey(index))).isEqualTo(createRow(versions[index]));
                hitCount++;
            }
        }
        assertThat(hitCount).isBetween(10_000, 35_000);
    }

    @Test
    void keepsTheWorkspacesInUse() {
        putRows(table, 1000, 20_000);
        putRows(table, 0, 500);

        for (int start = 20_000; start < 60_000; start += 1000) {
            assertThat(countRows(table, 0, 500)).isEqualTo(500);
            putRows(table, start, start + 1000);
        }
    }

    @Test
    void givesALaterTableItsShare() {
        WorkspaceTable later = new WorkspaceTable(budget);
        putRows(table, 0, 10_000);
        for (int start = 0; start < 20_000; start += 100) {
            putRows(later, start, start + 100);
            putRows(table, 10_000 + start, 10_100 + start);
        }

        assertThat(countRows(later, 0, 20_000)).isGreaterThan(countRows(table, 0, 30_000) * 3 / 4);
    }

    private static void putRows(WorkspaceTable target, int startIndex, int endIndex) {
        IntStream.range(startIndex, endIndex).forEach(index -> target.putRow(createKey(index), createRow(1), true));
    }

    private static long countRows(WorkspaceTable target, int startIndex, int endIndex) {
        return IntStream.range(startIndex, endIndex)
                .filter(index -> target.findRow(createKey(index)) != null)
                .count();
    }

    private static ByteString createKey(int index) {
        return Keys.createWorkspaceKey("w".repeat(index % 100) + index);
    }

    private static WorkspaceRow createRow(long version) {
        return WorkspaceRow.newBuilder().setLatestVersion(version).build();
    }
}
