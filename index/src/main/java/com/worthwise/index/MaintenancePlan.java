package com.worthwise.index;

import static com.worthwise.index.CentroidRouter.NO_CLUSTER;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One round of maintenance of a {@link CodeIndex}: it splits clusters and recomputes their centroids, and then finds
 * the nearest cluster of their members and of new entries. It works on copies, so it may run concurrently with
 * searches, additions and removals. Its result does not depend on the order or the threads of its tasks.
 */
public final class MaintenancePlan {
    private static final int ENTRIES_PER_TASK = 1024;

    final List<Refinement> refinements = new ArrayList<>();
    final List<Assignment> assignments = new ArrayList<>();
    final List<Slicing> slicings = new ArrayList<>();

    private final CentroidRouter router;
    private boolean refinementStarted;
    private boolean assignmentStarted;

    MaintenancePlan(CentroidRouter router) {
        this.router = router;
    }

    /**
     * Returns the tasks of the next stage, or none if the plan is ready to be applied. They take a few milliseconds
     * each and may run in parallel. Their completion must happen before the next call.
     */
    public List<Runnable> createNextTasks() {
        if (!refinementStarted && !refinements.isEmpty()) {
            refinementStarted = true;
            return createTasks(refinements, refinement -> refinement.members.getSize(), this::computeParts);
        }
        if (assignmentStarted) {
            return List.of();
        }
        assignmentStarted = true;
        refinements.forEach(this::registerParts);
        router.updateGroups();
        List<Runnable> tasks =
                createTasks(assignments, assignment -> assignment.entries.getSize(), this::computeTargets);
        tasks.addAll(createTasks(
                slicings, Slicing::getCost, slicing -> slicing.slices = BitSlices.transposeList(slicing.members)));
        return tasks;
    }

    /** Runs all tasks on the calling thread. */
    public void computeMoves() {
        for (List<Runnable> tasks = createNextTasks(); !tasks.isEmpty(); tasks = createNextTasks()) {
            tasks.forEach(Runnable::run);
        }
    }

    private void computeParts(Refinement refinement) {
        if (refinement.clusterId == NO_CLUSTER || refinement.members.getSize() >= Clusters.MIN_SIZE) {
            for (CodeList part : ClusterSplitter.splitMembers(refinement.members, Clusters.SPLIT_SIZE)) {
                refinement.parts.add(new Part(part, router.getCodec().encodeRotatedVector(part.sumSigns())));
            }
        }
    }

    private void registerParts(Refinement refinement) {
        if (refinement.parts.isEmpty()) {
            router.removeCentroid(refinement.clusterId);
            assignments.add(new Assignment(refinement.members, NO_CLUSTER, null));
        }
        int clusterId = refinement.clusterId;
        for (Part part : refinement.parts) {
            if (clusterId == NO_CLUSTER) {
                clusterId = router.addCentroid(part.centroid);
            } else {
                router.replaceCentroid(clusterId, part.centroid);
            }
            assignments.add(new Assignment(part.members, clusterId, part.centroid));
            clusterId = NO_CLUSTER;
        }
    }

    private void computeTargets(Assignment assignment) {
        CentroidRouter.Lookup lookup = router.new Lookup();
        for (int position = 0; position < assignment.targetIds.length; position++) {
            assignment.targetIds[position] =
                    lookup.findNearestCluster(assignment.entries.readCode(position), assignment.clusterId);
        }
    }

    private static <T> List<Runnable> createTasks(List<T> items, ToIntFunction<T> getEntryCount, Consumer<T> action) {
        List<Runnable> tasks = new ArrayList<>();
        for (int end = 0; end < items.size(); ) {
            int start = end;
            for (int entryCount = 0; end < items.size() && entryCount < ENTRIES_PER_TASK; end++) {
                entryCount += getEntryCount.applyAsInt(items.get(end));
            }
            List<T> batch = items.subList(start, end);
            tasks.add(() -> batch.forEach(action));
        }
        return tasks;
    }

    /** A copy of a cluster, or with NO_CLUSTER of the entries that seed an index. Without parts it is dissolved. */
    record Refinement(int clusterId, CodeList members, List<Part> parts) {
        Refinement(int clusterId, CodeList members) {
            this(clusterId, members, new ArrayList<>());
        }
    }

    /** A copy of a cluster, and then its slices. */
    static final class Slicing {
        /** Slicing an entry is about this many times cheaper than finding its cluster. */
        private static final int COST_DIVISOR = 8;

        final int clusterId;
        final CodeList members;

        @Nullable
        BitSlices slices;

        Slicing(int clusterId, CodeList members) {
            this.clusterId = clusterId;
            this.members = members;
        }

        int getCost() {
            return members.getSize() / COST_DIVISOR;
        }
    }

    record Part(CodeList members, byte[] centroid) {}

    /**
     * Entries and, by position, their nearest clusters.
     *
     * @param clusterId the cluster whose new {@code centroid} is the mean of the entries, or NO_CLUSTER
     */
    record Assignment(CodeList entries, int clusterId, byte @Nullable [] centroid, int[] targetIds) {
        Assignment(CodeList entries, int clusterId, byte @Nullable [] centroid) {
            this(entries, clusterId, centroid, new int[entries.getSize()]);
        }
    }
}
