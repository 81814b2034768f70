package com.worthwise.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowCacheTest {
    private static final int CAPACITY_BYTES = 1 << 20;
    private static final int MIN_MEAN_RECORD_BYTES = 128;
    private static final int KEY_BYTES = 90;

    private final RowCache cache = new RowCache(CAPACITY_BYTES, 0, MIN_MEAN_RECORD_BYTES, ByteBuffer::allocate);

    /** Small values fill the index first, and large ones the slabs. */
    @ParameterizedTest
    @CsvSource({"16384,8", "16384,1200", "131072,600", "1048576,300", "9000000,40000"})
    void returnsOnlyTheLatestValueOfTheSameKeyAndNamespace(int capacityBytes, int maxValueBytes) {
        AtomicLong allocatedBytes = new AtomicLong();
        RowCache tested = new RowCache(capacityBytes / 4, capacityBytes * 3 / 4, MIN_MEAN_RECORD_BYTES, sizeBytes -> {
            allocatedBytes.addAndGet(sizeBytes);
            return ByteBuffer.allocateDirect(sizeBytes);
        });
        SplittableRandom random = new SplittableRandom(capacityBytes + maxValueBytes);
        byte[][][] values = new byte[3][300][];
        int hitCount = 0;
        for (int step = 0; step < 60_000; step++) {
            if (step % 2000 == 0) {
                long maxBorrowedBytes = random.nextInt(capacityBytes);
                tested.limitBorrowedBytes(maxBorrowedBytes);
                assertThat(tested.getBorrowedBytes()).isLessThanOrEqualTo(maxBorrowedBytes);
            }
            int namespace = random.nextInt(values.length);
            int index = random.nextInt(1 + random.nextInt(values[0].length));
            RowKey key = createKey(index);
            tested.prefetchRows(namespace, new RowKey[] {key, createKey(step)});
            byte[] cached = tested.findValue(namespace, key);
            byte[] expected = values[namespace][index];
            if (cached != null) {
                assertThat(Arrays.equals(cached, expected)).isTrue();
                assertThat(RowCache.isAbsent(cached)).isEqualTo(RowCache.isAbsent(expected));
                hitCount++;
            }
            if (expected == null || random.nextInt(3) == 0) {
                byte[] value = random.nextInt(6) == 0 ? RowCache.ABSENT : new byte[random.nextInt(maxValueBytes)];
                random.nextBytes(value);
                values[namespace][index] = value;
                tested.updateValue(namespace, key, value);
            } else if (cached == null) {
                tested.putValue(namespace, key, expected);
            }
        }
        assertThat(hitCount).isGreaterThan(1000);
        assertThat(allocatedBytes.get()).isLessThanOrEqualTo(capacityBytes + 128);
    }

    @Test
    void keepsUnreadRowsWhileReplacedValuesLeaveRoom() {
        int rowCount = CAPACITY_BYTES / 400;
        IntStream.range(0, rowCount).forEach(index -> cache.putValue(1, createKey(index), new byte[260]));

        for (int step = 0; step < 20_000; step++) {
            cache.updateValue(1, createKey(0), new byte[step % 2 * 1000]);
        }

        assertThat(countCachedRows(rowCount)).isEqualTo(rowCount);
    }

    @Test
    void keepsFrequentRowsAmongRowsThatAreReadOnce() {
        int rowCount = CAPACITY_BYTES / 600;
        IntStream.range(0, rowCount).forEach(index -> cache.putValue(1, createKey(index), new byte[260]));

        for (int step = 0; step < 50_000; step++) {
            if (step % 1000 == 0) {
                assertThat(countCachedRows(rowCount)).isGreaterThan(rowCount * 99L / 100);
            }
            cache.putValue(2, createKey(step), new byte[260]);
        }

        assertThat(cache.findValue(2, createKey(49_999))).isNotNull();
    }

    @Test
    void borrowsOnlyWhatItsRowsNeed() {
        RowCache borrower =
                new RowCache(CAPACITY_BYTES, 3L * CAPACITY_BYTES, MIN_MEAN_RECORD_BYTES, ByteBuffer::allocate);
        IntStream.range(0, 7000).forEach(index -> borrower.putValue(1, createKey(index), new byte[280]));
        assertThat(borrower.getBorrowedBytes()).isZero();

        borrower.limitBorrowedBytes(3L * CAPACITY_BYTES);
        IntStream.range(0, 7000).forEach(index -> borrower.putValue(1, createKey(index), new byte[280]));

        assertThat(borrower.getBorrowedBytes()).isBetween((long) CAPACITY_BYTES, 3L * CAPACITY_BYTES / 2);
        assertThat(IntStream.range(0, 7000)).allMatch(index -> borrower.findValue(1, createKey(index)) != null);
    }

    private long countCachedRows(int rowCount) {
        return IntStream.range(0, rowCount)
                .filter(index -> cache.findValue(1, createKey(index)) != null)
                .count();
    }

    private static RowKey createKey(int index) {
        return new RowKey(ByteBuffer.allocate(KEY_BYTES).putInt(index).array());
    }
}
