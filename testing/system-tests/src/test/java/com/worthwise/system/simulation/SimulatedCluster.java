package com.worthwise.system.simulation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.MessageLite;
import com.worthwise.client.Json;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.consensus.message.QuarantineRequest;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.control.recovery.SeedHistory;
import com.worthwise.embedder.fake.FakeEmbedderHandler;
import com.worthwise.node.Node;
import com.worthwise.node.NodeSettings;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.GroupMembership;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.RecoverLostNodeRequest;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.format.ClusterVersion;
import com.worthwise.runtime.http.HttpClient;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.settings.Setting;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.NodeStoppedError;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedNetwork;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.simulator.Simulation;
import com.worthwise.testkit.check.FakeModels;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.fault.FaultKind;
import com.worthwise.testkit.fault.RandomFaults;
import com.worthwise.testkit.fault.TestCluster;
import com.worthwise.testkit.history.ApiConnection;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Production nodes, the fake embedder and clients in one simulation. Node {@code log-1} is at {@code log-1:1}. */
public final class SimulatedCluster implements TestCluster {
    public static final String SEPARATE_ROLES = "log=3,text=2,metadata=2,vector=2,gateway=2";

    public static final String API_KEY = "simulated-administrator-key";
    private static final int DIMENSIONS = 64;
    private static final List<Role> ALL_ROLES = List.of(Role.LOG, Role.TEXT, Role.METADATA, Role.VECTOR, Role.GATEWAY);
    private static final SimulatedNetwork.Faults MESSAGE_FAULTS =
            new SimulatedNetwork.Faults(0.01, 0.05, 0.05, Duration.ofSeconds(2));

    private final Simulation simulation;
    private final SimulatedObjectStore objectStore;
    private final Map<String, SimulatedObjectStore> objectStoresByName = new HashMap<>();
    private final SimulatedNode embedder;
    private final Map<String, List<Role>> rolesByName = new LinkedHashMap<>();
    /** What each node keeps in its history directory, which a replaced disk does not affect. */
    private final Map<String, GroupMembership> controllerMembershipsByName = new HashMap<>();

    private final Map<String, Node> nodesByName = new HashMap<>();
    private final Map<String, SimulatedDisk> savedDisks = new HashMap<>();
    private final Map<String, Duration> clockOffsets = new HashMap<>();
    private final Set<String> destroyedNames = new HashSet<>();
    private final List<Counter> counters = new ArrayList<>();
    private List<String> seedAddresses;
    private Duration commonClockOffset = Duration.ZERO;
    private Settings settings;
    private final SimulatedNode clientNode;
    private final ClusterOperator operator;
    private final int zoneCount;
    private boolean historiesKept;

    /** Starts the nodes of {@code topology}, such as {@code all=3}, and runs until the cluster is healthy. */
    public SimulatedCluster(long seed, String topology, Map<String, String> overrides) {
        this(seed, topology, overrides, 0);
    }

    /** The same with the nodes in {@code zoneCount} failure domains in turn. With 0, each node is its own domain. */
    public SimulatedCluster(long seed, String topology, Map<String, String> overrides, int zoneCount) {
        this(seed, topology, overrides, zoneCount, new SimulatedObjectStore());
    }

    /** Every URL of a backup names {@code objectStore}. */
    public SimulatedCluster(
            long seed,
            String topology,
            Map<String, String> overrides,
            int zoneCount,
            SimulatedObjectStore objectStore) {
        this(new Simulation(seed), topology, overrides, zoneCount, objectStore);
    }

    /** The network of {@code simulation} can already have an interceptor. */
    public SimulatedCluster(
            Simulation simulation,
            String topology,
            Map<String, String> overrides,
            int zoneCount,
            SimulatedObjectStore objectStore) {
        this.objectStore = objectStore;
        this.zoneCount = zoneCount;
        this.simulation = simulation;
        for (String part : topology.split(",", -1)) {
            String[] roleAndCount = part.split("=", -1);
            for (int count = Integer.parseInt(roleAndCount[1]); count > 0; count--) {
                defineNode(roleAndCount[0]);
            }
        }
        updateSeeds();
        Map<String, String> values = new TreeMap<>(Map.of(
                "embedder.document_url",
                "http://embedder:1" + FakeEmbedderHandler.DOCUMENT_PATH,
                "embedder.query_url",
                "http://embedder:1" + FakeEmbedderHandler.QUERY_PATH,
                "embedder.dimensions",
                String.valueOf(DIMENSIONS),
                "vector.write_buffer_size",
                "32KiB",
                "log.initial_partition_count",
                "2",
                "cluster.expected_node_count",
                String.valueOf(rolesByName.size())));
        values.put("keyword.write_buffer_size", "32KiB");
        values.putAll(overrides);
        settings = new Settings(values);
        settings.validateAgainst(NodeSettings.listDeclarations(settings));

        embedder = simulation.startNode("embedder:1", Settings.DEFAULTS);
        embedder.setHttpHandler(
                new FakeEmbedderHandler(embedder.getTimer(), embedder, embedder.createRandom(), getDimensions()));
        clientNode = simulation.startNode("client:1", Settings.DEFAULTS);
        rolesByName.keySet().forEach(this::startNode);
        operator = new ClusterOperator(this);
        operator.waitUntilHealthy();
    }

    /** Makes the sender of a heartbeat appear to run the earlier release, so that a new cluster does not raise its version. */
    public static MessageLite reportOldestVersion(MessageLite payload) {
        return payload instanceof HeartbeatRequest heartbeat
                ? heartbeat.toBuilder()
                        .setVersions(
                                heartbeat.getVersions().toBuilder().setNewestVersion(ClusterVersion.SUPPORTED.oldest()))
                        .build()
                : payload;
    }

    public static String getAddress(String name) {
        return name + ":1";
    }

    /** Returns the settings of the embedder {@link FakeModels#formatName}, which the cluster's fake embedder serves. */
    public static Map<String, String> createModelSettings(int dimensions) {
        String prefix = "embedders." + FakeModels.formatName(dimensions) + ".";
        return new TreeMap<>(Map.of(
                prefix + "document_url",
                "http://embedder:1" + FakeEmbedderHandler.DOCUMENT_PATH,
                prefix + "query_url",
                "http://embedder:1" + FakeEmbedderHandler.QUERY_PATH,
                prefix + "dimensions",
                String.valueOf(dimensions),
                prefix + "send_dimensions",
                "true"));
    }

    /** Deletes the quarantined replicas of the running log node {@code name}, as an operator does. */
    public void deleteQuarantinedReplicas(String name) {
        callNode(name, ConsensusMethods.MANAGE_QUARANTINE, QuarantineRequest.getDefaultInstance())
                .getReplicasList()
                .forEach(replica -> callNode(
                        name,
                        ConsensusMethods.MANAGE_QUARANTINE,
                        QuarantineRequest.newBuilder()
                                .setDeletedName(replica.getName())
                                .build()));
    }

    public String getFailureDomain(String name) {
        return zoneCount == 0
                ? name
                : "zone-" + Integer.parseInt(name.substring(name.lastIndexOf('-') + 1)) % zoneCount;
    }

    public Simulation getSimulation() {
        return simulation;
    }

    /** Makes the first three log nodes that are not destroyed the seeds of the nodes that start from now on. */
    public void updateSeeds() {
        seedAddresses = listNodes("log").stream()
                .limit(3)
                .map(SimulatedCluster::getAddress)
                .toList();
    }

    /** Sets the wall clocks of the clients and of all present and later nodes to that of the clients of {@code other}. */
    public void adoptWallClock(SimulatedCluster other) {
        Duration offset = Duration.ofMillis(other.clientNode.getWallClockMillis() - clientNode.getWallClockMillis());
        commonClockOffset = commonClockOffset.plus(offset);
        clientNode.jumpWallClock(offset);
        rolesByName.keySet().stream()
                .map(this::findProcess)
                .filter(Objects::nonNull)
                .forEach(process -> process.jumpWallClock(offset));
    }

    /** Lets nodes read their history directories from now on. By default each start has lost it, which is the worst case. */
    public void keepHistories() {
        historiesKept = true;
    }

    /** Changes a setting for the nodes that start from now on. */
    public void changeSetting(Setting<?> setting, String value) {
        settings = settings.with(setting, value);
    }

    /** From its next start on, the node finds {@code store} under every URL of a backup. */
    public void changeObjectStore(String name, SimulatedObjectStore store) {
        objectStoresByName.put(name, store);
    }

    public ClusterOperator getOperator() {
        return operator;
    }

    /** Returns the running process of a node, or null. */
    public SimulatedNode findProcess(String name) {
        return simulation.findRunningNode(getAddress(name));
    }

    public Node getNode(String name) {
        return nodesByName.get(name);
    }

    /** Returns the total of counter {@code name} over all processes, also the stopped ones. Throws if none has it. */
    public long sumCounter(String name) {
        return counters.stream()
                .filter(counter -> counter.getId().getName().equals(name))
                .mapToLong(counter -> (long) counter.count())
                .reduce(Long::sum)
                .orElseThrow();
    }

    /** Calls a node as the command line does, and runs until it has answered. */
    public <Q extends MessageLite, R extends MessageLite> R callNode(String name, RpcMethod<Q, R> method, Q request) {
        return simulation.waitForResult(
                clientNode.getTransport().call(getAddress(name), method, request, Duration.ofMinutes(3)));
    }

    /** Starts a new node with {@code role}, which may be {@code all}, and returns its name. */
    public String addNode(String role) {
        String name = defineNode(role);
        startNode(name);
        return name;
    }

    @Override
    public Clock getClock() {
        return clientNode;
    }

    @Override
    public int getDimensions() {
        return Integer.parseInt(settings.values().get("embedder.dimensions"));
    }

    @Override
    public ApiConnection createConnection() {
        return connectTo(listNodes("gateway"));
    }

    public SimulatedNode getEmbedderNode() {
        return embedder;
    }

    @Override
    public List<ApiConnection> createEmbedderConnections() {
        return List.of(connectTo(List.of("embedder")));
    }

    public ApiConnection connectTo(List<String> names) {
        List<HttpClient> clients = names.stream().map(this::createHttpClient).toList();
        return new ApiConnection(clientNode.createEventLoop("client"), clients, API_KEY);
    }

    @Override
    public <T> T runOnLoop(EventLoop loop, Supplier<CompletableFuture<T>> action) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> Futures.forwardOutcome(action.get(), result));
        return simulation.waitForResult(result);
    }

    @Override
    public void waitFor(Duration duration) {
        simulation.runFor(duration);
    }

    @Override
    public List<String> listNodes(String role) {
        return rolesByName.keySet().stream()
                .filter(name -> !destroyedNames.contains(name))
                .filter(name -> rolesByName.get(name).stream()
                        .map(ShardTables::formatRole)
                        .anyMatch(role::equals))
                .toList();
    }

    @Override
    public void startNode(String name) {
        if (findProcess(name) != null) {
            return;
        }
        SimulatedNode process = simulation.startNode(getAddress(name), settings);
        process.getMeterRegistry().config().onMeterAdded(meter -> {
            if (meter instanceof Counter counter) {
                counters.add(counter);
            }
        });
        process.jumpWallClock(commonClockOffset.plus(clockOffsets.getOrDefault(name, Duration.ZERO)));
        NodeDescriptor descriptor = NodeDescriptor.newBuilder()
                .setName(name)
                .addAllRoles(rolesByName.get(name))
                .setFailureDomain(getFailureDomain(name))
                .setCoreCount(8)
                .build();
        Node node = new Node(
                process,
                descriptor,
                seedAddresses,
                new SeedHistory() {
                    @Override
                    public boolean isClusterNew() {
                        return !controllerMembershipsByName.containsKey(name);
                    }

                    @Override
                    public GroupMembership readMembership() {
                        GroupMembership membership = controllerMembershipsByName.get(name);
                        return historiesKept && membership != null ? membership : GroupMembership.getDefaultInstance();
                    }

                    @Override
                    public void recordMembership(GroupMembership membership) {
                        controllerMembershipsByName.put(name, membership);
                    }
                },
                API_KEY,
                _ -> objectStoresByName.getOrDefault(name, objectStore).createClient(process));
        nodesByName.put(name, node);
        CompletableFuture<?> prepared = node.prepareStart();
        if (prepared.isDone()) {
            startServices(process, node);
        } else {
            process.setHttpHandler(_ -> CompletableFuture.completedFuture(
                    HttpResponse.ofProblem(503, "unavailable", "this node is starting", true)));
            prepared.thenRun(() -> process.getTimer().execute(() -> startServices(process, node)));
        }
    }

    private static void startServices(SimulatedNode process, Node node) {
        try {
            node.start();
        } catch (NodeStoppedError _) {
            // The simulation has recorded the halt, and fails the run unless the test allows it.
            return;
        }
        if (node.getGateway() != null) {
            process.setHttpHandler(node.getGateway());
        }
    }

    @Override
    public void killNode(String name) {
        if (findProcess(name) != null) {
            findProcess(name).crash();
        }
    }

    /** Stops the nodes at the same time, as SIGTERM does. Each process ends when its own stop has finished. */
    public void stopNodes(List<String> names) {
        for (String name : names) {
            SimulatedNode process = findProcess(name);
            getNode(name).stopGracefully().thenRun(() -> simulation.schedule(Duration.ZERO, process::kill));
        }
        simulation.runUntil(
                "the nodes have stopped",
                Duration.ofSeconds(20),
                () -> names.stream().allMatch(name -> findProcess(name) == null));
    }

    /** Kills a node, and leaves it out of {@link #listNodes} and of the clients' gateways. */
    public void destroyNode(String name) {
        killNode(name);
        destroyedNames.add(name);
    }

    @Override
    public void pauseNode(String name) {
        findProcess(name).pause();
    }

    @Override
    public void resumeNode(String name) {
        findProcess(name).resume();
    }

    @Override
    public void emptyDisk(String name) {
        simulation.replaceDisk(getAddress(name), new SimulatedDisk());
    }

    @Override
    public void saveDisk(String name) {
        savedDisks.put(name, simulation.getDisk(getAddress(name)).createCopy());
    }

    @Override
    public void restoreDisk(String name) {
        simulation.replaceDisk(getAddress(name), savedDisks.get(name).createCopy());
    }

    @Override
    public void jumpClock(String name, Duration offset) {
        clockOffsets.merge(name, offset, Duration::plus);
        if (findProcess(name) != null) {
            findProcess(name).jumpWallClock(offset);
        }
    }

    @Override
    public void blockLink(String senderName, String receiverName) {
        simulation.getNetwork().blockLink(getAddress(senderName), getAddress(receiverName));
    }

    /** Runs {@link RandomFaults} of every kind for {@code duration}. {@code maxFaultDuration} bounds each of them. */
    public void injectEveryFault(
            RandomGenerator random, List<String> workspaceIds, Duration maxFaultDuration, Duration duration) {
        new RandomFaults(this, random, List.of(FaultKind.values()), workspaceIds, maxFaultDuration, System.out::println)
                .injectFaults(duration);
    }

    /** Zeroes the first byte of {@code marker} in each WAL file of the stopped node {@code name}. */
    public static void damageWalEntry(Simulation simulation, String name, String marker) {
        SimulatedNode process = simulation.startNode(getAddress(name), Settings.DEFAULTS);
        for (String fileName : process.getDisk().listDirectory("raft/wal")) {
            String path = "raft/wal/" + fileName;
            int offset = new String(simulation.getDisk(getAddress(name)).readPath(path), StandardCharsets.ISO_8859_1)
                    .indexOf(marker);
            if (offset >= 0) {
                try (DiskFile file = process.getDisk().openFile(path)) {
                    file.write(offset, ByteBuffer.allocate(1));
                    file.sync();
                }
            }
        }
        process.kill();
    }

    /** Cuts {@code names} off from those of {@code otherNames} that are not among them, in both directions. */
    public void separateNodes(List<String> names, List<String> otherNames) {
        for (String other : otherNames) {
            if (!names.contains(other)) {
                names.forEach(name -> {
                    blockLink(name, other);
                    blockLink(other, name);
                });
            }
        }
    }

    /** Runs {@code recover --lost-node --accept-data-loss} at {@code calledName} for each of {@code lostNames}, and merges the responses. */
    public RecoverLostNodeResponse declareLost(String calledName, List<String> lostNames) {
        RecoverLostNodeResponse.Builder merged = RecoverLostNodeResponse.newBuilder();
        for (String name : lostNames) {
            merged.mergeFrom(callNode(
                    calledName,
                    ControlMethods.RECOVER_LOST_NODE,
                    RecoverLostNodeRequest.newBuilder()
                            .setNode(name)
                            .setAcceptDataLoss(true)
                            .build()));
        }
        return merged.build();
    }

    /** Returns the log row of {@code workspaceId} in the first status in which that meets {@code condition}. */
    public ClusterStatus.Shard waitForPartition(String workspaceId, Predicate<ClusterStatus.Shard> condition) {
        return getOperator()
                .waitForValue(
                        "the partition of " + workspaceId,
                        ClusterOperator.RECOVERY_TIMEOUT,
                        () -> getOperator().findStatus(workspaceId).stream()
                                .flatMap(status -> status.shards().stream())
                                .filter(shard -> shard.store().equals("log") && condition.test(shard))
                                .findFirst());
    }

    @Override
    public void healPartitions() {
        simulation.getNetwork().healPartitions();
    }

    @Override
    public void setMessageFaults(boolean enabled) {
        simulation.getNetwork().setFaults(enabled ? MESSAGE_FAULTS : SimulatedNetwork.Faults.NONE);
    }

    /** Sends the requests for a destroyed node to another gateway, as a load balancer would. */
    private HttpClient createHttpClient(String name) {
        return new HttpClient() {
            @Override
            public CompletableFuture<HttpResponse> sendRequest(HttpRequest request, Duration timeout) {
                String target =
                        destroyedNames.contains(name) ? listNodes("gateway").getFirst() : name;
                return clientNode
                        .createHttpClient(URI.create("http://" + getAddress(target)))
                        .sendRequest(request, timeout);
            }

            @Override
            public void close() {}
        };
    }

    private String defineNode(String role) {
        String prefix = (role.equals("all") ? "node" : role) + "-";
        String name = prefix
                + (1
                        + rolesByName.keySet().stream()
                                .filter(other -> other.startsWith(prefix))
                                .count());
        rolesByName.put(name, role.equals("all") ? ALL_ROLES : List.of(Role.valueOf(role.toUpperCase(Locale.ROOT))));
        return name;
    }

    /** The response's {@code model} stays the same. A request fails with 400 if {@code transformation} returns null for an input. */
    public void transformEmbedderInputs(UnaryOperator<String> transformation) {
        SimulatedNode server = getEmbedderNode();
        HttpHandler fake = new FakeEmbedderHandler(server.getTimer(), server, server.createRandom(), getDimensions());
        server.setHttpHandler(request -> {
            try {
                ObjectNode body = (ObjectNode) Json.MAPPER.readTree(request.body());
                JsonNode inputs = body.get("input");
                List<String> texts = inputs.valueStream()
                        .map(JsonNode::asText)
                        .map(transformation)
                        .toList();
                if (texts.contains(null)) {
                    return CompletableFuture.completedFuture(HttpResponse.ofJson(400, new byte[0]));
                }
                texts.forEach(body.putArray("input")::add);
                return fake.handleRequest(new HttpRequest(
                        request.method(), request.uri(), request.headers(), Json.MAPPER.writeValueAsBytes(body)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
