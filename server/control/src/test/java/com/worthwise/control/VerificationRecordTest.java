package com.worthwise.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.OperationRecord;
import com.worthwise.control.message.StateCopy;
import com.worthwise.control.message.StateRow;
import com.worthwise.control.state.ControlSettings;
import com.worthwise.control.state.ControllerState;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.StartOperationRequest;
import com.worthwise.protocol.message.VerifyReplicaResponse;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.Simulation;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerificationRecordTest {
    private static final String DOCUMENT_ID = "PageQ7xK2pLm9Vt";
    private static final ByteString KEY = Keys.createDocumentKey(Keys.createWorkspaceKey("acme"), DOCUMENT_ID);

    @Test
    void verificationThatStallsAtADocumentWritesItsIdToNoFile() {
        FakeCluster cluster = FakeCluster.startCluster(3, Settings.DEFAULTS.with(ControlSettings.STALL_TIMEOUT, "10s"));
        cluster.verifier = (_, request) -> {
            if (request.getRange().getStartKey().equals(KEY)) {
                throw new RpcException(RpcStatus.UNAVAILABLE, "key=" + KeyRanges.formatKey(KEY) + " is damaged");
            }
            return KeyRanges.containsKey(request.getRange(), KEY)
                    ? VerifyReplicaResponse.newBuilder().setNextKey(KEY).build()
                    : VerifyReplicaResponse.getDefaultInstance();
        };

        OperationStatus status = cluster.waitForOperation(cluster.startOperation(StartOperationRequest.newBuilder()
                .setVerification(StartOperationRequest.Verification.getDefaultInstance())));

        assertThat(status.getState()).isEqualTo(OperationStatus.State.FAILED);
        assertThat(status.getDetail()).contains(KeyRanges.formatKey(KEY));
        for (String address : cluster.nodes.keySet()) {
            SimulatedDisk disk = cluster.simulation.getDisk(address);
            disk.listPaths().forEach(path -> assertNoDocumentId(disk.readPath(path)));
        }
    }

    @Test
    void removesTheIdsFromRowsAndLogEntriesOfEarlierReleases() {
        Database database = new Simulation(1)
                .startNode("a:1", Settings.DEFAULTS)
                .getDisk()
                .openDatabase("controller", List.of(ControllerState.ROWS, ControllerState.SPARE_ROWS));
        ControllerState.replaceRows(
                database,
                StateCopy.newBuilder()
                        .addRows(StateRow.newBuilder().setOperation(createOldRecord("stored")))
                        .build());

        ControllerState state = new ControllerState(database);
        state.applyCommand(
                1,
                ControllerCommand.newBuilder()
                        .setStartedOperation(createOldRecord("replayed"))
                        .build());

        assertThat(state.getOperations()).hasSize(2);
        assertNoDocumentId(ControllerState.readRows(database).toByteArray());
    }

    private static OperationRecord createOldRecord(String operationId) {
        OperationRecord.Builder record = OperationRecord.newBuilder();
        record.getStatusBuilder().setOperationId(operationId).setState(OperationStatus.State.RUNNING);
        record.getVerificationBuilder()
                .addCursorsBuilder()
                .getRemainingRangeBuilder()
                .setStartKey(KEY);
        return record.build();
    }

    private static void assertNoDocumentId(byte[] bytes) {
        String content = new String(bytes, StandardCharsets.ISO_8859_1);
        assertThat(List.of(DOCUMENT_ID, KeyRanges.formatKey(KEY))).noneMatch(content::contains);
    }
}
