package com.worthwise.backup.job;

import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.ModelRecord;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.routing.node.NodeContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/** Compares the models of a restore point with the cluster's. Confined to the backup's loop. */
public final class BackupModels {
    private static final int MAX_ATTEMPT_COUNT = 40;

    private final NodeContext node;
    private final List<ModelRecord> configuredModels;
    private final BiPredicate<ModelRecord, ModelRecord> isSameModel;

    /**
     * @param configuredModels describes the node's embedder settings
     * @param isSameModel compares the reference vectors of two records of one embedder
     */
    public BackupModels(
            NodeContext node, List<ModelRecord> configuredModels, BiPredicate<ModelRecord, ModelRecord> isSameModel) {
        this.node = node;
        this.configuredModels = configuredModels;
        this.isSameModel = isSameModel;
    }

    /** Returns the record of {@code embedder} in {@code manifest}. */
    public static ModelRecord getSavedModel(BackupManifest manifest, String embedder) {
        return embedder.isEmpty() ? manifest.getModel() : findModel(manifest.getNamedModelsList(), embedder);
    }

    /** Returns the controller's record of {@code embedder}. It has no reference vector before the first embedding. */
    public CompletableFuture<ModelRecord> resolveModel(Tasks tasks, String embedder) {
        return BackupContext.callLeader(
                tasks,
                node.controllerLink().getController(),
                ControlMethods.RESOLVE_MODEL,
                findModel(configuredModels, embedder));
    }

    /**
     * Fails as REJECTED if {@code embedder} is another model in {@code point} than in this cluster. The result is false if that
     * is unknown, because only one of them has a reference vector.
     */
    public CompletableFuture<Boolean> compareModels(Tasks tasks, BackupManifest point, String embedder) {
        ModelRecord saved = getSavedModel(point, embedder);
        ModelRecord configured = findModel(configuredModels, embedder);
        String savedIdentity = EmbedderNames.describeIdentity(saved);
        String identity =
                configured.getDimensions() == 0 ? "no such embedder" : EmbedderNames.describeIdentity(configured);
        if (!savedIdentity.equals(identity)) {
            return CompletableFuture.failedFuture(
                    Tasks.createRejection("the backup has vectors of " + savedIdentity + ", but this cluster has "
                            + identity + ". Change those settings, or embed every chunk again with --skip-vectors"));
        }
        return tasks.<ModelRecord>retryStep(MAX_ATTEMPT_COUNT, () -> resolveModel(tasks, embedder))
                .thenApply(own -> {
                    if (own.getReferenceVectorCount() == 0 || saved.getReferenceVectorCount() == 0) {
                        return own.getReferenceVectorCount() == saved.getReferenceVectorCount();
                    }
                    if (!isSameModel.test(own, saved)) {
                        throw Tasks.createRejection(
                                "the backup has vectors of another model than this cluster, although both have "
                                        + identity
                                        + ": their vectors of the reference text differ. Embed every chunk again with --skip-vectors");
                    }
                    return true;
                });
    }

    /** Returns those {@code chains} of {@code point} that are known to have the model of {@code embedder}, or fails as {@link #compareModels} does. */
    public CompletableFuture<List<ObjectChain>> selectUsableChains(
            Tasks tasks, BackupManifest point, List<ObjectChain> chains, String embedder) {
        List<ObjectChain> selected = Chains.selectEmbedder(chains, embedder);
        return selected.isEmpty()
                ? CompletableFuture.completedFuture(selected)
                : compareModels(tasks, point, embedder).thenApply(isSame -> isSame ? selected : List.of());
    }

    private static ModelRecord findModel(List<ModelRecord> models, String embedder) {
        return models.stream()
                .filter(model -> model.getEmbedder().equals(embedder))
                .findFirst()
                .orElseGet(() -> ModelRecord.newBuilder().setEmbedder(embedder).build());
    }
}
