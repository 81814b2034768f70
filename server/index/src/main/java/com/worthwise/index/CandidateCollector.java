package com.worthwise.index;

import com.worthwise.index.terms.DocumentSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Keeps the postings of one search whose estimates are within their error of the best ones. Most of them drop out as the
 * search finds better ones, so it accepts a posting, which costs cache misses for its handle, as late as possible.
 */
final class CandidateCollector {
    /** Wider than {@link Candidate#SIGN_MARGIN}, because the best estimates are on average above their true scores. */
    static final float COLLECTION_MARGIN = Candidate.SIGN_MARGIN + 1.25f;

    private static final int BASE_SHORTLIST_SIZE = 16_000;
    private static final int SHORTLIST_SIZE_PER_RESULT = 10;

    private final DocumentSet documents;
    private final int resultCount;
    private final int sampleCount;
    private final int maxShortlistSize;
    private final TopScores resultEstimates;
    private final TopScores sampleEstimates;

    /** Each candidate that entered the sample, in the order of the scan. */
    private final List<Candidate> sampled = new ArrayList<>();

    /** Not accepted yet, and good enough for the sample. */
    private final List<Candidate> leading = new ArrayList<>();

    /** Not accepted yet, and not good enough for the sample. */
    private final List<Candidate> deferred = new ArrayList<>();

    /** Distinct entries that pass the filter. */
    private final List<Candidate> accepted = new ArrayList<>();

    private final LongSet acceptedHandles = new LongOpenHashSet(256);
    private final Long2IntOpenHashMap copyCounts = new Long2IntOpenHashMap(256);
    private float minUpperBound = Float.NEGATIVE_INFINITY;
    private int scannedCount;

    CandidateCollector(DocumentSet documents, int resultCount, int minSampleCount) {
        this.documents = documents;
        this.resultCount = resultCount;
        sampleCount = Math.max(resultCount, minSampleCount);
        maxShortlistSize = BASE_SHORTLIST_SIZE + SHORTLIST_SIZE_PER_RESULT * resultCount;
        resultEstimates = new TopScores(resultCount);
        sampleEstimates = new TopScores(sampleCount);
    }

    /** Returns what the estimate of a candidate plus {@link #COLLECTION_MARGIN} must reach. */
    float getMinBound() {
        return resultEstimates.getMinScore();
    }

    float getMinSampleEstimate() {
        return sampleEstimates.getMinScore();
    }

    int getScannedCount() {
        return scannedCount;
    }

    void countScannedCodes(int count) {
        scannedCount += count;
    }

    void offerCandidate(Candidate candidate) {
        if (candidate.estimate > sampleEstimates.getMinScore()) {
            leading.add(candidate);
            if (leading.size() >= sampleCount) {
                updateThresholds();
            }
        } else if (candidate.upperBound > minUpperBound) {
            deferred.add(candidate);
            if (deferred.size() >= 2 * maxShortlistSize) {
                acceptDeferred(Float.NEGATIVE_INFINITY);
                sortAndTruncate();
            }
        }
    }

    /** Lets the offered candidates raise {@link #getMinBound} and {@link #getMinSampleEstimate}. */
    void updateThresholds() {
        readHandles(leading);
        for (Candidate candidate : leading) {
            if (candidate.estimate <= sampleEstimates.getMinScore()) {
                deferred.add(candidate);
            } else if (tryAccept(candidate)) {
                sampled.add(candidate);
                sampleEstimates.addScore(candidate.estimate);
                resultEstimates.addScore(candidate.estimate);
            }
        }
        leading.clear();
    }

    /** Returns the share of the sample that was found after the first {@code earlyCount} scanned codes. */
    double computeLateShare(int earlyCount) {
        return computeSampleShare(candidate -> candidate.scannedCount > earlyCount);
    }

    /** The same for the postings among those that are {@link Codebook.Calibration#getNovelCosine novel}. */
    double computeNovelShare(int earlyCount) {
        return computeSampleShare(
                candidate -> candidate.scannedCount > earlyCount && candidate.scorer.isNovel(candidate));
    }

    /** Counts those of the best estimates, as many as there are results, that are {@code isCounted}. */
    int countResults(Predicate<Candidate> isCounted) {
        int count = 0;
        for (Candidate candidate : sampled) {
            count += candidate.estimate >= resultEstimates.getMinScore() && isCounted.test(candidate) ? 1 : 0;
        }
        return count;
    }

    private double computeSampleShare(Predicate<Candidate> isCounted) {
        int count = 0;
        for (Candidate candidate : sampled) {
            count += candidate.estimate >= sampleEstimates.getMinScore() && isCounted.test(candidate) ? 1 : 0;
        }
        return (double) count / sampleCount;
    }

    /**
     * With {@code hasResidualPlanes}, it narrows the bounds of the entries whose signs leave them a chance to be results.
     * The list also has {@code namedCandidates}, which must pass the filter. */
    Shortlist createShortlist(boolean hasResidualPlanes, List<Candidate> namedCandidates) {
        float expectedMinScore = resultEstimates.getMinScore();
        acceptDeferred(hasResidualPlanes ? expectedMinScore : Float.NEGATIVE_INFINITY);
        List<Candidate> unrefined = new ArrayList<>();
        List<Candidate> promising = selectCandidates(accepted, expectedMinScore, unrefined);
        int promisingCount = promising.size();
        if (hasResidualPlanes) {
            TopScores estimates = new TopScores(resultCount);
            TopScores lowerBounds = new TopScores(resultCount);
            refineCandidates(promising, estimates, lowerBounds);
            // The last result may score below its estimate, and the bounds that then count must be narrow too.
            int acceptedCount = accepted.size();
            acceptDeferred(lowerBounds.getMinScore());
            unrefined.addAll(accepted.subList(acceptedCount, accepted.size()));
            promising = selectCandidates(unrefined, lowerBounds.getMinScore(), new ArrayList<>());
            refineCandidates(promising, estimates, lowerBounds);
            promisingCount += promising.size();
            expectedMinScore = estimates.getMinScore();
        }
        addNamedCandidates(namedCandidates);
        sortAndTruncate();
        int[] documentIds = new int[accepted.size()];
        int[] chunkTags = new int[documentIds.length];
        float[] upperBounds = new float[documentIds.length];
        float[] estimatedScores = new float[documentIds.length];
        for (int rank = 0; rank < documentIds.length; rank++) {
            Candidate candidate = accepted.get(rank);
            documentIds[rank] = candidate.getDocumentId();
            chunkTags[rank] = candidate.getChunkTag();
            upperBounds[rank] = candidate.upperBound;
            estimatedScores[rank] = candidate.estimate;
        }
        // Until it has resultCount entries, a search skips no band and drops no entry.
        boolean complete = documentIds.length < resultCount;
        return new Shortlist(
                documentIds,
                chunkTags,
                upperBounds,
                estimatedScores,
                expectedMinScore,
                complete,
                scannedCount,
                promisingCount);
    }

    /** One that the scan has found is added only if it was too far below the results to be accepted. */
    private void addNamedCandidates(List<Candidate> namedCandidates) {
        namedCandidates.removeIf(candidate -> !acceptedHandles.add(candidate.handle));
        ResidualScorer.refineCandidates(namedCandidates);
        accepted.addAll(namedCandidates);
    }

    private static void refineCandidates(List<Candidate> candidates, TopScores estimates, TopScores lowerBounds) {
        ResidualScorer.refineCandidates(candidates);
        for (Candidate candidate : candidates) {
            estimates.addScore(candidate.estimate);
            lowerBounds.addScore(candidate.estimate - (candidate.upperBound - candidate.estimate) / 2);
        }
    }

    private void acceptDeferred(float minBound) {
        List<Candidate> selected = new ArrayList<>();
        int remainingCount = 0;
        for (Candidate candidate : deferred) {
            float margin = (candidate.upperBound - candidate.estimate) * (COLLECTION_MARGIN / Candidate.SIGN_MARGIN);
            if (candidate.estimate + margin < getMinBound()) {
                continue;
            }
            if (candidate.upperBound >= minBound) {
                selected.add(candidate);
            } else {
                deferred.set(remainingCount++, candidate);
            }
        }
        deferred.subList(remainingCount, deferred.size()).clear();
        readHandles(selected);
        selected.forEach(this::tryAccept);
    }

    /** Returns the candidates whose upper bounds reach {@code minBound}, and adds the others to {@code remaining}. */
    private static List<Candidate> selectCandidates(
            List<Candidate> candidates, float minBound, List<Candidate> remaining) {
        List<Candidate> selected = new ArrayList<>();
        for (Candidate candidate : candidates) {
            (candidate.upperBound >= minBound ? selected : remaining).add(candidate);
        }
        return selected;
    }

    /** A loop of its own lets the cache misses overlap. */
    private static void readHandles(List<Candidate> candidates) {
        for (Candidate candidate : candidates) {
            candidate.readHandle();
        }
    }

    /** A few of the copies of one vector suffice. */
    private boolean tryAccept(Candidate candidate) {
        if (!documents.containsDocument(candidate.getDocumentId())
                || copyCounts.get(candidate.vectorHash) > sampleCount
                || !acceptedHandles.add(candidate.handle)) {
            return false;
        }
        copyCounts.addTo(candidate.vectorHash, 1);
        return accepted.add(candidate);
    }

    private void sortAndTruncate() {
        Candidate[] unsorted = accepted.toArray(Candidate[]::new);
        long[] order = new long[unsorted.length];
        Arrays.setAll(order, index -> Ranking.packRanked(-unsorted[index].upperBound, index));
        Arrays.sort(order);
        accepted.clear();
        for (int rank = 0; rank < Math.min(order.length, maxShortlistSize); rank++) {
            accepted.add(unsorted[(int) order[rank]]);
        }
        if (order.length > maxShortlistSize) {
            minUpperBound = accepted.getLast().upperBound;
        }
    }
}
