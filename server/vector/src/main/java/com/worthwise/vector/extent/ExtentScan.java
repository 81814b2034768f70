package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.worthwise.index.PlaneEstimator;
import com.worthwise.index.QueryVector;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.vector.rows.VectorRows;
import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One search of the slices of a workspace. It estimates every score from the sign plane, refines the promising ones
 * with the second plane where their records are on disk, and scores the records that still have a real chance.
 */
final class ExtentScan {
    // In standard errors of an estimate.
    private static final float SIGN_MARGIN = 2.25f;
    private static final float TWO_PLANE_MARGIN = 1.5f;

    /** The best estimates are biased upward by about this much. */
    private static final float SELECTION_BIAS = 1f;

    /** The reads that the second plane spares, for each vector that the sign plane selects. */
    private static final double SPARED_READ_SHARE = 0.2;

    private final QueryVector query;
    private final PlaneEstimator estimator;
    private final boolean exact;
    private final ScanTarget target;

    /** A chunk that left its document and returned can have a live vector in two layers. */
    private final Set<Map.Entry<ByteString, ChunkHash>> offeredChunks = new HashSet<>();

    /** A lower bound on the vectors that pass the filter, which is exact below the candidate count. */
    private long matchCount;

    ExtentScan(QueryVector query, boolean exact, ScanTarget target) {
        this.query = query;
        estimator = new PlaneEstimator(query);
        this.exact = exact;
        this.target = target;
    }

    boolean isExact() {
        return exact;
    }

    boolean isExhausted() {
        return matchCount < target.getCandidateCount();
    }

    /** Scans the documents of {@code slice} with the unsigned hashes from {@code firstHash} through {@code lastHash}. */
    void scanSlice(Slice slice, long firstHash, long lastHash) {
        target.checkDeadline();
        offeredChunks.clear();
        List<SourceScan> scans = new ArrayList<>(slice.sources.size());
        long uncachedBytes = 0;
        // The oldest layer is the largest, so it gives a good bound soonest.
        for (VectorSource source : slice.sources.reversed()) {
            scans.add(new SourceScan(slice, source, firstHash, lastHash));
            uncachedBytes +=
                    source.hasVectorsInMemory() ? 0 : source.getExtent().getSizeBytes(Extent.Section.RECORDS);
        }
        List<Contender> contenders = new ArrayList<>();
        if (exact) {
            scans.forEach(scan -> scan.addAllMatches(contenders));
            matchCount += contenders.size();
        } else {
            selectContenders(slice, scans, contenders);
        }
        // The first batch predicts the final bound from its estimates, which leaves few reads for the second.
        int scoredCount = scoreContenders(slice, contenders, exact ? null : new BestScores(target.getCandidateCount()));
        scoreContenders(slice, contenders.subList(scoredCount, contenders.size()), null);
        slice.proposeRecords(uncachedBytes);
    }

    /** Adds the vectors that may be among the best to {@code contenders}, in descending order of their upper bounds. */
    private void selectContenders(Slice slice, List<SourceScan> scans, List<Contender> contenders) {
        BestScores bestEstimates = new BestScores(target.getCandidateCount());
        scans.forEach(scan -> scan.estimateScores(bestEstimates));
        matchCount += bestEstimates.getSize();
        float bound = Math.max(
                target.getMinScore(),
                bestEstimates.getBound() - SELECTION_BIAS * estimator.getStandardError(1, bestEstimates.getBound()));
        float signMargin = SIGN_MARGIN * estimator.getStandardError(1, bound);
        float twoPlaneMargin = TWO_PLANE_MARGIN * estimator.getStandardError(2, bound);
        scans.forEach(scan -> scan.selectVectors(bound - signMargin));
        slice.readRequestedSections();
        scans.forEach(scan -> scan.addSelectedVectors(signMargin, twoPlaneMargin, contenders));
        contenders.sort((left, right) -> Float.compare(right.upperBound, left.upperBound));
    }

    /** Scores the leading {@code contenders} that can exceed the bound, with one batch of reads, and returns their number. */
    private int scoreContenders(Slice slice, List<Contender> contenders, @Nullable BestScores prediction) {
        List<Slice.Location> unreadLocations = new ArrayList<>();
        int count = 0;
        for (Contender contender : contenders) {
            if (contender.upperBound < target.getMinScore()
                    || (prediction != null && contender.upperBound < prediction.getBound())) {
                break;
            }
            count++;
            CurrentHeader header = contender.scan.findMatchingHeader(contender.vectorIndex);
            if (header == null) {
                continue;
            }
            Slice.Location location = new Slice.Location(contender.scan.source, contender.vectorIndex, header);
            float score = contender.estimate;
            if (location.source().hasVectorsInMemory()) {
                score = scoreVector(location, slice.getCachedVector(location));
            } else {
                unreadLocations.add(location);
            }
            if (prediction != null) {
                prediction.addScore(score);
            }
        }
        slice.readVectors(unreadLocations, this::scoreVector);
        return count;
    }

    private float scoreVector(Slice.Location location, byte[] vector) {
        float score = query.scoreCode(vector, VectorRows.CODE_OFFSET, vector.length);
        if (score >= target.getMinScore()) {
            ChunkHash hash = VectorRows.getHash(vector);
            ByteString key = location.header().getKey();
            if (location.header().keepsVector(location.source(), hash) && offeredChunks.add(Map.entry(key, hash))) {
                target.offerCandidate(score, key, hash, location.header().getVersion());
            }
        }
        return score;
    }

    private record Contender(SourceScan scan, int vectorIndex, float estimate, float upperBound) {}

    /** The highest {@code capacity} of some scores. */
    private static final class BestScores {
        private final int capacity;
        private final DoubleHeapPriorityQueue heap = new DoubleHeapPriorityQueue();
        private float bound = Float.NEGATIVE_INFINITY;

        BestScores(int capacity) {
            this.capacity = capacity;
        }

        int getSize() {
            return heap.size();
        }

        /** Returns the lowest of them, or negative infinity while there are fewer. */
        float getBound() {
            return bound;
        }

        void addScore(float score) {
            if (score > bound) {
                if (heap.size() == capacity) {
                    heap.dequeueDouble();
                }
                heap.enqueue((double) score);
                bound = heap.size() == capacity ? (float) heap.firstDouble() : bound;
            }
        }
    }

    /** The part of one source that belongs to the slice. Liveness and the filter are evaluated on demand. */
    private final class SourceScan {
        private final Slice slice;
        private final VectorSource source;
        private final int startIndex;
        private final int endIndex;

        private final BitSet mismatchedVectors = new BitSet();
        private final @Nullable CurrentHeader[] matchingHeaders;
        private final Long2ObjectOpenHashMap<Boolean> matchesByAccessId = new Long2ObjectOpenHashMap<>();
        private final IntArrayList selectedIndexes = new IntArrayList();
        private int[] signDistances = {};

        // The last result of findDocumentIndex, and the range of its vectors.
        private int lastDocumentIndex;
        private int lastStartIndex;
        private int lastEndIndex;

        SourceScan(Slice slice, VectorSource source, long firstHash, long lastHash) {
            this.slice = slice;
            this.source = source;
            DocumentList documents = source.documents;
            startIndex = documents.getFirstVectorIndex(documents.findDocument(firstHash));
            endIndex = lastHash == -1
                    ? source.vectorCount
                    : documents.getFirstVectorIndex(documents.findDocument(lastHash + 1));
            matchingHeaders = new CurrentHeader[documents.getDocumentCount()];
        }

        void addAllMatches(List<Contender> contenders) {
            for (int index = startIndex; index < endIndex; index++) {
                if (findMatchingHeader(index) != null) {
                    contenders.add(new Contender(this, index, 0, Float.POSITIVE_INFINITY));
                }
            }
        }

        void estimateScores(BestScores bestEstimates) {
            signDistances = source.computeSignDistances(estimator);
            for (int index = startIndex; index < endIndex; index++) {
                float estimate = estimator.estimateFromSigns(signDistances[index]);
                if (estimate > bestEstimates.getBound() && findMatchingHeader(index) != null) {
                    bestEstimates.addScore(estimate);
                }
            }
        }

        void selectVectors(float minEstimate) {
            for (int index = startIndex; index < endIndex; index++) {
                if (estimator.estimateFromSigns(signDistances[index]) >= minEstimate && !mismatchedVectors.get(index)) {
                    selectedIndexes.add(index);
                }
            }
            if (!source.hasVectorsInMemory() && !selectedIndexes.isEmpty()) {
                slice.requestSecondPlane(
                        source, SPARED_READ_SHARE * selectedIndexes.size() * SectionCache.READ_COST_BYTES);
            }
        }

        void addSelectedVectors(float signMargin, float twoPlaneMargin, List<Contender> contenders) {
            MemorySegment secondPlane = source.secondPlane;
            for (int position = 0; position < selectedIndexes.size(); position++) {
                int index = selectedIndexes.getInt(position);
                float estimate = secondPlane == null
                        ? estimator.estimateFromSigns(signDistances[index])
                        : estimator.estimateFromTwoPlanes(signDistances[index], secondPlane, index);
                contenders.add(new Contender(
                        this, index, estimate, estimate + (secondPlane == null ? signMargin : twoPlaneMargin)));
            }
        }

        /** Returns null if the vector has ended or its document fails the filter. */
        @Nullable
        CurrentHeader findMatchingHeader(int vectorIndex) {
            int documentIndex = findDocumentIndex(vectorIndex);
            if (matchingHeaders[documentIndex] == null && !mismatchedVectors.get(vectorIndex)) {
                CurrentHeader found = slice.findHeader(source, documentIndex);
                if (found != null && matchesFilter(found)) {
                    matchingHeaders[documentIndex] = found;
                } else {
                    mismatchedVectors.set(lastStartIndex, lastEndIndex);
                }
            }
            CurrentHeader header = matchingHeaders[documentIndex];
            return header != null && header.mayKeepVector(source, vectorIndex) ? header : null;
        }

        private int findDocumentIndex(int vectorIndex) {
            if (vectorIndex < lastStartIndex || vectorIndex >= lastEndIndex) {
                DocumentList documents = source.documents;
                int low = 0;
                for (int count = matchingHeaders.length; count > 1; count -= count / 2) {
                    low += documents.getFirstVectorIndex(low + count / 2) <= vectorIndex ? count / 2 : 0;
                }
                lastDocumentIndex = low;
                lastStartIndex = documents.getFirstVectorIndex(low);
                lastEndIndex = documents.getFirstVectorIndex(low + 1);
            }
            return lastDocumentIndex;
        }

        private boolean matchesFilter(CurrentHeader header) {
            DocumentList documents = header.source().documents;
            if (!header.source().equals(source)) {
                return target.matchesAccess(documents.getAccess(header.documentIndex()));
            }
            return matchesByAccessId.computeIfAbsent(
                    documents.getAccessId(header.documentIndex()),
                    (long _) -> target.matchesAccess(documents.getAccess(header.documentIndex())));
        }
    }
}
