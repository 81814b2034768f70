package com.worthwise.backup.objects;

import com.worthwise.runtime.objects.ObjectStore;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.simulator.Simulation;
import java.util.concurrent.CompletableFuture;

class SimulatedObjectStoreTest extends ObjectStoreContract {
    private final Simulation simulation = new Simulation(1);
    private final ObjectStore store =
            new SimulatedObjectStore().createClient(simulation.startNode("node:1", Settings.DEFAULTS));

    @Override
    ObjectStore getStore() {
        return store;
    }

    @Override
    <T> T waitForResult(CompletableFuture<T> future) {
        return simulation.waitForResult(future);
    }
}
