package com.worthwise.keyword;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskSpace;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeScheduler;
import org.apache.lucene.index.MergeTrigger;
import org.jspecify.annotations.Nullable;

/** Runs the merges of one index on the node's executors. Thread-safe. */
final class MergeRunner extends MergeScheduler {
    private final PostingsResources resources;
    private final Consumer<@Nullable RuntimeException> listener;
    private final Set<MergePolicy.OneMerge> unfinishedMerges = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    MergeRunner(PostingsResources resources, Consumer<@Nullable RuntimeException> listener) {
        this.resources = resources;
        this.listener = listener;
    }

    @Override
    public void merge(MergeScheduler.MergeSource source, MergeTrigger trigger) {
        for (MergePolicy.OneMerge next = source.getNextMerge(); next != null; next = source.getNextMerge()) {
            MergePolicy.OneMerge merge = next;
            unfinishedMerges.add(merge);
            submitMerge(source, merge);
        }
    }

    /** Returns a condition that holds once the merges that are queued or running now have ended. */
    BooleanSupplier createCompletionCheck() {
        List<MergePolicy.OneMerge> merges = List.copyOf(unfinishedMerges);
        return () -> Collections.disjoint(unfinishedMerges, merges);
    }

    /** Abandons the merges that wait for disk space. */
    @Override
    public void close() {
        closed = true;
    }

    private void submitMerge(MergeScheduler.MergeSource source, MergePolicy.OneMerge merge) {
        resources.getMergeExecutor(merge.totalBytesSize()).execute(() -> {
            // A merge writes the files of a segment, and can then copy them into a compound file.
            try (DiskSpace.Reservation _ = resources
                    .disk
                    .getSpace()
                    .reserveForRewrite(2 * merge.estimatedMergeBytes, "merge keyword segments")) {
                runMerge(source, merge);
            } catch (DiskException refusal) {
                if (!closed) {
                    listener.accept(refusal);
                    resources.timer.schedule(DiskSpace.RETRY_DELAY, () -> submitMerge(source, merge));
                }
            }
        });
    }

    private void runMerge(MergeScheduler.MergeSource source, MergePolicy.OneMerge merge) {
        RuntimeException failure = null;
        try {
            source.merge(merge);
            unfinishedMerges.remove(merge);
            merge(source, MergeTrigger.MERGE_FINISHED);
        } catch (IOException | RuntimeException e) {
            failure = PostingsIndex.translateFailure(e);
        }
        listener.accept(failure);
    }
}
