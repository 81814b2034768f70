package com.worthwise.node;

import com.google.protobuf.Empty;
import com.worthwise.embedder.DataSkippingEmbedder;
import com.worthwise.embedder.Embedder;
import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.embedder.check.ModelCheckingEmbedder;
import com.worthwise.embedder.check.ModelRegistry;
import com.worthwise.embedder.check.TruncationCheckingEmbedder;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.ModelRecord;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.vector.VectorStoreFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Wires the checked embedder clients of a node to its roles, and reports their settings and any model mismatch to the controller. */
final class NodeEmbedders implements ControllerLink.Participant {
    private static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(1);

    private final NodeContext context;
    private final List<ModelRecord> models;
    private final Map<String, ModelRegistry> registriesByEmbedder = new TreeMap<>();
    private final List<ModelCheckingEmbedder> embedders = new ArrayList<>();

    NodeEmbedders(NodeContext context) {
        this.context = context;
        models = EmbedderSettings.describeModels(context.environment().getSettings());
        for (ModelRecord configured : models) {
            registriesByEmbedder.put(
                    configured.getEmbedder(),
                    new ModelRegistry(
                            context.environment(),
                            configured.getEmbedder(),
                            model -> context.controllerLink()
                                    .getController()
                                    .callLeader(
                                            ControlMethods.RESOLVE_MODEL,
                                            model,
                                            CONTROLLER_TIMEOUT,
                                            CONTROLLER_TIMEOUT)));
        }
    }

    /** Returns the settings of each embedder. */
    List<ModelRecord> getModels() {
        return models;
    }

    VectorStoreFactory createVectorStore() {
        Map<String, ModelCheckingEmbedder> checkedEmbedders = new TreeMap<>();
        SortedMap<String, Embedder> storeEmbedders = new TreeMap<>();
        registriesByEmbedder.forEach((name, registry) -> {
            ModelCheckingEmbedder embedder = ModelCheckingEmbedder.forDocuments(context.environment(), registry);
            embedders.add(embedder);
            checkedEmbedders.put(name, embedder);
            storeEmbedders.put(name, new DataSkippingEmbedder(new TruncationCheckingEmbedder(embedder)));
        });
        VectorStoreFactory store = new VectorStoreFactory(context, storeEmbedders);
        checkedEmbedders.forEach((name, embedder) -> {
            store.getModel(name).refuseTextQueriesWhile(embedder::findStoredMismatch);
            embedder.setSampleSource(store.getModel(name).getSampleSource());
        });
        return store;
    }

    Map<String, Embedder> createQueryEmbedders() {
        Map<String, Embedder> queryEmbedders = new TreeMap<>();
        registriesByEmbedder.forEach((name, registry) -> {
            embedders.add(ModelCheckingEmbedder.forQueries(context.environment(), registry));
            queryEmbedders.put(name, new DataSkippingEmbedder(embedders.getLast()));
        });
        return queryEmbedders;
    }

    /** Call it before the roles start, so that their first calls are checked. */
    void loadModelRecords() {
        registriesByEmbedder.values().forEach(ModelRegistry::start);
    }

    /** Call it after the roles have started. */
    void startChecks() {
        embedders.forEach(ModelCheckingEmbedder::start);
        context.environment().getTransport().registerHandler(ControlMethods.CHECK_EMBEDDER, this::checkEmbedder);
        context.controllerLink().addParticipant(this);
    }

    private CompletableFuture<Empty> checkEmbedder(ModelRecord request) {
        return CompletableFuture.allOf(embedders.stream()
                        .filter(embedder -> embedder.getEmbedder().equals(request.getEmbedder()))
                        .map(ModelCheckingEmbedder::checkReadiness)
                        .toArray(CompletableFuture<?>[]::new))
                .handle((_, failure) -> {
                    if (failure != null) {
                        throw new RpcException(
                                RpcStatus.REJECTED,
                                String.valueOf(Futures.unwrapFailure(failure).getMessage()));
                    }
                    return Empty.getDefaultInstance();
                });
    }

    @Override
    public void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
        if (!embedders.isEmpty()) {
            heartbeat.addAllModels(models);
        }
        for (ModelCheckingEmbedder embedder : embedders) {
            String cause = embedder.findMismatch();
            if (cause != null) {
                heartbeat.getTrafficBuilder().setModelMismatch(cause);
                return;
            }
        }
    }
}
