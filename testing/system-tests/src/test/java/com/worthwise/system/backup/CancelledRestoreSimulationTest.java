package com.worthwise.system.backup;

import static com.worthwise.system.backup.BackupCluster.URL;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.RestoreRequest;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.FencedWriteRequest;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.RestoreRecord;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.history.ApiConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore of a workspace is cancelled. */
class CancelledRestoreSimulationTest {
    private static final RestoreRequest CANCEL =
            new RestoreRequest(null, null, false, false, "notes", null, false, true);

    private final BackupCluster source = new BackupCluster(
            1, "log=1,text=1,metadata=1,vector=1,gateway=1", new SimulatedObjectStore(), "backup.url", URL);
    private final RestoreRequest restore;

    CancelledRestoreSimulationTest() {
        source.putPages("notes", 3);
        restore = RestoreRequest.ofWorkspace(URL, source.flushBackup(), "notes", null, true);
    }

    @ParameterizedTest(name = "restarts {0}")
    @ValueSource(booleans = {false, true})
    void cancelledRestoreFailsAndItsRepetitionWritesTheDocuments(boolean restartsController) {
        source.cluster.killNode("metadata-1");
        String cancelledId = source.startOperation("restores", restore);
        source.waitForOperation(cancelledId, operation -> operation.detail().contains("waiting for the stores"));
        source.restoreBackup(CANCEL);
        reopenWorkspace();
        if (restartsController) {
            source.restartNode("log-1");
        }

        String repeatedId = source.startOperation("restores", restore);
        source.cluster.startNode("metadata-1");

        source.requireRestored(repeatedId);
        assertThat(source.listRecords("notes")).hasSize(3);
        assertThat(source.waitForOperation(cancelledId, _ -> false)
                        .orElseThrow()
                        .state())
                .isEqualTo("failed");
    }

    @Test
    void compactionErasesTheScanOfACancelledRestoreWhoseJobStillWaits() {
        source.cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (!(message.payload() instanceof FencedWriteRequest request
                    && request.getWrite().getOperationsCount() > 1)) {
                deliver.accept(message.payload());
            }
        });
        source.waitForOperation(
                source.startOperation("restores", restore),
                _ -> !listScanPaths().isEmpty());
        source.cluster.waitFor(Duration.ofMillis(100));
        source.restoreBackup(CANCEL);
        assertThat(listScanPaths()).isNotEmpty();

        source.requireOutcome("succeeded", "compactions", Map.of());

        assertThat(listScanPaths()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"unchanged", "now deleted"})
    void nextLeaderReportsACancellationWhoseEndWasNotStored(String expectedOutcome) {
        boolean fenced = expectedOutcome.equals("now deleted");
        source.cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            boolean endsCancellation = message.payload() instanceof RestoreRecord record
                    && record.getRequest().getCancel()
                    && record.getStatus().getState() != OperationStatus.State.RUNNING;
            boolean stallsRestore = message.payload() instanceof BackupJob job
                    && job.hasReplayWorkspace()
                    && (job.getReplayWorkspace().getRestoreId() != 0) == fenced;
            if (!endsCancellation && !stallsRestore) {
                deliver.accept(message.payload());
            }
        });
        source.startOperation("restores", restore);
        source.cluster.waitFor(Duration.ofSeconds(5));
        String cancellationId = source.startOperation("restores", CANCEL);
        source.cluster.waitFor(Duration.ofSeconds(3));
        source.cluster.killNode("log-1");
        source.cluster.getSimulation().getNetwork().removeInterceptor();
        source.cluster.startNode("log-1");

        assertThat(source.requireRestored(cancellationId)).endsWith(expectedOutcome);
    }

    private void reopenWorkspace() {
        String path = "/v1/workspaces/notes";
        long deletedVersion = source.sendUntilAnswered("PUT", path, null)
                .parseTree()
                .required("deleted_version")
                .asLong();
        ApiConnection gateway = source.cluster.createConnection();
        assertThat(source.cluster
                        .runOnLoop(gateway.getLoop(), () -> gateway.sendRequest("PUT", path, null, deletedVersion))
                        .status())
                .isEqualTo(200);
    }

    private List<String> listScanPaths() {
        return source.cluster.getSimulation().getDisk(SimulatedCluster.getAddress("log-1")).listPaths().stream()
                .filter(path -> path.contains("workspace-scan"))
                .toList();
    }
}
