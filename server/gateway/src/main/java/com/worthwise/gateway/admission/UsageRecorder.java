package com.worthwise.gateway.admission;

import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.UsageMeasure;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.routing.tenant.WorkspaceMeter;
import java.util.function.Supplier;

/**
 * Charges the outcomes of requests to their workspaces. Thread-safe.
 *
 * <p>Handlers and reads are timed where they run. The work on network threads, and that of the replicas for a write, is shared by
 * the requests of a batch, so it is estimated here from counts and sizes.
 */
public final class UsageRecorder {
    private static final long REQUEST_NANOS = 50_000;
    private static final long NANOS_PER_RESPONSE_BYTE = 10;
    private static final long WRITE_NANOS = 300_000;
    private static final long NANOS_PER_WRITTEN_BYTE = 50;

    private final WorkspaceMeter meter;

    public UsageRecorder(WorkspaceMeter meter) {
        this.meter = meter;
    }

    /** Times {@code handler}. {@code workspaceId} is read afterwards, because a batch has none before it is parsed. */
    public <R> R measureHandler(Supplier<String> workspaceId, Supplier<R> handler) {
        return meter.measureWork(workspaceId, handler);
    }

    /** Records a successful response of {@code responseBytes} to a read. */
    public void recordRead(String workspaceId, boolean search, long responseBytes) {
        if (search) {
            meter.countEvent(workspaceId, UsageMeasure.SEARCHES);
        }
        recordEstimate(workspaceId, REQUEST_NANOS + NANOS_PER_RESPONSE_BYTE * responseBytes);
    }

    /** Records an acknowledged write operation. */
    public void recordWrite(WriteOperation operation) {
        String workspaceId = Keys.getWorkspaceId(operation.getKey());
        meter.countEvent(workspaceId, UsageMeasure.WRITES);
        recordEstimate(workspaceId, WRITE_NANOS + NANOS_PER_WRITTEN_BYTE * operation.getSerializedSize());
    }

    /** Counts {@code code} if it is the refusal of a limit or of an overload. An empty or overlong {@code workspaceId} is ignored. */
    public void recordError(String workspaceId, ErrorCode code) {
        if (!workspaceId.isEmpty() && workspaceId.length() <= Keys.MAX_ID_BYTES && code.isCapacityRefusal()) {
            meter.countEvent(workspaceId, UsageMeasure.REFUSALS);
        }
    }

    private void recordEstimate(String workspaceId, long nanos) {
        meter.recordWork(workspaceId, nanos, nanos);
    }
}
