package com.worthwise.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FairPoolTest {
    private static final long CAPACITY = 128_000;

    private final FairPool pool = new FairPool(CAPACITY);

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 30})
    void smallTenantIsServedWhateverHeavyOnesHold(int heavyTenantCount) {
        SplittableRandom random = new SplittableRandom(heavyTenantCount);
        List<FairPool.Lease> leases = new ArrayList<>();
        int refusalCount = 0;
        for (int step = 0; step < 20_000; step++) {
            FairPool.Lease lease = tryAcquire(random.nextInt(heavyTenantCount), 1L << random.nextInt(19));
            if (lease == null) {
                refusalCount++;
            } else {
                leases.add(lease);
            }
            if (random.nextInt(4) == 0 && !leases.isEmpty()) {
                leases.remove(random.nextInt(leases.size())).close();
            }
            long largestAmount =
                    leases.stream().mapToLong(FairPool.Lease::getAmount).max().orElse(0);
            assertThat(pool.getUsedAmount()).isLessThanOrEqualTo(Math.max(CAPACITY, largestAmount + CAPACITY * 3 / 4));
            Objects.requireNonNull(tryAcquire("small", 500), "lease of the small tenant")
                    .close();
        }
        leases.forEach(FairPool.Lease::close);

        assertThat(refusalCount).isGreaterThan(1000);
        assertThat(pool.getUsedAmount()).isZero();
    }

    @Test
    void reserveGrantsAtMostItsCapacityWhileThePoolIsFull() {
        FairPool reserve = new FairPool(4000, 4000);
        pool.openLease().setAmount(CAPACITY);
        List<FairPool.Lease> leases = new ArrayList<>();
        for (int tenant = 0; tenant < 100; tenant++) {
            FairPool.Lease lease = pool.openLease();
            lease.setReserve(reserve);
            lease.tryAssignTenant(tenant);
            // The last eighth of the reserve is for smaller tenants.
            assertThat(lease.tryGrow(100)).isEqualTo(tenant < 35);
            leases.add(lease);
        }
        assertThat(pool.getUsedAmount()).isEqualTo(CAPACITY + 3500);

        leases.forEach(FairPool.Lease::close);
        assertThat(reserve.getUsedAmount()).isZero();
    }

    @Test
    void admitsOneOversizedLeaseAtATime() {
        FairPool.Lease first = Objects.requireNonNull(tryAcquire("a", 2 * CAPACITY));
        assertThat(tryAcquire("b", 2 * CAPACITY)).isNull();
        first.close();

        assertThat(first.tryGrow(1)).isFalse();
        assertThat(tryAcquire("b", 2 * CAPACITY)).isNotNull();
    }

    @Test
    void tenantIsLightOnlyBesideMuchHeavierOnes() {
        IntStream.range(0, 100).forEach(tenant -> tryAcquire(tenant, 1));
        assertThat(pool.isLightTenant("new")).isFalse();

        IntStream.range(0, 100).forEach(_ -> tryAcquire("heavy", 1));
        assertThat(Stream.of("new", 1, "heavy").map(pool::isLightTenant)).containsExactly(true, true, false);
    }

    private FairPool.@Nullable Lease tryAcquire(Object tenant, long amount) {
        FairPool.Lease lease = pool.openLease();
        if (lease.tryAssignTenant(tenant) && lease.tryGrow(amount)) {
            return lease;
        }
        lease.close();
        return null;
    }
}
