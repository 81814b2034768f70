package com.worthwise.control.state;

import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.EpochRecord;
import com.worthwise.control.message.StateRow;
import com.worthwise.protocol.message.RegisterNodeRequest;
import com.worthwise.protocol.message.RegisterNodeResponse;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The node epochs in {@link ControllerState}. The epoch of an address never decreases. Thread-safe. */
public final class EpochTable {
    /** More registrations of one node than a recovery can lose. */
    private static final long RECOVERY_INCREMENT = 1L << 20;

    private final Map<String, EpochRecord> recordsByAddress = new TreeMap<>();
    private long baseEpoch;

    /**
     * Returns the command for {@code request}. The first base epoch comes from {@code wallClockMillis}, so that a
     * controller that has lost all of its disks starts above the epochs in the partitions' fences and seals.
     */
    public static ControllerCommand.Builder createCommand(RegisterNodeRequest request, long wallClockMillis) {
        return ControllerCommand.newBuilder()
                .setRegistration(request)
                .setInitialBaseEpoch(Math.max(1, 1000 * wallClockMillis));
    }

    public synchronized long getEpoch(String address) {
        return Math.max(
                baseEpoch,
                recordsByAddress
                        .getOrDefault(address, EpochRecord.getDefaultInstance())
                        .getNodeEpoch());
    }

    /** Returns the outcome of the applied {@code request}, or throws UNAVAILABLE if a delayed one has replaced it. */
    public synchronized RegisterNodeResponse createResponse(RegisterNodeRequest request) {
        EpochRecord record = recordsByAddress.get(request.getAddress());
        if (record == null || record.getRegistrationId() != request.getRegistrationId()) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE, "another registration of " + request.getAddress() + " has followed");
        }
        RegisterNodeResponse.Builder response = RegisterNodeResponse.newBuilder()
                .setNodeEpoch(record.getNodeEpoch())
                .setPreviousNodeEpoch(record.getPreviousNodeEpoch())
                .setBaseEpoch(baseEpoch);
        recordsByAddress.keySet().forEach(address -> response.putPeerEpochs(address, getEpoch(address)));
        return response.build();
    }

    /** {@code rowWriter} stores a row and passes it to {@link #indexRow}. */
    synchronized void applyCommand(ControllerCommand command, Consumer<StateRow.Builder> rowWriter) {
        if (command.getRaiseEpochs() && baseEpoch != 0) {
            long highestEpoch = recordsByAddress.keySet().stream()
                    .mapToLong(this::getEpoch)
                    .max()
                    .orElse(baseEpoch);
            rowWriter.accept(StateRow.newBuilder().setBaseEpoch(highestEpoch + RECOVERY_INCREMENT));
        }
        if (!command.hasRegistration()) {
            return;
        }
        if (baseEpoch == 0) {
            rowWriter.accept(StateRow.newBuilder().setBaseEpoch(command.getInitialBaseEpoch()));
        }
        RegisterNodeRequest request = command.getRegistration();
        EpochRecord known = recordsByAddress.get(request.getAddress());
        if (known == null || known.getRegistrationId() != request.getRegistrationId()) {
            long previousEpoch = getEpoch(request.getAddress());
            rowWriter.accept(StateRow.newBuilder()
                    .setEpoch(EpochRecord.newBuilder()
                            .setAddress(request.getAddress())
                            .setRegistrationId(request.getRegistrationId())
                            .setNodeEpoch(Math.max(previousEpoch, request.getHighestKnownEpoch()) + 1)
                            .setPreviousNodeEpoch(previousEpoch)));
        }
    }

    synchronized void indexRow(StateRow row) {
        if (row.hasEpoch()) {
            recordsByAddress.put(row.getEpoch().getAddress(), row.getEpoch());
        } else {
            baseEpoch = row.getBaseEpoch();
        }
    }
}
