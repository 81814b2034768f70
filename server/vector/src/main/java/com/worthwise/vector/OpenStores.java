package com.worthwise.vector;

import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.vector.backup.VectorBackupContext;
import com.worthwise.vector.rows.ModelIdentity;
import com.worthwise.vector.search.ReplicaIndexes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The open vector replicas of a node, which share its memory for pending chunks equally. Thread-safe. */
final class OpenStores {
    /** Enough for a few full embedder batches, however many replicas the node has. */
    private static final int MIN_RESIDENT_CAPACITY = 1024;

    final VectorBackupContext backupContext = new VectorBackupContext();

    private final int nodeResidentCapacity;
    private final Map<Long, VectorStore> storesByReplicaId = new ConcurrentHashMap<>();

    OpenStores(int nodeResidentCapacity) {
        this.nodeResidentCapacity = nodeResidentCapacity;
    }

    void addStore(long replicaId, VectorStore store) {
        storesByReplicaId.put(replicaId, store);
    }

    void removeStore(long replicaId, VectorStore store) {
        storesByReplicaId.remove(replicaId, store);
    }

    /** Returns the IDs of the replicas of {@code model} in ascending order, in a new list. */
    List<Long> listReplicaIds(ModelIdentity model) {
        Map<Long, VectorStore> stores = new TreeMap<>(storesByReplicaId);
        stores.values().removeIf(store -> !store.getModel().embedding.model().equals(model));
        return new ArrayList<>(stores.keySet());
    }

    /** Returns the store of {@code replicaId}, or throws UNAVAILABLE. */
    VectorStore getStore(long replicaId) {
        VectorStore store = storesByReplicaId.get(replicaId);
        if (store == null) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "no vector replica is open: replicaId=" + replicaId);
        }
        return store;
    }

    @Nullable
    ReplicaIndexes findIndexes(long replicaId) {
        VectorStore store = storesByReplicaId.get(replicaId);
        return store == null ? null : store.getIndexes();
    }

    /** Returns the number of pending chunks that one replica may keep in memory. */
    int getResidentCapacity() {
        int equalShare = nodeResidentCapacity / Math.max(1, storesByReplicaId.size());
        return Math.max(equalShare, Math.min(nodeResidentCapacity, MIN_RESIDENT_CAPACITY));
    }
}
