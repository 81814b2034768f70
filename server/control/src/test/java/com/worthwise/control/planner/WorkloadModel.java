package com.worthwise.control.planner;

import com.google.protobuf.ByteString;
import com.worthwise.control.planner.ClusterView.ReplicaRates;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One large workspace, and small ones that are spread evenly over the key space. The costs are rounded from
 * journal/runs/0.1.0-separate-machines.md.
 */
final class WorkloadModel {
    static final ByteString LARGE_WORKSPACE_KEY = Keys.createWorkspaceKey("large");
    static final KeyRange LARGE_RANGE = Keys.getPrefixRange(LARGE_WORKSPACE_KEY);

    private static final Map<Role, Integer> BYTES_PER_CHUNK =
            Map.of(Role.LOG, 380, Role.TEXT, 330, Role.METADATA, 20, Role.VECTOR, 780);
    private static final Map<Role, Integer> IMPORT_MICROS_PER_CHUNK =
            Map.of(Role.TEXT, 4, Role.METADATA, 1, Role.VECTOR, 22);
    private static final Map<Role, Integer> EDIT_MICROS = Map.of(Role.TEXT, 40, Role.METADATA, 15, Role.VECTOR, 60);
    private static final double SCAN_MICROS_PER_CHUNK = 0.0035;
    private static final double SMALL_SEARCH_MICROS = 700;
    private static final int CHUNKS_PER_PAGE = 8;
    private static final int KEY_COUNT = 20_000;
    private static final List<ByteString> SAMPLE_KEYS = IntStream.range(0, KEY_COUNT)
            .boxed()
            .flatMap(index -> Stream.of(
                    Keys.createWorkspaceKey("small-" + index),
                    Keys.createDocumentKey(LARGE_WORKSPACE_KEY, "page-" + index)))
            .sorted(Keys::compareKeys)
            .toList();

    final Population large = new Population();
    final Population small = new Population();

    static final class Population {
        double chunkCount;
        double importChunksPerSecond;
        double editsPerSecond;
        double searchesPerSecond;

        double getAddedChunksPerSecond() {
            return importChunksPerSecond + 0.18 * editsPerSecond;
        }

        double getWritesPerSecond() {
            return editsPerSecond + importChunksPerSecond / CHUNKS_PER_PAGE;
        }
    }

    void advanceSecond() {
        large.chunkCount += large.getAddedChunksPerSecond();
        small.chunkCount += small.getAddedChunksPerSecond();
    }

    double measureRange(KeyRange range, ToDoubleFunction<Population> measure) {
        return measure.applyAsDouble(large) * computeLargeShare(range)
                + measure.applyAsDouble(small) * computeShare(range, WorkloadModel::readHashFraction);
    }

    long countChunks(KeyRange range) {
        return Math.round(measureRange(range, population -> population.chunkCount));
    }

    long computeBytes(Role role, KeyRange range) {
        return countChunks(range) * BYTES_PER_CHUNK.get(role);
    }

    /** Returns the demand on each replica, which can exceed what one loop can do. */
    ReplicaRates computeRates(Role store, KeyRange range) {
        double loopMicros = measureRange(
                range,
                population -> population.importChunksPerSecond * IMPORT_MICROS_PER_CHUNK.get(store)
                        + population.editsPerSecond * EDIT_MICROS.get(store));
        double readMicros = measureRange(
                range,
                population -> population.searchesPerSecond
                        / 2
                        * (population == large ? SCAN_MICROS_PER_CHUNK * large.chunkCount : SMALL_SEARCH_MICROS));
        return new ReplicaRates(
                Math.round(loopMicros),
                store == Role.VECTOR ? Math.round(readMicros) : 0,
                Math.round(measureRange(range, Population::getAddedChunksPerSecond)));
    }

    List<ByteString> findSplitKeys(Step.StartSplit split) {
        if (split.store() == Role.LOG && !split.workspaceKey().isEmpty()) {
            return List.of(LARGE_RANGE.getStartKey(), LARGE_RANGE.getEndKey());
        }
        ByteString startKey = split.range().getStartKey();
        List<ByteString> splitKeys = new ArrayList<>();
        for (ByteString key : SAMPLE_KEYS) {
            if (KeyRanges.containsKey(split.range(), key)
                    && !key.equals(startKey)
                    && (split.store() != Role.LOG || Keys.isWorkspaceBoundary(key))
                    && splitKeys.size() < split.partCount() - 1
                    && computeWeight(split, KeyRanges.createRange(startKey, key))
                            >= (splitKeys.size() + 1.0) / split.partCount()) {
                splitKeys.add(key);
            }
        }
        return splitKeys;
    }

    static double computeLargeShare(KeyRange range) {
        return computeShare(
                range,
                key -> key.startsWith(LARGE_WORKSPACE_KEY)
                        ? readHashFraction(key.substring(LARGE_WORKSPACE_KEY.size()))
                        : Keys.compareKeys(key, LARGE_WORKSPACE_KEY) < 0 ? 0 : 1);
    }

    private double computeWeight(Step.StartSplit split, KeyRange part) {
        double sizeShare = (double) countChunks(part) / (double) countChunks(split.range());
        return split.workShare() == 0
                ? sizeShare
                : (1 - split.workShare()) * sizeShare
                        + split.workShare()
                                * computeWork(split.store(), part)
                                / computeWork(split.store(), split.range());
    }

    private double computeWork(Role store, KeyRange range) {
        ReplicaRates rates = computeRates(store, range);
        // The last term divides an idle range by size.
        return (double) (rates.loopMicrosPerSecond() + rates.readMicrosPerSecond())
                + 1e-9 * (double) countChunks(range);
    }

    private static double computeShare(KeyRange range, ToDoubleFunction<ByteString> precedingShare) {
        return (range.getEndKey().isEmpty() ? 1 : precedingShare.applyAsDouble(range.getEndKey()))
                - precedingShare.applyAsDouble(range.getStartKey());
    }

    private static double readHashFraction(ByteString key) {
        return (double) (ClusterModel.readPrefix(key) >>> 11) / (double) (1L << 53);
    }
}
