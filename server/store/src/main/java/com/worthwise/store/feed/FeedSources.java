package com.worthwise.store.feed;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Chooses the log replica that one store replica fetches from. For use by one thread.
 *
 * <p>It stays with a member while that delivers changes, and prefers the one on this node, or else one in its failure domain. A member that is cut off
 * looks like an idle partition, so every empty poll moves on to the next member. One that fails or lags is avoided for a
 * time that doubles with each failure.
 */
final class FeedSources {
    private static final long MIN_AVOIDANCE_MILLIS = 2000;
    private static final long MAX_AVOIDANCE_MILLIS = 64_000;

    private final String localAddress;
    private final Predicate<String> isNearby;
    private final Map<String, Avoidance> avoidances = new HashMap<>();
    private int memberIndex;
    private boolean delivering = true;

    /** A nearer member that has just returned can lack the backlog, or have it only in its rows. */
    private boolean deliveringBacklog;

    private record Avoidance(long durationMillis, long endMillis) {}

    /** {@code replicaId} spreads the store replicas of a partition over its members. */
    FeedSources(String localAddress, Predicate<String> isNearby, long replicaId) {
        this.isNearby = isNearby;
        this.localAddress = localAddress;
        memberIndex = Math.floorMod(replicaId, 1 << 10);
    }

    String chooseAddress(List<String> members, long nowMillis) {
        if (!avoidances.isEmpty()) {
            avoidances.keySet().retainAll(members);
        }
        if (delivering && !deliveringBacklog) {
            memberIndex = findNearestMember(members, nowMillis);
        }
        for (int skipped = 0; skipped < members.size(); skipped++) {
            memberIndex %= members.size();
            if (!isAvoided(members.get(memberIndex), nowMillis)) {
                break;
            }
            memberIndex++;
        }
        return members.get(memberIndex % members.size());
    }

    void recordDelivery(String address, boolean hasBacklog) {
        deliveringBacklog = hasBacklog;
        delivering = true;
        avoidances.remove(address);
    }

    void recordEmptyPoll(List<String> members, long nowMillis) {
        delivering = false;
        memberIndex++;
        // If the one member in use were cut off, avoiding all others would hide new changes.
        if (members.stream().filter(member -> !isAvoided(member, nowMillis)).count() < 2) {
            avoidances.clear();
        }
    }

    /** Moves to the next member, which may have the changes that this one has only in its rows. */
    void skipMember() {
        deliveringBacklog = true;
        memberIndex++;
    }

    void recordFailure(String address, long nowMillis) {
        deliveringBacklog = false;
        Avoidance previous = avoidances.get(address);
        long durationMillis =
                previous == null ? MIN_AVOIDANCE_MILLIS : Math.min(MAX_AVOIDANCE_MILLIS, 2 * previous.durationMillis());
        avoidances.put(address, new Avoidance(durationMillis, nowMillis + durationMillis));
        memberIndex++;
    }

    /** Returns the index of this node, or of the next member in its failure domain, or else the current index. */
    private int findNearestMember(List<String> members, long nowMillis) {
        if (members.contains(localAddress) && !isAvoided(localAddress, nowMillis)) {
            return members.indexOf(localAddress);
        }
        for (int offset = 0; offset < members.size(); offset++) {
            int index = (memberIndex + offset) % members.size();
            if (isNearby.test(members.get(index)) && !isAvoided(members.get(index), nowMillis)) {
                return index;
            }
        }
        return memberIndex;
    }

    private boolean isAvoided(String address, long nowMillis) {
        Avoidance avoidance = avoidances.get(address);
        return avoidance != null && nowMillis < avoidance.endMillis();
    }
}
