package com.worthwise.backup.operation;

import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.RestorePoints;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.TenantMethods;
import com.worthwise.protocol.message.ApiKey;
import com.worthwise.protocol.message.ApiKeyList;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.WorkspaceLimits;
import com.worthwise.protocol.message.WorkspaceLimitsList;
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

    /** With {@code hasPointLists}, it leaves the limits that are equal in both points, which this cluster can have changed. */
    CompletableFuture<Boolean> restoreLists(boolean hasPointLists) {
        return restoreApiKeys().thenCompose(_ -> restoreLimits(hasPointLists));
    }

    /** The newest manifest is read again, because the former cluster can have revoked a key during the load. */
    private CompletableFuture<Boolean> restoreApiKeys() {
        Map<String, ApiKey> keysById = new TreeMap<>();
        return bucket.readObject(source.getApiKeys(), ApiKeyList.parser())
                .thenAccept(keys -> keys.getApiKeysList().forEach(key -> keysById.put(key.getKeyId(), key)))
                .thenCompose(_ -> RestorePoints.requireNewest(bucket))
                .thenCompose(manifest -> bucket.readObject(manifest.getApiKeys(), ApiKeyList.parser()))
                .thenAccept(keys -> keys.getApiKeysList().stream()
                        .filter(ApiKey::getRevoked)
                        .forEach(key -> keysById.put(key.getKeyId(), key)))
                .thenCompose(_ -> cluster.tasks()
                        .runForEach(
                                keysById.values(),
                                CONCURRENCY,
                                key -> cluster.callController(ControlMethods.PUT_API_KEY, key)));
    }

    private CompletableFuture<Boolean> restoreLimits(boolean hasPointLists) {
        return readLimits(point)
                .thenCompose(earlier -> readLimits(source).thenCompose(later -> {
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

    private CompletableFuture<List<WorkspaceLimits>> readLimits(BackupManifest manifest) {
        return manifest.hasWorkspaceLimits()
                ? bucket.readObject(manifest.getWorkspaceLimits(), WorkspaceLimitsList.parser())
                        .thenApply(WorkspaceLimitsList::getLimitsList)
                : CompletableFuture.completedFuture(List.of());
    }
}
