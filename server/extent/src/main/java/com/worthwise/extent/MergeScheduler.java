package com.worthwise.extent;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskSpace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs the merges of one replica, several at a time if their inputs differ. Thread-safe. */
final class MergeScheduler {
    private final SegmentContext context;
    private final LayerSet layers;
    private final SegmentStore store;
    private final TaskScope scope;
    private final AtomicBoolean checkScheduled = new AtomicBoolean();

    /** True until the latest merge has succeeded. The share of live items underestimates an output with large headers. */
    private volatile boolean mergeIncomplete;

    /** The inputs of running tasks. A task that is only queued holds none, so waiting for them cannot deadlock. */
    private final List<Segment> busySegments = new ArrayList<>();

    MergeScheduler(SegmentContext context, LayerSet layers, SegmentStore store, TaskScope scope) {
        this.context = context;
        this.layers = layers;
        this.store = store;
        this.scope = scope;
    }

    void scheduleMerge() {
        if (layers.getSegments().size() > 1 && checkScheduled.compareAndSet(false, true)) {
            scope.submitTask(() -> {
                checkScheduled.set(false);
                runDueMerge();
            });
        }
    }

    /** Blocks during one merge, if one is due. Call it in a task of the scope. */
    void runDueMerge() {
        List<Segment> segments = layers.getSegments();
        boolean collectionDue = MergePolicy.isCollectionDue(segments, 0)
                || MergePolicy.isNextToCollect(
                        segments,
                        context.replicaLayers.stream()
                                .map(LayerSet::getSegments)
                                .toList());
        if (collectionDue && context.collectionPermit.tryAcquire()) {
            try {
                if (tryMerge(segments)) {
                    return;
                }
            } finally {
                context.collectionPermit.release();
            }
        }
        List<Segment> selected = selectSegments();
        if (!selected.isEmpty()) {
            tryMerge(selected);
        }
    }

    private boolean tryMerge(List<Segment> segments) {
        if (estimateOutputBytes(segments) > context.disk.getSpace().getRewriteBytes()
                || !tryReserveSegments(segments)) {
            return false;
        }
        try {
            mergeReservedSegments(segments);
            return true;
        } catch (DiskException e) {
            if (e.isSpaceRefusal()) {
                return false;
            }
            throw e;
        }
    }

    /** Blocks until the present segments are one without ended items, or throws NO_SPACE. Call it in a task of the scope. */
    void mergeAllSegments() {
        mergeReservedSegments(reserveAllSegments());
    }

    /** Returns false if one of {@code segments} is reserved or was replaced. */
    synchronized boolean tryReserveSegments(List<Segment> segments) {
        return layers.getSegments().containsAll(segments)
                && Collections.disjoint(busySegments, segments)
                && busySegments.addAll(segments);
    }

    synchronized void releaseSegments(List<Segment> segments) {
        busySegments.removeAll(segments);
        notifyAll();
    }

    private synchronized List<Segment> selectSegments() {
        List<Segment> segments = layers.getSegments();
        List<Segment> similarSegments = MergePolicy.selectSimilarSegments(segments, busySegments);
        return similarSegments.isEmpty()
                ? MergePolicy.selectLevel(segments, busySegments, context.format.allowsManyParts())
                : similarSegments;
    }

    private long estimateOutputBytes(List<Segment> segments) {
        double itemCount = segments.stream().mapToLong(Segment::getItemCount).sum() + 1.0;
        double liveShare = 1
                - segments.stream()
                                .mapToLong(segment -> segment.descriptor.getRemovedCount())
                                .sum()
                        / itemCount;
        return (long) ((mergeIncomplete ? 1 : Math.max(0, liveShare))
                * segments.stream().mapToLong(Segment::getSizeBytes).sum());
    }

    private synchronized List<Segment> reserveAllSegments() {
        try {
            while (!busySegments.isEmpty()) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw LayerSet.createClosedFailure();
        }
        List<Segment> segments = layers.getSegments();
        busySegments.addAll(segments);
        return segments;
    }

    private void mergeReservedSegments(List<Segment> segments) {
        try {
            if (segments.size() < 2) {
                return;
            }
            Semaphore permits = context.getMergePermits(
                    segments.stream().mapToLong(Segment::getSizeBytes).sum());
            permits.acquireUninterruptibly();
            try (DiskSpace.Reservation space = context.disk
                    .getSpace()
                    .reserveForRewrite(
                            estimateOutputBytes(segments), "merge " + context.format.getName() + " segments")) {
                mergeIncomplete = true;
                store.mergeSegments(segments, space);
                mergeIncomplete = false;
            } finally {
                permits.release();
            }
        } finally {
            releaseSegments(segments);
        }
        scheduleMerge();
    }
}
