package com.worthwise.node;

import com.worthwise.embedder.DataSkippingEmbedder;
import com.worthwise.embedder.Embedder;
import com.worthwise.embedder.check.ModelCheckingEmbedder;
import com.worthwise.embedder.check.ModelRegistry;
import com.worthwise.embedder.check.TruncationCheckingEmbedder;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.NodeContext;
import com.worthwise.vector.VectorStoreFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Wires the checked embedder clients of a node to its roles, and reports a model mismatch to the controller. */
final class NodeEmbedders implements ControllerLink.Participant {
    private static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(1);

    private final NodeContext context;
    private final ModelRegistry registry;
    private final List<ModelCheckingEmbedder> embedders = new ArrayList<>();

    NodeEmbedders(NodeContext context) {
        this.context = context;
        registry = new ModelRegistry(
                context.environment(),
                model -> context.controllerLink()
                        .getController()
                        .callLeader(ControlMethods.RESOLVE_MODEL, model, CONTROLLER_TIMEOUT, CONTROLLER_TIMEOUT));
    }

    VectorStoreFactory createVectorStore() {
        ModelCheckingEmbedder embedder = ModelCheckingEmbedder.forDocuments(context.environment(), registry);
        embedders.add(embedder);
        VectorStoreFactory store =
                new VectorStoreFactory(context, new DataSkippingEmbedder(new TruncationCheckingEmbedder(embedder)));
        store.refuseTextQueriesWhile(embedder::findStoredMismatch);
        embedder.setSampleSource(store.getSampleSource());
        return store;
    }

    Embedder createQueryEmbedder() {
        ModelCheckingEmbedder embedder = ModelCheckingEmbedder.forQueries(context.environment(), registry);
        embedders.add(embedder);
        return new DataSkippingEmbedder(embedder);
    }

    /** Call it before the roles start, so that their first calls are checked. */
    void loadModelRecord() {
        registry.start();
    }

    /** Call it after the roles have started. */
    void startChecks() {
        embedders.forEach(ModelCheckingEmbedder::start);
        context.controllerLink().addParticipant(this);
    }

    @Override
    public void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
        for (ModelCheckingEmbedder embedder : embedders) {
            String cause = embedder.findMismatch();
            if (cause != null) {
                heartbeat.getTrafficBuilder().setModelMismatch(cause);
                return;
            }
        }
    }
}
