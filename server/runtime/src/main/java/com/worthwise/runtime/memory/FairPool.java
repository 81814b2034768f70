package com.worthwise.runtime.memory;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Shares a capacity, such as bytes or requests, among tenants, and refuses the heaviest first. Thread-safe.
 *
 * <p>A tenant may hold three times the unused capacity. So the limit falls as the pool fills, and some capacity always
 * remains for a newcomer. The last eighth is for small tenants alone. One lease at a time may exceed the limit, if the
 * others leave half of the pool unused, so that every valid request can succeed.
 *
 * <p>The tenants of one owner may together hold twice the unused capacity, and each a sixteenth of the pool in any case.
 *
 * <p>The leases of one client, whatever their tenants, may hold four times the unused capacity, and seven times for a small
 * tenant. A client with at most a sixteenth of the pool may use half of the last eighth. Its lease may also exceed the
 * limit while the others hold four fifths, which is the share of one client's large tenants.
 *
 * <p>A lease can have a reserve, which is another pool. It is granted whatever the other leases hold, as long as the reserve
 * has capacity for it. Its amount counts here too, so the reserves add to the capacity only while this pool is full.
 */
public final class FairPool {
    private static final int UNUSED_CAPACITY_FACTOR = 3;
    private static final int OWNER_UNUSED_CAPACITY_FACTOR = 2;
    private static final int OWNER_EXEMPT_DIVISOR = 16;
    private static final int CLIENT_UNUSED_CAPACITY_FACTOR = 4;
    private static final int SMALL_CLIENT_DIVISOR = 16;
    private static final int RESERVE_DIVISOR = 8;
    private static final int SMALL_TENANT_DIVISOR = 128;
    private static final int UNASSIGNED_LEASE_DIVISOR = 8;
    private static final int LIGHT_TENANT_DIVISOR = 4;

    private final long capacity;
    private final long maxOversizedSum;
    private final Map<Object, Account> accountsByTenant = new HashMap<>();
    private final Map<Object, Account> accountsByOwner = new HashMap<>();
    private final Map<Object, Account> accountsByClient = new HashMap<>();
    private long usedAmount;
    /** The sum of the squares of the accounts' amounts. */
    private double squareSum;

    private @Nullable Lease oversizedLease;
    /** The part of the oversized lease that counts against small tenants: at most half of what the others had left. */
    private long maxCountedOversizedAmount;

    private static final class Account {
        final @Nullable Object tenant;

        @Nullable
        Account owner;

        long amount;
        int leaseCount;

        Account(@Nullable Object tenant) {
            this.tenant = tenant;
        }
    }

    /** Creates a pool in which the lease that exceeds the limit has no bound. */
    public FairPool(long capacity) {
        this(capacity, Long.MAX_VALUE);
    }

    /**
     * Creates a pool in which a lease exceeds the limit only while all leases together hold at most {@code maxOversizedSum}. The
     * excess is then known to fit, so it does not count against other owners.
     */
    public FairPool(long capacity, long maxOversizedSum) {
        this.capacity = capacity;
        this.maxOversizedSum = maxOversizedSum;
    }

    /** Returns an empty lease. Until {@link Lease#tryAssignTenant}, a tiny one is a tenant of its own, and larger ones are one tenant. */
    public Lease openLease() {
        return new Lease();
    }

    public long getCapacity() {
        return capacity;
    }

    public synchronized long getUsedAmount() {
        return usedAmount;
    }

    /** Returns true if most of what is used belongs to tenants that hold several times as much as {@code tenant}. */
    public synchronized boolean isLightTenant(Object tenant) {
        Account account = accountsByTenant.get(tenant);
        long amount = Math.max(1, account == null ? 0 : account.amount);
        return usedAmount > 0 && LIGHT_TENANT_DIVISOR * amount <= squareSum / (double) usedAmount;
    }

    private void changeAmount(Account account, long delta) {
        squareSum += (double) delta * (double) (2 * account.amount + delta);
        account.amount += delta;
        usedAmount += delta;
        if (account.owner != null) {
            account.owner.amount += delta;
        }
    }

    /** What one request holds. */
    public final class Lease implements AutoCloseable {
        private Account account = new Account(null);
        private @Nullable Account client;
        private @Nullable FairPool reserve;
        private @Nullable Lease reserveLease;
        private long amount;
        private boolean closed;

        private Lease() {}

        public long getAmount() {
            synchronized (FairPool.this) {
                return amount;
            }
        }

        /** Returns true once {@link #tryAssignTenant} has named a tenant. */
        public boolean hasTenant() {
            synchronized (FairPool.this) {
                return account.tenant != null && !account.tenant.equals(FairPool.this);
            }
        }

        /** Also charges the lease to {@code clientId} from now on, unless it has a client already. */
        public void assignClient(Object clientId) {
            synchronized (FairPool.this) {
                if (!closed && client == null) {
                    client = accountsByClient.computeIfAbsent(clientId, Account::new);
                    client.leaseCount++;
                    client.amount += amount;
                }
            }
        }

        /** Replaces the pool that grants the amounts which exceed the limits of this one. */
        public void setReserve(@Nullable FairPool newReserve) {
            synchronized (FairPool.this) {
                if (!Objects.equals(reserve, newReserve)) {
                    leaveReserve();
                    reserve = newReserve;
                }
            }
        }

        public boolean hasClient() {
            synchronized (FairPool.this) {
                return client != null;
            }
        }

        public long getTenantAmount() {
            synchronized (FairPool.this) {
                return account.amount;
            }
        }

        /** Charges the lease to {@code tenant} from now on, and returns false if that puts the tenant above its limit. */
        public boolean tryAssignTenant(Object tenant) {
            return tryAssignTenant(tenant, null);
        }

        /** The same for a tenant that always has this {@code owner}. */
        public boolean tryAssignTenant(Object tenant, @Nullable Object owner) {
            synchronized (FairPool.this) {
                if (closed || tenant.equals(account.tenant)) {
                    return !closed;
                }
                leaveAccount();
                account = accountsByTenant.computeIfAbsent(tenant, Account::new);
                account.leaseCount++;
                if (owner != null) {
                    account.owner = accountsByOwner.computeIfAbsent(owner, Account::new);
                    account.owner.leaseCount++;
                }
                changeAmount(account, amount);
                return canGrow(0);
            }
        }

        public boolean canGrow(long delta) {
            synchronized (FairPool.this) {
                return !closed
                        && (isWithinLimit(delta)
                                || tryChargeReserve(delta)
                                || (usedAmount + delta <= maxOversizedSum && mayExceedLimit()));
            }
        }

        /** Returns the most that the lease can hold, in an otherwise empty pool. */
        public long getMaxAmount() {
            return maxOversizedSum;
        }

        public boolean tryGrow(long delta) {
            synchronized (FairPool.this) {
                if (account.tenant == null
                        && amount + delta > capacity / SMALL_TENANT_DIVISOR / UNASSIGNED_LEASE_DIVISOR) {
                    tryAssignTenant(FairPool.this);
                }
                if (!canGrow(delta)) {
                    return false;
                }
                if (oversizedLease == null && !isWithinLimit(delta) && !tryChargeReserve(delta)) {
                    oversizedLease = this;
                    maxCountedOversizedAmount = Math.min(capacity / 4, (capacity - usedAmount + amount) / 2);
                }
                setAmount(amount + delta);
                return true;
            }
        }

        /** Like {@link #setAmount}, but atomic beside other threads that change the lease. */
        public void addAmount(long delta) {
            synchronized (FairPool.this) {
                setAmount(amount + delta);
            }
        }

        /** Records what the request holds now, whatever the limit. */
        public void setAmount(long newAmount) {
            synchronized (FairPool.this) {
                if (!closed) {
                    changeAmount(account, newAmount - amount);
                    if (client != null) {
                        client.amount += newAmount - amount;
                    }
                    amount = newAmount;
                }
            }
        }

        @Override
        public void close() {
            synchronized (FairPool.this) {
                if (!closed) {
                    closed = true;
                    leaveAccount();
                    leaveClient();
                    leaveReserve();
                    oversizedLease = equals(oversizedLease) ? null : oversizedLease;
                }
            }
        }

        private boolean isWithinLimit(long delta) {
            long tenantAmount = account.amount + delta;
            long unusedAmount = capacity - usedAmount - delta;
            long clientAmount = client == null ? 0 : client.amount + delta;
            Lease oversized = oversizedLease;
            long excessAmount = oversized == null ? 0 : Math.max(0, oversized.amount - maxCountedOversizedAmount);
            if (oversized != null && maxOversizedSum != Long.MAX_VALUE && hasOtherOwner(oversized)) {
                unusedAmount += excessAmount;
                clientAmount -= client != null && client.equals(oversized.client) ? excessAmount : 0;
                excessAmount = 0;
            }
            boolean smallClient = client != null && clientAmount <= capacity / SMALL_CLIENT_DIVISOR;
            if (tenantAmount > capacity / SMALL_TENANT_DIVISOR) {
                return unusedAmount >= capacity / RESERVE_DIVISOR / (smallClient ? 2 : 1)
                        && clientAmount <= CLIENT_UNUSED_CAPACITY_FACTOR * unusedAmount
                        && tenantAmount <= UNUSED_CAPACITY_FACTOR * unusedAmount
                        && (account.owner == null
                                || tenantAmount <= capacity / OWNER_EXEMPT_DIVISOR
                                || account.owner.amount + delta <= OWNER_UNUSED_CAPACITY_FACTOR * unusedAmount);
            }

            return tenantAmount <= UNUSED_CAPACITY_FACTOR * (unusedAmount + excessAmount)
                    && clientAmount <= (RESERVE_DIVISOR - 1) * (unusedAmount + excessAmount);
        }

        /** Returns true if the reserve holds the whole lease, and {@code delta} more. */
        private boolean tryChargeReserve(long delta) {
            if (reserve == null) {
                return false;
            }
            if (reserveLease == null) {
                reserveLease = reserve.openLease();
            }
            if (account.tenant != null) {
                reserveLease.tryAssignTenant(account.tenant);
            }
            long missingAmount = amount + delta - reserveLease.getAmount();
            return missingAmount <= 0 || reserveLease.tryGrow(missingAmount);
        }

        private void leaveReserve() {
            if (reserveLease != null) {
                reserveLease.close();
                reserveLease = null;
            }
        }

        private boolean hasOtherOwner(Lease other) {
            return account.owner != null && !account.owner.equals(other.account.owner);
        }

        private boolean mayExceedLimit() {
            if (oversizedLease != null) {
                return equals(oversizedLease);
            }
            boolean smallClient = client != null && client.amount - amount <= capacity / SMALL_CLIENT_DIVISOR;
            long maxOtherAmount =
                    smallClient ? capacity - capacity / (CLIENT_UNUSED_CAPACITY_FACTOR + 1) : capacity / 2;
            return usedAmount - amount <= maxOtherAmount
                    && (account.owner == null || account.owner.amount - amount <= capacity / 4);
        }

        private void leaveClient() {
            if (client != null) {
                client.amount -= amount;
                if (--client.leaseCount == 0) {
                    accountsByClient.remove(client.tenant);
                }
            }
        }

        private void leaveAccount() {
            changeAmount(account, -amount);
            if (account.tenant != null && --account.leaseCount == 0) {
                accountsByTenant.remove(account.tenant);
            }
            if (account.owner != null && --account.owner.leaseCount == 0) {
                accountsByOwner.remove(account.owner.tenant);
            }
        }
    }
}
