package com.worthwise.backup.operation;

import com.google.protobuf.Empty;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.RestorePoints;
import com.worthwise.backup.job.ReadJobs;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.TenantMethods;
import com.worthwise.protocol.message.ApiKey;
import com.worthwise.protocol.message.ApiKeyList;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.WorkspaceLimits;
import com.worthwise.protocol.message.WorkspaceLimitsList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Gives the controller the API keys and the workspace limits of a backup. It can be repeated, and never undoes a revocation.
 *
 * @param point the restore point of the partitions
 * @param source the restore point of the lists. A take-over after a drill has a later one than {@code point}
 */
record ControllerListRestore(RestoreCluster cluster, Bucket bucket, BackupManifest point, BackupManifest source) {
    private static final int CONCURRENCY = 16;

    /**
     * Returns a sentence for the result of the restore, or an empty string.
     *
     * @param hasPointLists true to leave the limits that are equal in both points, which this cluster can have changed
     */
    CompletableFuture<String> restoreLists(boolean hasPointLists) {
        List<String> problems = new ArrayList<>();
        return restoreLimits(hasPointLists, problems)
                .thenCompose(_ -> restoreApiKeys(hasPointLists))
                .thenApply(keyWarning -> problems.isEmpty()
                        ? keyWarning
                        : keyWarning + ". NO WORKSPACE LIMIT WAS RESTORED: " + problems.getFirst()
                                + ". Set them again");
    }

    /** Changes nothing. Returns a sentence if an earlier attempt can have omitted a list, or an empty string. */
    CompletableFuture<String> describeDamagedLists() {
        List<String> problems = new ArrayList<>();
        return readLimits(source, problems)
                .thenCompose(_ -> ReadJobs.recordRejection(
                        bucket.readObject(source.getApiKeys(), ApiKeyList.parser()), problems::add))
                .thenApply(_ -> problems.isEmpty()
                        ? ""
                        : ". NO API KEY OR NO WORKSPACE LIMIT may have been restored: " + String.join("; ", problems));
    }

    /**
     * The newest manifest is read again, because the former cluster can have revoked a key during the load. If its list is
     * damaged, any key can be revoked. The documents are then restored without keys, unless the cluster has those already. So they are if
     * the list of {@code source} is damaged, which all restore points can share.
     */
    private CompletableFuture<String> restoreApiKeys(boolean hasPointLists) {
        Map<String, ApiKey> keysById = new TreeMap<>();
        List<String> problems = new ArrayList<>();
        return ReadJobs.recordRejection(
                        bucket.readObject(source.getApiKeys(), ApiKeyList.parser())
                                .thenAccept(keys ->
                                        keys.getApiKeysList().forEach(key -> keysById.put(key.getKeyId(), key))),
                        problems::add)
                .thenCompose(_ -> RestorePoints.requireNewest(bucket))
                .thenCompose(manifest -> ReadJobs.recordRejection(
                        bucket.readObject(manifest.getApiKeys(), ApiKeyList.parser())
                                .thenAccept(keys -> keys.getApiKeysList().stream()
                                        .filter(ApiKey::getRevoked)
                                        .forEach(key -> keysById.put(key.getKeyId(), key))),
                        problems::add))
                .thenCompose(_ -> cluster.callController(ControlMethods.LIST_API_KEYS, Empty.getDefaultInstance()))
                .thenCompose(present -> {
                    if (hasPointLists
                            && !problems.isEmpty()
                            && present.getApiKeysList().stream().anyMatch(key -> !key.getRevoked())) {
                        throw Tasks.createRejection(
                                "later revocations of API keys are unknown: " + problems.getFirst());
                    }
                    return cluster.tasks()
                            .runForEach(
                                    keysById.values().stream()
                                            .filter(key -> problems.isEmpty() || key.getRevoked())
                                            .toList(),
                                    CONCURRENCY,
                                    key -> cluster.callController(ControlMethods.PUT_API_KEY, key));
                })
                .thenApply(_ -> problems.isEmpty()
                        ? ""
                        : ". NO API KEY WAS RESTORED, because the keys or their later revocations are unknown: "
                                + problems.getFirst() + ". Create new keys");
    }

    private CompletableFuture<Boolean> restoreLimits(boolean hasPointLists, List<String> problems) {
        return readLimits(point, problems)
                .thenCompose(earlier -> readLimits(source, problems).thenCompose(later -> {
                    if (!problems.isEmpty()) {
                        return CompletableFuture.completedFuture(true);
                    }
                    Map<String, WorkspaceLimits> changes = new TreeMap<>();
                    earlier.forEach(limits -> changes.put(
                            limits.getWorkspaceId(),
                            WorkspaceLimits.newBuilder()
                                    .setWorkspaceId(limits.getWorkspaceId())
                                    .build()));
                    later.forEach(limits -> changes.put(limits.getWorkspaceId(), limits));
                    if (hasPointLists) {
                        earlier.forEach(limits -> changes.remove(limits.getWorkspaceId(), limits));
                    }
                    return cluster.tasks()
                            .runForEach(
                                    changes.values(),
                                    CONCURRENCY,
                                    limits -> cluster.callController(TenantMethods.PUT_LIMITS, limits));
                }));
    }

    private CompletableFuture<List<WorkspaceLimits>> readLimits(BackupManifest manifest, List<String> problems) {
        List<WorkspaceLimits> limits = new ArrayList<>();
        return manifest.hasWorkspaceLimits()
                ? ReadJobs.recordRejection(
                                bucket.readObject(manifest.getWorkspaceLimits(), WorkspaceLimitsList.parser())
                                        .thenAccept(list -> limits.addAll(list.getLimitsList())),
                                problems::add)
                        .thenApply(_ -> limits)
                : CompletableFuture.completedFuture(limits);
    }
}
