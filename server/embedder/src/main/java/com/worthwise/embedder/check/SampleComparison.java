package com.worthwise.embedder.check;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.ChunkDivision;
import com.worthwise.embedder.EmbeddingException;
import com.worthwise.protocol.text.EncodedData;
import com.worthwise.runtime.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tries to reproduce the vector of one stored chunk. No row says whether that chunk was embedded whole or in parts, nor whether
 * with its encoded data. So this embeds it whole, and then halves its longest part until a sum of the parts reaches
 * {@code threshold}. A decreasing input limit gives the same sequence of divisions.
 */
final class SampleComparison {
    private final CheckRequests requests;
    private final StoredSample sample;
    private final double threshold;

    /** A part that the server has refused has no vector. One stage of the comparison runs at a time. */
    private final Map<ByteString, Optional<float[]>> vectorsByPart = new HashMap<>();

    private @Nullable Result bestResult;
    private volatile String servedModel = "";
    private volatile String refusal = "";

    /** The highest {@code similarity} of any division to the stored vector. */
    record Result(StoredSample sample, double similarity, String servedModel) {}

    SampleComparison(CheckRequests requests, StoredSample sample, double threshold) {
        this.requests = requests;
        this.sample = sample;
        this.threshold = threshold;
    }

    /** Fails with {@code INPUT} if the server refuses every division, and with any failure that no input explains. */
    CompletableFuture<Result> compareSample() {
        CompletableFuture<?> comparisons = CompletableFuture.completedFuture(true);
        for (ByteString text : Stream.of(EncodedData.removeData(sample.text()), sample.text())
                .distinct()
                .toList()) {
            for (InputLimit.Unit unit : InputLimit.Unit.values()) {
                comparisons = comparisons.thenCompose(_ -> compareDivisions(List.of(text), unit));
            }
        }
        return comparisons.thenApply(_ -> {
            if (bestResult == null) {
                throw new EmbeddingException(EmbeddingException.Kind.INPUT, refusal);
            }
            return bestResult;
        });
    }

    private CompletableFuture<?> compareDivisions(List<ByteString> parts, InputLimit.Unit unit) {
        if (bestResult != null && bestResult.similarity() >= threshold) {
            return CompletableFuture.completedFuture(true);
        }
        return embedNewParts(parts).thenCompose(_ -> {
            Optional<ByteString> refusedPart =
                    parts.stream().filter(part -> findVector(part).isEmpty()).findFirst();
            if (refusedPart.isEmpty()) {
                scoreParts(parts);
            }
            ByteString dividedPart = refusedPart
                    .or(() -> parts.stream()
                            .filter(part -> !ChunkDivision.dividePart(part).isEmpty())
                            .max(Comparator.comparingInt(unit::measureText)))
                    .orElse(ByteString.EMPTY);
            List<ByteString> halves = ChunkDivision.dividePart(dividedPart);
            if (halves.isEmpty()) {
                return CompletableFuture.completedFuture(true);
            }
            List<ByteString> nextParts = new ArrayList<>(parts);
            nextParts.remove(dividedPart);
            nextParts.addAll(halves);
            return compareDivisions(nextParts, unit).thenApply(_ -> true);
        });
    }

    private CompletableFuture<?> embedNewParts(List<ByteString> parts) {
        List<ByteString> newParts =
                parts.stream().filter(part -> !vectorsByPart.containsKey(part)).toList();
        return Futures.collectResults(newParts.stream().map(this::embedPart).toList())
                .thenAccept(vectors -> {
                    for (int index = 0; index < newParts.size(); index++) {
                        vectorsByPart.put(newParts.get(index), vectors.get(index));
                    }
                });
    }

    private CompletableFuture<Optional<float[]>> embedPart(ByteString part) {
        return requests.embedInput(requests.client().addPrefix(part))
                .thenApply(response -> {
                    servedModel = response.model();
                    return Optional.of(response.vectors().getFirst());
                })
                .exceptionallyCompose(failure -> {
                    if (!CheckRequests.isInputRefusal(failure)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    refusal = String.valueOf(Futures.unwrapFailure(failure).getMessage());
                    return CompletableFuture.completedFuture(Optional.empty());
                });
    }

    private Optional<float[]> findVector(ByteString part) {
        return Objects.requireNonNull(vectorsByPart.get(part));
    }

    private void scoreParts(List<ByteString> parts) {
        float[] vectorSum = new float[requests.client().getDimensions()];
        parts.forEach(part ->
                ChunkDivision.addPartVector(vectorSum, part, findVector(part).orElseThrow()));
        double similarity = sample.scorer().applyAsDouble(vectorSum);
        if (bestResult == null || similarity > bestResult.similarity()) {
            bestResult = new Result(sample, similarity, servedModel);
        }
    }
}
