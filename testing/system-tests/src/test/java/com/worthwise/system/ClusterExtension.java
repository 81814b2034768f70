package com.worthwise.system;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.FakeEmbedderControl;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.TemporaryCluster;
import com.worthwise.runtime.ProcessResources;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Shares one real cluster, of one process for each node, between all test classes of a run, if memory allows. With {@code
 * @ExtendWith(ClusterExtension.class)}, a constructor or method can take a {@link LocalCluster}, a {@link ClusterFile},
 * a {@link WorthwiseClient} or a {@link FakeEmbedderControl}.
 *
 * <p>A test uses its own workspace, closes none of these, and restores what it changes, such as a stalled embedder. A
 * test that kills nodes or needs other settings starts its own {@link TemporaryCluster}.
 */
public final class ClusterExtension implements ParameterResolver {
    private static final long MIN_SHARING_MEMORY_BYTES = 15L << 30;
    private static final Map<Class<?>, Function<SharedCluster, Object>> ACCESSORS = Map.of(
            LocalCluster.class,
            shared -> shared.temporary().getCluster(),
            ClusterFile.class,
            shared -> shared.temporary().getCluster().readClusterFile(),
            WorthwiseClient.class,
            SharedCluster::client,
            FakeEmbedderControl.class,
            SharedCluster::embedder);

    private record SharedCluster(TemporaryCluster temporary, WorthwiseClient client, FakeEmbedderControl embedder)
            implements AutoCloseable {
        static SharedCluster startCluster() {
            TemporaryCluster temporary =
                    TemporaryCluster.startCluster(ClusterSpec.parseNodes(ClusterSpec.DEFAULT_NODES));
            LocalCluster cluster = temporary.getCluster();
            return new SharedCluster(
                    temporary,
                    cluster.createClient(),
                    new FakeEmbedderControl(cluster.readClusterFile().embedder()));
        }

        @Override
        public void close() {
            client.close();
            embedder.close();
            temporary.close();
        }
    }

    /** Returns a workspace ID that no other test uses. */
    public static String createWorkspaceId() {
        return "test-" + UUID.randomUUID();
    }

    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
        return ACCESSORS.containsKey(parameter.getParameter().getType());
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
        SharedCluster shared = selectScope(context)
                .getStore(ExtensionContext.Namespace.GLOBAL)
                .computeIfAbsent(SharedCluster.class, _ -> SharedCluster.startCluster(), SharedCluster.class);
        return ACCESSORS.get(parameter.getParameter().getType()).apply(shared);
    }

    /** A small machine cannot hold this cluster beside that of another test, so there it ends with the test class. */
    private static ExtensionContext selectScope(ExtensionContext context) {
        if (ProcessResources.getMachineMemoryBytes() >= MIN_SHARING_MEMORY_BYTES) {
            return context.getRoot();
        }
        return context.getTestMethod().isPresent()
                ? selectScope(context.getParent().orElseThrow())
                : context;
    }
}
