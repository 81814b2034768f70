package com.worthwise.gateway.admission;

import com.worthwise.protocol.message.WorkspaceValue;
import com.worthwise.routing.tenant.WorkspaceRankings;
import com.worthwise.runtime.Clock;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.ToLongFunction;

/**
 * One gateway's token buckets for one rate limit. Thread-safe.
 *
 * <p>Every gateway has a copy of a workspace's bucket, which holds a second of the rate. It also subtracts what the other gateways
 * report, so the rate holds however the requests are distributed. Requests that were admitted while a report travelled make the
 * balance negative. Only recently active workspaces have a bucket.
 */
final class RateBuckets {
    static final int MAX_BUCKET_COUNT = 16_384;

    private static final long NANOS_PER_SECOND = 1_000_000_000;

    /** Bounds the refusals after the reports of a long network partition or pause arrive at once. */
    private static final int MAX_DEBT_SECONDS = 10;

    /** A workspace is reported when its requests at all gateways could amount to this share of its bucket. */
    private static final double REPORTED_SHARE = 0.25;

    private final Clock clock;
    private final ToLongFunction<String> getRate;

    /** The least recently used is the first. */
    private final SequencedMap<String, Bucket> bucketsById = new LinkedHashMap<>(16, 0.75f, true);

    private final Map<String, Bucket> reportableBucketsById = new LinkedHashMap<>();
    private int gatewayCount = 1;

    private static final class Bucket {
        /** The tokens that are missing from a full bucket. */
        double usedCount;

        long updateNanos;
        int unreportedCount;
    }

    RateBuckets(Clock clock, ToLongFunction<String> getRate) {
        this.clock = clock;
        this.getRate = getRate;
    }

    /** Takes one token and returns true, unless the workspace has exceeded its rate. */
    synchronized boolean tryAcquire(String workspaceId) {
        long rate = getRate.applyAsLong(workspaceId);
        Bucket bucket = refillBucket(workspaceId, rate);
        if (bucket.usedCount + 1 > (double) rate) {
            return false;
        }
        bucket.usedCount++;
        bucket.unreportedCount++;
        if ((double) bucket.unreportedCount * gatewayCount >= REPORTED_SHARE * (double) rate) {
            reportableBucketsById.put(workspaceId, bucket);
        }
        return true;
    }

    /** Returns the counts that the other gateways must subtract. {@code newGatewayCount} can be an upper bound. */
    synchronized List<WorkspaceValue> takeReport(int newGatewayCount) {
        gatewayCount = newGatewayCount;
        List<WorkspaceValue> counts = new ArrayList<>();
        reportableBucketsById.forEach((workspaceId, bucket) -> {
            counts.add(WorkspaceRankings.createValue(workspaceId, bucket.unreportedCount));
            bucket.unreportedCount = 0;
        });
        reportableBucketsById.clear();
        return counts;
    }

    synchronized void applyReport(List<WorkspaceValue> counts) {
        for (WorkspaceValue count : counts) {
            long rate = getRate.applyAsLong(count.getWorkspaceId());
            refillBucket(count.getWorkspaceId(), rate).usedCount += count.getValue();
        }
    }

    synchronized int getBucketCount() {
        return bucketsById.size();
    }

    private Bucket refillBucket(String workspaceId, long rate) {
        long nowNanos = clock.getMonotonicNanos();
        Bucket bucket = bucketsById.get(workspaceId);
        if (bucket == null) {
            while (bucketsById.size() >= MAX_BUCKET_COUNT
                    || (!bucketsById.isEmpty()
                            && nowNanos - bucketsById.firstEntry().getValue().updateNanos
                                    > (MAX_DEBT_SECONDS + 1) * NANOS_PER_SECOND)) {
                bucketsById.pollFirstEntry();
            }
            bucket = new Bucket();
            bucketsById.put(workspaceId, bucket);
        } else {
            double refillCount = (double) rate * (double) (nowNanos - bucket.updateNanos) / NANOS_PER_SECOND;
            bucket.usedCount =
                    Math.max(0, Math.min(bucket.usedCount, (double) rate * (MAX_DEBT_SECONDS + 1)) - refillCount);
            // A count whose tokens have been refilled is obsolete.
            bucket.unreportedCount = nowNanos - bucket.updateNanos > NANOS_PER_SECOND ? 0 : bucket.unreportedCount;
        }
        bucket.updateNanos = nowNanos;
        return bucket;
    }
}
