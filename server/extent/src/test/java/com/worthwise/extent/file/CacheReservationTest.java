package com.worthwise.extent.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CacheReservationTest {
    private static final long CAPACITY_BYTES = 1 << 20;

    private final ExtentMetrics metrics = new ExtentMetrics(new SimpleMeterRegistry(), "test.");
    private final SectionCache cache = new SectionCache(() -> CAPACITY_BYTES, metrics);
    private final AtomicInteger releaseCount = new AtomicInteger();

    @Test
    void onlyAMuchMoreUsefulReservationReplacesAnother() {
        CacheReservation first = requestMemory(100, CAPACITY_BYTES * 3 / 4);
        assertThat(requestMemory(200, CAPACITY_BYTES * 3 / 4).isGranted()).isFalse();
        assertThat(first.isGranted()).isTrue();

        CacheReservation frequent = requestMemory(1000, CAPACITY_BYTES * 3 / 4);

        assertThat(frequent.isGranted()).isTrue();
        assertThat(first.isGranted()).isFalse();
        assertThat(releaseCount).hasValue(1);
        frequent.close();
        frequent.requestMemory(1, 100);
        assertThat(metrics.cacheBytes).hasValue(0);
    }

    @Test
    void reservationThatOutgrowsTheCacheIsReleased() {
        CacheReservation reservation = requestMemory(100, CAPACITY_BYTES / 2);

        reservation.resizeMemory(2 * CAPACITY_BYTES);

        assertThat(releaseCount).hasValue(1);
        assertThat(metrics.cacheBytes).hasValue(0);
    }

    private CacheReservation requestMemory(int searchCount, long sizeBytes) {
        CacheReservation reservation = createReservation();
        IntStream.range(0, searchCount).forEach(_ -> reservation.recordSearch());
        reservation.requestMemory(sizeBytes, 100);
        return reservation;
    }

    private CacheReservation createReservation() {
        return new CacheReservation(cache, releaseCount::incrementAndGet);
    }
}
