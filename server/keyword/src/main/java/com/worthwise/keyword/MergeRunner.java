package com.worthwise.keyword;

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

    MergeRunner(PostingsResources resources, Consumer<@Nullable RuntimeException> listener) {
        this.resources = resources;
        this.listener = listener;
    }

    @Override
    public void merge(MergeScheduler.MergeSource source, MergeTrigger trigger) {
        for (MergePolicy.OneMerge next = source.getNextMerge(); next != null; next = source.getNextMerge()) {
            MergePolicy.OneMerge merge = next;
            unfinishedMerges.add(merge);
            resources.getMergeExecutor(merge.totalBytesSize()).execute(() -> runMerge(source, merge));
        }
    }

    /** Returns a condition that holds once the merges that are queued or running now have ended. */
    BooleanSupplier createCompletionCheck() {
        List<MergePolicy.OneMerge> merges = List.copyOf(unfinishedMerges);
        return () -> Collections.disjoint(unfinishedMerges, merges);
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
