package com.worthwise.vector.extent;

import com.worthwise.extent.EntryReference;
import com.worthwise.extent.file.SectionCache;
import com.worthwise.index.PlaneEstimator;
import com.worthwise.index.QueryVector;
import com.worthwise.protocol.text.ChunkHash;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The search of one slice. It visits the vectors in the order of their estimates from the sign plane, while they have a
 * real chance. Those in memory are scored at once. The others are refined with the second plane, and read in batches.
 */
final class ExtentScan {
    // In standard errors of an estimate.
    private static final float SIGN_MARGIN = 2.25f;
    private static final float ESTIMATE_MARGIN = 1.5f;
    private static final float TWO_PLANE_MARGIN = 1.5f;

    /** A record in memory costs no read, so it gets a wider margin. */
    private static final float CACHED_MARGIN = 2.5f;

    /** The best estimates are biased upward by about this much. */
    private static final float SELECTION_BIAS = 1f;

    /** The reads that the second plane spares, for each vector that the sign plane selects. */
    private static final double SPARED_READ_SHARE = 0.2;

    private static final long EXPECTED_VISITS_PER_CANDIDATE = 12;
    private static final long VISITS_PER_ESTIMATE = 4;

    private final QueryVector query;
    private final PlaneEstimator estimator;
    private final float twoPlaneError;
    private final ScanTarget target;
    private final Slice slice;
    private final List<MatchFinder> finders = new ArrayList<>();

    /** The vectors of the slice are numbered consecutively. For each source, the number after that of its last one. */
    private final int[] sourceEnds;

    private final Set<EntryReference.Chunk> offeredChunks = new HashSet<>();
    private final BestScores offeredScores;

    /** The exact scores so far, in a search that also needs estimates. */
    private final Int2IntMap scoreBitsByNumber = new Int2IntOpenHashMap(0);

    /** The failed evaluations of liveness and filter, less the successful ones. */
    private int mismatchExcess;

    /** A vector whose record is on disk. */
    private record Contender(MatchFinder finder, int vectorIndex, int vectorNumber, float estimate, float upperBound) {}

    /** Scans the documents of {@code slice} with the unsigned hashes from {@code firstHash} through {@code lastHash}. */
    ExtentScan(QueryVector query, ScanTarget target, Slice slice, long firstHash, long lastHash) {
        this.query = query;
        estimator = new PlaneEstimator(query);
        twoPlaneError = estimator.getStandardError(2, 0);
        this.target = target;
        this.slice = slice;
        offeredScores = new BestScores(target.getCandidateCount());
        sourceEnds = new int[slice.sources.size()];
        for (VectorSource source : slice.sources) {
            sourceEnds[finders.size()] = getSourceStart(finders.size()) + source.itemCount;
            finders.add(new MatchFinder(slice, source, target, firstHash, lastHash));
        }
    }

    /** Offers the target the vectors that may be among its best, or all that match if {@code exact} is set. */
    void scanSlice(boolean exact) {
        target.checkDeadline();
        if (exact) {
            scoreAllMatches();
        } else {
            scoreBestEstimates();
        }
        long uncachedBytes = 0;
        for (VectorSource source : slice.sources) {
            uncachedBytes +=
                    source.hasVectorsInMemory() ? 0 : source.getExtent().getSizeBytes(Extent.Section.RECORDS);
        }
        slice.proposeRecords(uncachedBytes);
    }

    private void scoreAllMatches() {
        List<Contender> contenders = new ArrayList<>();
        int number = 0;
        for (MatchFinder finder : finders) {
            for (int index = 0; index < finder.source.itemCount; index++) {
                contenders.add(new Contender(finder, index, number++, 0, Float.POSITIVE_INFINITY));
            }
            scoreContenders(contenders, null);
            contenders.clear();
        }
    }

    private void scoreBestEstimates() {
        int[] distances = new int[getSourceStart(finders.size())];
        int[] numbers = SelectiveFilter.listVectorNumbers(
                slice, target, source -> getSourceStart(slice.sources.indexOf(source)));
        for (int index : listSourceIndexes(numbers)) {
            finders.get(index).source.computeSignDistances(estimator, distances, getSourceStart(index));
        }
        DistanceOrder order =
                new DistanceOrder(distances, numbers, EXPECTED_VISITS_PER_CANDIDATE * target.getCandidateCount());
        // It repeats only if contenders that were expected to fill the target turn out to be duplicates.
        do {
            List<Contender> contenders = refineEstimates(visitVectors(order, distances), distances);
            // The first batch predicts the final bound from its estimates, which leaves few reads for the second.
            int scoredCount = scoreContenders(contenders, offeredScores.createCopy());
            scoreContenders(contenders.subList(scoredCount, contenders.size()), null);
        } while (order.hasNext() && target.getMinScore() == Float.NEGATIVE_INFINITY);
        ScoreEstimates estimates = target.getEstimates();
        if (estimates != null) {
            offerEstimates(distances, numbers, estimates);
        }
    }

    /** Returns the indexes of the sources that hold the vectors with {@code numbers}, or all if that is null. */
    private int[] listSourceIndexes(int @Nullable [] numbers) {
        if (numbers != null) {
            return Arrays.stream(numbers).map(this::findSourceIndex).distinct().toArray();
        }
        int[] indexes = new int[finders.size()];
        Arrays.setAll(indexes, index -> index);
        return indexes;
    }

    /** Scores the best vectors as well as that is possible without a read. */
    private void offerEstimates(int[] distances, int @Nullable [] numbers, ScoreEstimates estimates) {
        DistanceOrder order = new DistanceOrder(distances, numbers, VISITS_PER_ESTIMATE * estimates.getCapacity());
        float margin = ESTIMATE_MARGIN * estimator.getStandardError(1, 0);
        for (; order.hasNext(); order.skipIndex()) {
            if (estimator.estimateFromSigns(order.peekMinDistance()) + margin < estimates.getMinScore()) {
                return;
            }
            int sourceIndex = findSourceIndex(order.peekIndex());
            int vectorIndex = order.peekIndex() - getSourceStart(sourceIndex);
            MatchFinder finder = finders.get(sourceIndex);
            if (finder.isKnownMismatch(vectorIndex)) {
                continue;
            }
            VectorSource source = finder.source;
            float score = Float.intBitsToFloat(
                    scoreBitsByNumber.getOrDefault(order.peekIndex(), Float.floatToRawIntBits(Float.NaN)));
            if (Float.isNaN(score)) {
                score = estimateScore(source, vectorIndex, distances[order.peekIndex()], estimates.getMinScore());
            }
            if (score > estimates.getMinScore() && finder.findMatch(vectorIndex) != null) {
                estimates.offerChunk(
                        score,
                        source.documents.getDocumentHash(source.documents.findItemDocument(vectorIndex)),
                        source.documents.getChunkTag(vectorIndex));
            }
        }
    }

    /** Returns the exact score of a vector in memory that can reach {@code minScore}, and otherwise the best estimate. */
    private float estimateScore(VectorSource source, int vectorIndex, int distance, float minScore) {
        float estimate = source.estimateFromTwoPlanes(estimator, distance, vectorIndex);
        if (source.hasVectorsInMemory() && !(estimate + ESTIMATE_MARGIN * twoPlaneError < minScore)) {
            return slice.getCachedVector(source, vectorIndex).computeScore(query);
        }
        return Float.isNaN(estimate) ? estimator.estimateFromSigns(distance) : estimate;
    }

    /** Scores the promising vectors that are in memory, and returns the numbers of the other promising ones. */
    private IntList visitVectors(DistanceOrder order, int[] distances) {
        IntList unreadNumbers = new IntArrayList();
        BestScores prediction = offeredScores.createCopy();
        float bound = Float.NEGATIVE_INFINITY;
        float error = estimator.getStandardError(1, 0);
        for (; order.hasNext(); order.skipIndex()) {
            if (Math.max(target.getMinScore(), prediction.getBound()) > bound) {
                bound = Math.max(target.getMinScore(), prediction.getBound());
                error = estimator.getStandardError(1, bound);
            }
            float estimate = estimator.estimateFromSigns(order.peekMinDistance());
            if (estimate + SIGN_MARGIN * error < bound) {
                break;
            }
            int sourceIndex = findSourceIndex(order.peekIndex());
            int vectorIndex = order.peekIndex() - getSourceStart(sourceIndex);
            MatchFinder finder = finders.get(sourceIndex);
            if (finder.isKnownMismatch(vectorIndex)) {
                continue;
            }
            if (finder.source.hasVectorsInMemory()) {
                // The second plane rejects most vectors for a fraction of the cache misses of a record.
                float refinedEstimate = bound == Float.NEGATIVE_INFINITY
                        ? Float.NaN
                        : finder.source.estimateFromTwoPlanes(estimator, distances[order.peekIndex()], vectorIndex);
                if (!(refinedEstimate + CACHED_MARGIN * twoPlaneError < bound)) {
                    prediction.addScore(scoreCachedVector(finder, vectorIndex, order.peekIndex()));
                }
            } else if (estimate - SELECTION_BIAS * error <= bound) {
                unreadNumbers.add(order.peekIndex());
            } else if (finder.findMatch(vectorIndex) != null) {
                prediction.addScore(estimate - SELECTION_BIAS * error);
                unreadNumbers.add(order.peekIndex());
            }
        }
        return unreadNumbers;
    }

    /** Returns the score if the vector was offered, and otherwise negative infinity. */
    private float scoreCachedVector(MatchFinder finder, int vectorIndex, int vectorNumber) {
        // Scoring is cheaper than matching, so it comes first unless most vectors fail to match.
        if (mismatchExcess > 0 && findMatch(finder, vectorIndex) == null) {
            return Float.NEGATIVE_INFINITY;
        }
        VectorBytes vector = slice.getCachedVector(finder.source, vectorIndex);
        float score = vector.computeScore(query);
        if (target.getEstimates() != null) {
            scoreBitsByNumber.put(vectorNumber, Float.floatToRawIntBits(score));
        }
        Slice.Location location = score < target.getMinScore() ? null : findMatch(finder, vectorIndex);
        return location != null && offerVector(location, vector, score) ? score : Float.NEGATIVE_INFINITY;
    }

    private Slice.@Nullable Location findMatch(MatchFinder finder, int vectorIndex) {
        Slice.Location location = finder.findMatch(vectorIndex);
        mismatchExcess += location == null ? 1 : -1;
        return location;
    }

    /** Returns the vectors with {@code numbers}, in descending order of their upper bounds. */
    private List<Contender> refineEstimates(IntList numbers, int[] distances) {
        int[] countsBySource = new int[finders.size()];
        numbers.forEach(number -> countsBySource[findSourceIndex(number)]++);
        for (int index = 0; index < countsBySource.length; index++) {
            if (countsBySource[index] > 0) {
                slice.requestSecondPlane(
                        finders.get(index).source,
                        SPARED_READ_SHARE * countsBySource[index] * SectionCache.READ_COST_BYTES);
            }
        }
        slice.readRequestedSections();
        List<Contender> contenders = new ArrayList<>(numbers.size());
        numbers.forEach(number -> {
            int sourceIndex = findSourceIndex(number);
            int vectorIndex = number - getSourceStart(sourceIndex);
            MemorySegment secondPlane = finders.get(sourceIndex).source.secondPlane;
            float estimate = secondPlane == null
                    ? estimator.estimateFromSigns(distances[number])
                    : estimator.estimateFromTwoPlanes(distances[number], secondPlane, vectorIndex);
            float margin = secondPlane == null
                    ? SIGN_MARGIN * estimator.getStandardError(1, estimate)
                    : TWO_PLANE_MARGIN * estimator.getStandardError(2, estimate);
            contenders.add(new Contender(finders.get(sourceIndex), vectorIndex, number, estimate, estimate + margin));
        });
        contenders.sort((left, right) -> Float.compare(right.upperBound, left.upperBound));
        return contenders;
    }

    /** Scores the leading {@code contenders} that can exceed the bound, with one batch of reads, and returns their number. */
    private int scoreContenders(List<Contender> contenders, @Nullable BestScores prediction) {
        List<Slice.Location> unreadLocations = new ArrayList<>();
        int count = 0;
        for (Contender contender : contenders) {
            if (contender.upperBound < target.getMinScore()
                    || (prediction != null && contender.upperBound < prediction.getBound())) {
                break;
            }
            count++;
            if (contender.finder.source.hasVectorsInMemory()) {
                scoreCachedVector(contender.finder, contender.vectorIndex, contender.vectorNumber);
                continue;
            }
            Slice.Location location = contender.finder.findMatch(contender.vectorIndex);
            if (location != null) {
                unreadLocations.add(location);
                if (prediction != null) {
                    prediction.addScore(contender.estimate);
                }
            }
        }
        slice.readVectors(
                unreadLocations, (location, vector) -> offerVector(location, vector, vector.computeScore(query)));
        return count;
    }

    private boolean offerVector(Slice.Location location, VectorBytes vector, float score) {
        ChunkHash hash = vector.getHash();
        EntryReference header = location.header();
        if (score < target.getMinScore()
                || !header.keepsItem(location.source(), hash)
                || !offeredChunks.add(new EntryReference.Chunk(header, hash))) {
            return false;
        }
        target.offerCandidate(score, header.getKey(), hash, header.getVersion());
        offeredScores.addScore(score);
        return true;
    }

    private int getSourceStart(int sourceIndex) {
        return sourceIndex == 0 ? 0 : sourceEnds[sourceIndex - 1];
    }

    private int findSourceIndex(int vectorNumber) {
        int low = 0;
        for (int count = sourceEnds.length; count > 1; count -= count / 2) {
            low += sourceEnds[low + count / 2 - 1] <= vectorNumber ? count / 2 : 0;
        }
        return low;
    }
}
