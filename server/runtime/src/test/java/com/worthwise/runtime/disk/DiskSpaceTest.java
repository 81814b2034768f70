package com.worthwise.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiskSpaceTest {
    @Test
    void writtenPartOfAReservationCountsOnce() {
        AtomicLong freeBytes = new AtomicLong(1300);
        DiskSpace space = new DiskSpace(freeBytes::get, () -> 2500);

        try (DiskSpace.Reservation reservation = space.reserveForRewrite(1000, "run a test")) {
            assertThat(space.getRewriteBytes()).isEqualTo(200);
            freeBytes.set(700);
            reservation.checkSpace(600);
            assertThat(space.getRewriteBytes()).isEqualTo(200);
            freeBytes.set(250);
            reservation.checkSpace(1050);
            assertThat(space.getRewriteBytes()).isEqualTo(150);
        }

        assertThat(space.getRewriteBytes()).isEqualTo(150);
    }
}
