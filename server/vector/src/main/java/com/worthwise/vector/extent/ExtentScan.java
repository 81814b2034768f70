package com.worthwise.vector.extent;

import com.worthwise.extent.EntryReference;
import com.worthwise.extent.file.SectionCache;
import com.worthwise.index.PlaneEstimator;
import com.worthwise.index.QueryVector;
import com.worthwise.index.Ranking;
import com.worthwise.index.TopScores;
import com.worthwise.protocol.text.ChunkHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The search of one slice. It takes the vectors with the best signs in batches, and estimates their scores from two planes. Those that
 * may be among the target's candidates or estimates are its <i>contenders</i>, and it scores them from the best down.
 *
 * <p>Nearly every access to a vector is a cache miss. So a batch is in the order of its addresses, and is prefetched as a whole.
 */
final class ExtentScan {
    private static final int FIRST_BATCH_FACTOR = 2;
    private static final int BATCH_GROWTH_FACTOR = 5;
    private static final int EXPECTED_CONTENDERS_PER_RESULT = 4;
    /** The reads that the second plane spares, for each vector that the sign plane selects. */
    private static final double SPARED_READ_SHARE = 0.2;

    /** What a contender's estimate derives from. The numbers are in standard errors of that estimate. */
    private enum Precision {
        SIGNS(2.25f, 1.5f, 1),
        TWO_PLANES(1.5f, 0, 1),
        /** A record in memory costs no read, so it gets wider margins. */
        TWO_PLANES_AND_RECORD(2.5f, 1, 1),
        FULL_CODE(0, 0, 0);

        /** A contender is scored if its estimate is at most this far below the last candidate's score. */
        final float candidateMargin;
        /** The same for the last of the target's estimates. */
        final float estimateMargin;
        /** The best estimates exceed their scores by about this much. */
        final float selectionBias;

        Precision(float candidateMargin, float estimateMargin, float selectionBias) {
            this.candidateMargin = candidateMargin;
            this.estimateMargin = estimateMargin;
            this.selectionBias = selectionBias;
        }
    }

    private final QueryVector query;
    private final PlaneEstimator estimator;
    private final ScanTarget target;
    private final @Nullable ScoreEstimates estimates;
    private final Slice slice;
    /** By the number of a vector, its sign distance. It is excluded once it is scored, or known not to match. */
    private final int[] distances;

    private final MatchFinder matchFinder;
    /** The negated estimates and the numbers of the contenders, packed by {@link Ranking}. */
    private final LongArrayList contenders;

    private final Set<EntryReference.Chunk> offeredChunks;
    private final TopScores offeredScores;

    /** The predicted score of the last candidate, or negative infinity. */
    private float candidateBound;
    /** The same for the last estimate, or positive infinity if the search needs none. */
    private float estimateBound;

    // The standard errors near the candidate bound.
    private float signError;
    private float twoPlaneError;

    /** The failed evaluations of liveness and filter, less the successful ones. */
    private int mismatchExcess;

    /** It overwrites {@code distances}, which must have an element for each vector of {@code slice}. */
    ExtentScan(QueryVector query, ScanTarget target, Slice slice, int[] distances) {
        this.query = query;
        estimator = new PlaneEstimator(query);
        this.target = target;
        estimates = target.getEstimates();
        this.slice = slice;
        this.distances = distances;
        matchFinder = new MatchFinder(slice, target, distances);
        offeredChunks = HashSet.newHashSet(Math.min(slice.getVectorCount(), 2 * getResultCount()));
        offeredScores = new TopScores(target.getCandidateCount());
        contenders =
                new LongArrayList(Math.min(slice.getVectorCount(), EXPECTED_CONTENDERS_PER_RESULT * getResultCount()));
    }

    /**
     * Offers the target the vectors that may be among its best, or all that match if {@code exact} is set. It skips the documents whose
     * unsigned hashes are not from {@code firstHash} through {@code lastHash}.
     */
    void scanSlice(boolean exact, long firstHash, long lastHash) {
        target.checkDeadline();
        if (exact) {
            Arrays.fill(distances, 0, slice.getVectorCount(), 0);
            matchFinder.excludeOtherDocuments(firstHash, lastHash);
            scoreAllMatches();
        } else {
            computeDistances();
            matchFinder.excludeOtherDocuments(firstHash, lastHash);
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
        for (VectorSource source : slice.sources) {
            contenders.clear();
            for (int index = 0; index < source.itemCount; index++) {
                contenders.add(Ranking.packRanked(Float.NEGATIVE_INFINITY, source.firstNumber + index));
            }
            scoreContenders(null);
        }
    }

    private void computeDistances() {
        int[] numbers = SelectiveFilter.listVectorNumbers(slice, target);
        if (numbers == null) {
            for (VectorSource source : slice.sources) {
                source.computeSignDistances(estimator, distances);
            }
            return;
        }
        Arrays.stream(numbers)
                .mapToObj(slice::findVectorSource)
                .distinct()
                .forEach(source -> source.computeSignDistances(estimator, distances));
        int[] selectedDistances =
                Arrays.stream(numbers).map(number -> distances[number]).toArray();
        Arrays.fill(distances, 0, slice.getVectorCount(), DistanceOrder.EXCLUDED);
        for (int index = 0; index < numbers.length; index++) {
            distances[numbers[index]] = selectedDistances[index];
        }
    }

    private void scoreBestEstimates() {
        // It repeats if the prediction was far too high, as when contenders turn out to be duplicates.
        do {
            collectContenders();
            readSecondPlanes();
            prefetchRecords();
            sortContenders(0);
            // The first batch of reads predicts the final bound from its estimates, which leaves few for the second.
            scoreContenders(offeredScores.createCopy());
            scoreContenders(null);
        } while (target.getMinScore() < candidateBound - signError);
        if (estimates != null) {
            offerEstimates(estimates);
        }
    }

    private void collectContenders() {
        contenders.clear();
        TopScores candidateScores = new TopScores(target.getCandidateCount());
        TopScores estimateScores = estimates == null ? null : new TopScores(estimates.getCapacity());
        updateBounds(candidateScores, estimateScores);
        DistanceOrder order = new DistanceOrder(distances, slice.getVectorCount());
        IntArrayList numbers = new IntArrayList();
        for (long batchSize = (long) FIRST_BATCH_FACTOR * getResultCount();
                order.takeBatch(
                        batchSize,
                        distance -> isContender(Precision.SIGNS, estimator.estimateFromSigns(distance)),
                        numbers);
                batchSize *= BATCH_GROWTH_FACTOR) {
            int startIndex = contenders.size();
            addContenders(numbers);
            sortContenders(startIndex);
            for (int index = startIndex; index < contenders.size(); index++) {
                int number = (int) contenders.getLong(index);
                VectorSource source = slice.findVectorSource(number);
                Precision precision = getPrecision(source);
                float score = getEstimate(index) - precision.selectionBias * getError(precision);
                if (score > Math.min(candidateBound, estimateBound) && findMatch(source, number) != null) {
                    candidateScores.addScore(score);
                    if (estimateScores != null) {
                        estimateScores.addScore(score);
                    }
                    updateBounds(candidateScores, estimateScores);
                }
            }
        }
    }

    private void updateBounds(TopScores candidateScores, @Nullable TopScores estimateScores) {
        candidateBound = Math.max(target.getMinScore(), candidateScores.getMinScore());
        estimateBound = estimates == null || estimateScores == null
                ? Float.POSITIVE_INFINITY
                : Math.max(estimates.getMinScore(), estimateScores.getMinScore());
        signError = estimator.getStandardError(1, candidateBound);
        twoPlaneError = estimator.getStandardError(2, candidateBound);
    }

    /** {@code numbers} must ascend. */
    private void addContenders(IntArrayList numbers) {
        for (int start = 0, end; start < numbers.size(); start = end) {
            VectorSource source = slice.findVectorSource(numbers.getInt(start));
            if (!source.hasVectorsInMemory()) {
                slice.findCachedSecondPlane(source);
            }
            for (end = start; end < numbers.size() && source.hasNumber(numbers.getInt(end)); end++) {
                source.prefetchEstimate(estimator, numbers.getInt(end));
            }
            Precision precision = getPrecision(source);
            for (int index = start; index < end; index++) {
                int number = numbers.getInt(index);
                float estimate = estimateScore(source, precision, number);
                if (isContender(precision, estimate)) {
                    contenders.add(Ranking.packRanked(-estimate, number));
                }
            }
        }
    }

    private float estimateScore(VectorSource source, Precision precision, int number) {
        return switch (precision) {
            case SIGNS -> estimator.estimateFromSigns(distances[number]);
            case TWO_PLANES, TWO_PLANES_AND_RECORD ->
                source.estimateFromTwoPlanes(estimator, distances[number], number);
            case FULL_CODE ->
                slice.getCachedVector(source, number - source.firstNumber).computeScore(query);
        };
    }

    /** Reads the second planes that cost less than the records that they spare, and improves the estimates with them. */
    private void readSecondPlanes() {
        int[] countsBySource = new int[slice.sources.size()];
        IntArrayList coarseIndexes = new IntArrayList();
        for (int index = 0; index < contenders.size(); index++) {
            int number = (int) contenders.getLong(index);
            VectorSource source = slice.findVectorSource(number);
            if (distances[number] != DistanceOrder.EXCLUDED && getPrecision(source) == Precision.SIGNS) {
                coarseIndexes.add(index);
                countsBySource[source.sourceIndex] +=
                        mayBeCandidate(Precision.SIGNS, getEstimate(index), candidateBound) ? 1 : 0;
            }
        }
        if (coarseIndexes.isEmpty()) {
            return;
        }
        for (VectorSource source : slice.sources) {
            if (countsBySource[source.sourceIndex] > 0) {
                slice.requestSecondPlane(
                        source, SPARED_READ_SHARE * countsBySource[source.sourceIndex] * SectionCache.READ_COST_BYTES);
            }
        }
        slice.readRequestedSections();
        for (int coarse = 0; coarse < coarseIndexes.size(); coarse++) {
            int index = coarseIndexes.getInt(coarse);
            int number = (int) contenders.getLong(index);
            VectorSource source = slice.findVectorSource(number);
            contenders.set(index, Ranking.packRanked(-estimateScore(source, getPrecision(source), number), number));
        }
    }

    private void prefetchRecords() {
        for (int index = 0; index < contenders.size(); index++) {
            int number = (int) contenders.getLong(index);
            VectorSource source = slice.findVectorSource(number);
            Precision precision = getPrecision(source);
            // The bounds are conservative, so those just above them are rarely scored.
            if (distances[number] != DistanceOrder.EXCLUDED
                    && isContender(precision, getEstimate(index) - precision.selectionBias * getError(precision))) {
                source.prefetchRecord(estimator, number);
            }
        }
    }

    /** Scores the contenders that can exceed the target's bound and that of {@code prediction}, with one batch of reads. */
    private void scoreContenders(@Nullable TopScores prediction) {
        List<Slice.Location> unreadLocations = new ArrayList<>();
        for (int index = 0; index < contenders.size(); index++) {
            int number = (int) contenders.getLong(index);
            if (distances[number] == DistanceOrder.EXCLUDED) {
                continue;
            }
            VectorSource source = slice.findVectorSource(number);
            float bound = Math.max(
                    target.getMinScore(), prediction == null ? Float.NEGATIVE_INFINITY : prediction.getMinScore());
            float score = getEstimate(index);
            if (!mayBeCandidate(getPrecision(source), score, bound)) {
                continue;
            }
            if (source.hasVectorsInMemory()) {
                score = scoreCachedVector(source, number);
            } else {
                EntryReference header = findMatch(source, number);
                if (header == null) {
                    continue;
                }
                distances[number] = DistanceOrder.EXCLUDED;
                unreadLocations.add(new Slice.Location(source, number - source.firstNumber, header));
            }
            if (prediction != null) {
                prediction.addScore(score);
            }
        }
        slice.readVectors(
                unreadLocations,
                (location, vector) -> offerVector(
                        location.source(),
                        location.vectorIndex(),
                        location.header(),
                        vector,
                        vector.computeScore(query)));
    }

    /** Offers the contenders that are not scored yet, as precisely as that is possible without a read. */
    private void offerEstimates(ScoreEstimates results) {
        for (int index = 0; index < contenders.size(); index++) {
            int number = (int) contenders.getLong(index);
            if (distances[number] == DistanceOrder.EXCLUDED) {
                continue;
            }
            VectorSource source = slice.findVectorSource(number);
            Precision precision = getPrecision(source);
            float estimate = getEstimate(index);
            if (source.hasVectorsInMemory()) {
                if (estimate + precision.estimateMargin * getError(precision) > results.getMinScore()) {
                    scoreCachedVector(source, number);
                }
            } else if (estimate > results.getMinScore() && findMatch(source, number) != null) {
                offerEstimate(source, number - source.firstNumber, estimate);
            }
        }
    }

    /** Returns the score if the vector was offered, and otherwise negative infinity. */
    private float scoreCachedVector(VectorSource source, int number) {
        // Scoring is cheaper than matching, so it comes first unless most vectors fail to match.
        if (mismatchExcess > 0 && findMatch(source, number) == null) {
            return Float.NEGATIVE_INFINITY;
        }
        int vectorIndex = number - source.firstNumber;
        VectorBytes vector = slice.getCachedVector(source, vectorIndex);
        float score = vector.computeScore(query);
        EntryReference header = isUseful(score) ? findMatch(source, number) : null;
        distances[number] = DistanceOrder.EXCLUDED;
        return header != null && offerVector(source, vectorIndex, header, vector, score)
                ? score
                : Float.NEGATIVE_INFINITY;
    }

    private boolean offerVector(
            VectorSource source, int vectorIndex, EntryReference header, VectorBytes vector, float score) {
        if (!isUseful(score)) {
            return false;
        }
        ChunkHash hash = vector.getHash();
        if (!header.keepsItem(source, hash)) {
            return false;
        }
        boolean candidate = score >= target.getMinScore();
        if (candidate && !offeredChunks.add(new EntryReference.Chunk(header, hash))) {
            return false;
        }
        offerEstimate(source, vectorIndex, score);
        if (candidate) {
            target.offerCandidate(score, header.getKey(), hash, header.getVersion());
            offeredScores.addScore(score);
        }
        return candidate;
    }

    private void offerEstimate(VectorSource source, int vectorIndex, float score) {
        if (estimates != null && score > estimates.getMinScore()) {
            estimates.offerChunk(
                    score,
                    source.documents.getDocumentHash(source.documents.findItemDocument(vectorIndex)),
                    source.documents.getChunkTag(vectorIndex));
        }
    }

    private @Nullable EntryReference findMatch(VectorSource source, int number) {
        EntryReference header = matchFinder.findMatch(source, number);
        mismatchExcess += header == null ? 1 : -1;
        return header;
    }

    private boolean isUseful(float score) {
        return score >= target.getMinScore() || (estimates != null && score > estimates.getMinScore());
    }

    private boolean isContender(Precision precision, float estimate) {
        return mayBeCandidate(precision, estimate, candidateBound)
                || estimate + precision.estimateMargin * getError(precision) >= estimateBound;
    }

    private boolean mayBeCandidate(Precision precision, float estimate, float bound) {
        return estimate + precision.candidateMargin * getError(precision) >= bound;
    }

    private static Precision getPrecision(VectorSource source) {
        if (source.hasVectorsInMemory()) {
            return source.hasTwoPlanesInMemory() ? Precision.TWO_PLANES_AND_RECORD : Precision.FULL_CODE;
        }
        return source.hasTwoPlanesInMemory() ? Precision.TWO_PLANES : Precision.SIGNS;
    }

    private float getError(Precision precision) {
        return precision == Precision.SIGNS ? signError : twoPlaneError;
    }

    private int getResultCount() {
        return Math.max(target.getCandidateCount(), estimates == null ? 0 : estimates.getCapacity());
    }

    private float getEstimate(int contenderIndex) {
        return -Ranking.getValue(contenders.getLong(contenderIndex));
    }

    private void sortContenders(int startIndex) {
        Arrays.sort(contenders.elements(), startIndex, contenders.size());
    }
}
