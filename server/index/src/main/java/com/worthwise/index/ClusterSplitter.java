package com.worthwise.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Divides a cluster by recursive spherical 2-means. */
final class ClusterSplitter {
    private static final int ITERATION_COUNT = 3;

    private ClusterSplitter() {}

    /** Returns parts of {@code members} that each have fewer than {@code sizeLimit} entries. */
    static List<CodeList> splitMembers(CodeList members, int sizeLimit) {
        if (members.getSize() < sizeLimit) {
            return List.of(members);
        }
        int middle = members.getSize() / 2;
        List<CodeList> halves = List.of(members.copyRange(0, 1), members.copyRange(middle, middle + 1));
        for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
            halves = assignToNearerMean(members, halves.getFirst(), halves.getLast());
        }
        List<CodeList> parts = new ArrayList<>();
        halves.forEach(half -> parts.addAll(splitMembers(half, sizeLimit)));
        return parts;
    }

    /** Each of the two results gets at least a quarter of {@code members}, also if all are equal. */
    private static List<CodeList> assignToNearerMean(CodeList members, CodeList first, CodeList second) {
        float[] direction = second.sumSigns();
        float[] firstSums = first.sumSigns();
        float firstWeight = computeNorm(direction) / computeNorm(firstSums);
        for (int index = 0; index < direction.length; index++) {
            direction[index] -= firstWeight * firstSums[index];
        }
        BitPlanes planes = BitPlanes.quantizeVector(direction, Kernels.COARSE_PLANE_COUNT);
        int count = members.getSize();
        long[] order = new long[Kernels.roundUpToGroup(count)];
        KernelSelection.getQueryKernels().computeQueryDistances(members.getCodes(), count, planes.words(), order);
        int secondCount = 0;
        for (int position = 0; position < count; position++) {
            secondCount += 2 * order[position] < planes.getMaxInnerProduct(1) ? 1 : 0;
            order[position] = order[position] << Integer.SIZE | position;
        }
        Arrays.sort(order, 0, count);
        int boundary = Math.clamp(secondCount, count / 4, count - count / 4);
        return List.of(
                members.copyEntries(count - boundary, rank -> (int) order[boundary + rank]),
                members.copyEntries(boundary, rank -> (int) order[rank]));
    }

    /** Returns at least 1, which is the smallest norm of integer {@code sums} that are not all zero. */
    private static float computeNorm(float[] sums) {
        float squaredSum = 0;
        for (float sum : sums) {
            squaredSum += sum * sum;
        }
        return (float) Math.sqrt(Math.max(1, squaredSum));
    }
}
