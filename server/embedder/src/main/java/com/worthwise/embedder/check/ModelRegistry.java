package com.worthwise.embedder.check;

import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.protocol.message.ModelRecord;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.DiskException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the controller's {@link ModelRecord} of one embedder. The copy is on the node's disk, so checks need no controller,
 * and it restores the controller's record after a forced recovery has lost that. Thread-safe.
 */
public final class ModelRegistry {
    private static final Logger LOGGER = LoggerFactory.getLogger(ModelRegistry.class);
    private static final String DEFAULT_PATH = "embedding-model";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration REFRESH_INTERVAL = Duration.ofMinutes(1);

    private final NodeEnvironment environment;
    private final Function<ModelRecord, CompletableFuture<ModelRecord>> controller;
    private final ModelRecord configuredModel;
    private final String path;
    private volatile @Nullable ModelRecord record;

    /** {@code controller} calls {@code ControlMethods.RESOLVE_MODEL}, with a short timeout. */
    public ModelRegistry(
            NodeEnvironment environment,
            String embedder,
            Function<ModelRecord, CompletableFuture<ModelRecord>> controller) {
        this.environment = environment;
        this.controller = controller;
        configuredModel = EmbedderSettings.describeModel(environment.getSettings(), embedder);
        path = embedder.isEmpty() ? DEFAULT_PATH : DEFAULT_PATH + "-" + embedder;
    }

    /** Reads the copy, which blocks on the disk, and starts to follow the controller. */
    public void start() {
        try {
            ModelRecord saved =
                    ModelRecord.parseFrom(environment.getDisk().readRecord(path).orElse(new byte[0]));
            // A name is bound to its first record. The embedder default can get another model while it has no vectors.
            if (!saved.getEmbedder().isEmpty()
                    || (saved.getModel().equals(configuredModel.getModel())
                            && saved.getDimensions() == configuredModel.getDimensions())) {
                record = saved;
            }
        } catch (DiskException | InvalidProtocolBufferException e) {
            LOGGER.warn("asking the controller, because the saved embedder record is unreadable: {}", e.getMessage());
        }
        refreshPeriodically();
    }

    /** Returns null until the cluster has embedded its first chunk, or has checked the vectors of an earlier release. */
    @Nullable
    ModelRecord findRecord() {
        return record;
    }

    String getEmbedder() {
        return configuredModel.getEmbedder();
    }

    ModelRecord getConfiguredModel() {
        return configuredModel;
    }

    /** Adopts the controller's record if it has one and answers. Never fails. */
    CompletableFuture<?> refreshRecord() {
        return resolveRecord(getRecordOrElse(configuredModel));
    }

    /** Offers a record to the controller. Afterwards the node has that one or an earlier one. Never fails. */
    CompletableFuture<?> proposeRecord(String servedModel, float[] referenceVector) {
        ModelRecord.Builder proposal = configuredModel.toBuilder().setServedModel(servedModel);
        for (float value : referenceVector) {
            proposal.addReferenceVector(value);
        }
        return resolveRecord(proposal.build());
    }

    private ModelRecord getRecordOrElse(ModelRecord fallback) {
        ModelRecord current = record;
        return current == null ? fallback : current;
    }

    private void refreshPeriodically() {
        refreshRecord()
                .thenRun(() -> environment
                        .getTimer()
                        .schedule(record == null ? POLL_INTERVAL : REFRESH_INTERVAL, this::refreshPeriodically));
    }

    private CompletableFuture<?> resolveRecord(ModelRecord request) {
        return controller
                .apply(request)
                .exceptionally(_ -> getRecordOrElse(request))
                .thenAccept(resolved -> {
                    if (resolved.getReferenceVectorCount() > 0 && !Objects.equals(resolved, record)) {
                        record = resolved;
                        environment.getBackgroundExecutor().execute(this::saveRecord);
                    }
                });
    }

    private synchronized void saveRecord() {
        try {
            environment
                    .getDisk()
                    .writeRecord(path, Objects.requireNonNull(record).toByteArray());
        } catch (DiskException e) {
            LOGGER.warn("cannot save the embedder record: {}", e.getMessage());
        }
    }
}
