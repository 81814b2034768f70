package com.worthwise.embedder.check;

import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.embedder.EmbeddingResponse;
import com.worthwise.protocol.message.ModelRecord;
import com.worthwise.runtime.settings.Setting;
import com.worthwise.runtime.settings.Settings;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether one endpoint runs the cluster's model, and holds the result of the latest comparison. Thread-safe.
 *
 * <p>Vectors decide, because servers rename a model without changing it, and change it without renaming it. Another
 * name in a response narrows the tolerance, and decides alone only if no vector can be compared.
 */
final class ModelVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(ModelVerifier.class);

    /** Under another name, only this share of the tolerated distance counts as numeric noise. */
    private static final double RENAMED_TOLERANCE_SHARE = 1.0 / 3;

    /** The bound on the error of a score that is computed from a stored code. */
    private static final double QUANTIZATION_ERROR = 0.01;

    /** The vector of a chunk's first eighth is about this similar to that of the chunk, if their words are independent. */
    private static final double MAX_UNRELATED_SIMILARITY = 0.35;

    /** Half of the lowest input limit of common models. */
    private static final int MAX_UNTRUNCATED_TOKEN_COUNT = 64;

    private final ModelRegistry registry;
    private final CheckRequests requests;
    private final String pool;
    private final double minSimilarity;
    private volatile @Nullable String referenceMismatch;
    private volatile @Nullable String storedMismatch;
    private volatile String verifiedName = "";
    private boolean mismatchLogged;

    ModelVerifier(ModelRegistry registry, CheckRequests requests, String pool, Settings settings) {
        this.registry = registry;
        this.requests = requests;
        this.pool = pool;
        minSimilarity = readMinSimilarity(settings, registry.getEmbedder());
    }

    /** Returns the cause for which the endpoint must not be used, or null. */
    @Nullable
    String findMismatch() {
        String cause = findSettingMismatch();
        cause = cause == null ? referenceMismatch : cause;
        return cause == null ? storedMismatch : cause;
    }

    @Nullable
    String findStoredMismatch() {
        return storedMismatch;
    }

    @Nullable
    String findSettingMismatch() {
        ModelRecord record = registry.findRecord();
        ModelRecord configured = registry.getConfiguredModel();
        if (record == null) {
            return null;
        }
        String cause = compareSetting(EmbedderSettings.MODEL, configured.getModel(), record.getModel());
        cause = cause != null
                ? cause
                : compareSetting(EmbedderSettings.DIMENSIONS, configured.getDimensions(), record.getDimensions());
        cause = cause != null
                ? cause
                : compareSetting(
                        EmbedderSettings.DOCUMENT_PREFIX, configured.getDocumentPrefix(), record.getDocumentPrefix());
        return cause != null
                ? cause
                : compareSetting(EmbedderSettings.QUERY_PREFIX, configured.getQueryPrefix(), record.getQueryPrefix());
    }

    /** Returns true if the latest matching reference vector came under {@code servedModel}. */
    boolean isVerifiedName(String servedModel) {
        return servedModel.equals(verifiedName);
    }

    /** Returns true if {@code servedModel} is the verified name, or does not contradict the recorded one. */
    boolean isKnownName(String servedModel) {
        ModelRecord record = registry.findRecord();
        return isVerifiedName(servedModel) || record == null || !isRenamed(record, servedModel);
    }

    /**
     * Compares the last vector of {@code response}, which is that of the reference text. The node must have a record.
     * Returns the cause of a mismatch, or null.
     */
    @Nullable
    String compareReference(EmbeddingResponse response) {
        ModelRecord record = Objects.requireNonNull(registry.findRecord());
        float[] vector = response.vectors().getLast();
        if (vector.length != record.getReferenceVectorCount()) {
            return Objects.requireNonNull(findSettingMismatch());
        }
        double similarity = computeSimilarity(record, vector);
        double threshold = computeThreshold(minSimilarity, record, response.model());
        String cause = null;
        if (similarity >= threshold) {
            verifiedName = response.model();
        } else {
            cause = describeMismatch(response.model())
                    + describeSimilarity("the reference text", similarity, threshold);
        }
        referenceMismatch = cause;
        logTransition();
        return cause;
    }

    /** Compares two unit vectors of one text. */
    boolean isSameModel(float[] first, float[] second) {
        return 1 - InputLimit.computeDistance(first, second) >= minSimilarity;
    }

    /** The comparison of last resort, for an endpoint that refuses the reference text on a node without vectors. */
    void compareName(String servedModel) {
        ModelRecord record = registry.findRecord();
        boolean differs =
                record != null && minSimilarity > 0 && isRenamed(record, servedModel) && !isVerifiedName(servedModel);
        referenceMismatch = differs ? describeMismatch(servedModel) : null;
        logTransition();
    }

    /**
     * Embeds {@code samples} until one matches its stored vector. Fails, and changes nothing, if the server refuses all of them.
     *
     * <p>A long chunk can have been truncated at a limit that the server no longer has. If {@code referenceMatches}, such a chunk
     * therefore shows a mismatch only if its vector is unrelated to the stored one.
     */
    CompletableFuture<@Nullable Void> compareSamples(List<StoredSample> samples, boolean referenceMatches) {
        double threshold = minSimilarity - QUANTIZATION_ERROR;
        return collectDifferences(samples, threshold, List.of()).<@Nullable Void>thenApply(differences -> {
            storedMismatch = differences.stream()
                    .filter(result -> !referenceMatches || isConclusive(result))
                    .findFirst()
                    .map(result -> describeMismatch(result.servedModel())
                            + describeSimilarity("a stored chunk", result.similarity(), threshold)
                            + ". A changed "
                            + selectSetting(EmbedderSettings.DOCUMENT_PREFIX).key() + " has the same effect")
                    .orElse(null);
            logTransition();
            return null;
        });
    }

    /** Returns {@code differences} with the results of the {@code samples} that the server accepts, or none if one matches. */
    private CompletableFuture<List<SampleComparison.Result>> collectDifferences(
            List<StoredSample> samples, double threshold, List<SampleComparison.Result> differences) {
        if (samples.isEmpty()) {
            return CompletableFuture.completedFuture(differences);
        }
        List<StoredSample> remainingSamples = samples.subList(1, samples.size());
        return new SampleComparison(requests, samples.getFirst(), threshold)
                .compareSample()
                .handle((result, failure) -> {
                    if (failure != null) {
                        return CheckRequests.isInputRefusal(failure)
                                        && !(remainingSamples.isEmpty() && differences.isEmpty())
                                ? collectDifferences(remainingSamples, threshold, differences)
                                : CompletableFuture.<List<SampleComparison.Result>>failedFuture(failure);
                    }
                    return result.similarity() >= threshold
                            ? CompletableFuture.<List<SampleComparison.Result>>completedFuture(List.of())
                            : collectDifferences(
                                    remainingSamples,
                                    threshold,
                                    Stream.concat(differences.stream(), Stream.of(result))
                                            .toList());
                })
                .thenCompose(Function.identity());
    }

    private static boolean isConclusive(SampleComparison.Result result) {
        return result.similarity() < MAX_UNRELATED_SIMILARITY
                || TokenEstimator.estimateTokenCount(result.sample().text()) <= MAX_UNTRUNCATED_TOKEN_COUNT;
    }

    /** Logs the start and the end of a mismatch, once each. */
    synchronized void logTransition() {
        String cause = findMismatch();
        if (cause != null && !mismatchLogged) {
            LOGGER.error("no {} are embedded until this is corrected: {}", pool, cause);
        } else if (cause == null && mismatchLogged) {
            LOGGER.info("the embedder of {} has the model of the stored vectors again", pool);
        }
        mismatchLogged = cause != null;
    }

    static double readMinSimilarity(Settings settings, String embedder) {
        int percent =
                settings.get(EmbedderSettings.selectSetting(embedder, EmbedderSettings.MIN_MODEL_SIMILARITY_PERCENT));
        return percent == 0 ? Double.NEGATIVE_INFINITY : percent / 100.0;
    }

    static double computeSimilarity(ModelRecord record, float[] referenceVector) {
        double similarity = 0;
        for (int index = 0; index < referenceVector.length; index++) {
            similarity += (double) referenceVector[index] * record.getReferenceVector(index);
        }
        return similarity;
    }

    static double computeThreshold(double minSimilarity, ModelRecord record, String servedModel) {
        return isRenamed(record, servedModel) ? 1 - (1 - minSimilarity) * RENAMED_TOLERANCE_SHARE : minSimilarity;
    }

    private static boolean isRenamed(ModelRecord record, String servedModel) {
        return !servedModel.isEmpty()
                && !record.getServedModel().isEmpty()
                && !servedModel.equals(record.getServedModel());
    }

    private <T> @Nullable String compareSetting(Setting<T> setting, T configured, T recorded) {
        return configured.equals(recorded)
                ? null
                : "model mismatch: " + selectSetting(setting).key() + " is \"" + configured
                        + "\", but the cluster's vectors were stored with \"" + recorded + "\"";
    }

    private <T> Setting<T> selectSetting(Setting<T> setting) {
        return EmbedderSettings.selectSetting(registry.getEmbedder(), setting);
    }

    private String describeMismatch(String servedModel) {
        ModelRecord record = registry.findRecord();
        return "model mismatch: the embedder of " + pool
                + " does not run the model of the stored vectors: servedModel=\"" + servedModel + "\""
                + (record == null ? "" : " recordedModel=\"" + record.getServedModel() + "\"");
    }

    private static String describeSimilarity(String input, double similarity, double threshold) {
        return String.format(
                Locale.ROOT,
                "; the vector of %s has similarity=%.3f to the stored one, below %.3f",
                input,
                similarity,
                threshold);
    }
}
