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
        int percent = settings.get(selectSetting(EmbedderSettings.MIN_MODEL_SIMILARITY_PERCENT));
        minSimilarity = percent == 0 ? Double.NEGATIVE_INFINITY : percent / 100.0;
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
        double similarity = 0;
        for (int index = 0; index < vector.length; index++) {
            similarity += (double) vector[index] * record.getReferenceVector(index);
        }
        double threshold =
                isRenamed(record, response.model()) ? 1 - (1 - minSimilarity) * RENAMED_TOLERANCE_SHARE : minSimilarity;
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

    /** The comparison of last resort, for an endpoint that refuses the reference text on a node without vectors. */
    void compareName(String servedModel) {
        ModelRecord record = registry.findRecord();
        boolean differs =
                record != null && minSimilarity > 0 && isRenamed(record, servedModel) && !isVerifiedName(servedModel);
        referenceMismatch = differs ? describeMismatch(servedModel) : null;
        logTransition();
    }

    /**
     * Embeds {@code samples} until one matches its stored vector. One match suffices, because a chunk that
     * was embedded in parts differs under the right model too.
     */
    CompletableFuture<@Nullable Void> compareSamples(List<StoredSample> samples) {
        if (samples.isEmpty()) {
            storedMismatch = null;
            return CompletableFuture.<@Nullable Void>completedFuture(null);
        }
        StoredSample sample = samples.getFirst();
        return requests.embedInput(requests.client().addPrefix(sample.text())).thenCompose(response -> {
            double similarity = sample.scorer().applyAsDouble(response.vectors().getFirst());
            double threshold = minSimilarity - QUANTIZATION_ERROR;
            if (similarity < threshold && samples.size() > 1) {
                return compareSamples(samples.subList(1, samples.size()));
            }
            storedMismatch = similarity >= threshold
                    ? null
                    : describeMismatch(response.model()) + describeSimilarity("a stored chunk", similarity, threshold)
                            + ". A changed "
                            + selectSetting(EmbedderSettings.DOCUMENT_PREFIX).key() + " has the same effect";
            logTransition();
            return CompletableFuture.<@Nullable Void>completedFuture(null);
        });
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
