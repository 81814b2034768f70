package com.worthwise.log.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.log.evaluation.TextStatus;
import com.worthwise.log.write.WriteQueue.QueuedWrite;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteRequest;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

final class WriteQueueTest {
    /** Two of these fill the queue. */
    private static final WriteRequest REQUEST = WriteRequest.newBuilder()
            .addOperations(WriteOperation.getDefaultInstance())
            .build();

    private static final PreparedWrite PREPARED = new PreparedWrite(
            List.of(new PreparedWrite.Operation(REQUEST.getOperations(0), TextStatus.UNKNOWN, 0, false)), Map.of(), 0);

    private final WriteQueue queue = new WriteQueue(800);
    private final CompletableFuture<WriteResponse> response = new CompletableFuture<>();

    @Test
    void reservedAndQueuedRequestsShareTheByteLimit() {
        queue.reserveWrite(REQUEST, response, 0, 0);
        queueWrite(0);
        assertOverloaded(0);

        queue.addWrite(PREPARED, response, 0);

        assertThat(takeAllWrites()).hasSize(2);
        queueWrite(0);
        queueWrite(0);
        assertOverloaded(0);
    }

    @Test
    void refusesRequestsWhileAReservationIsOverdue() {
        queue.reserveWrite(REQUEST, response, 0, 0);
        assertOverloaded(2001);

        queue.releaseReservation(response);

        queueWrite(2001);
        assertThat(takeAllWrites()).hasSize(1);
    }

    @Test
    void closeRefusesAReservedRequestAndNeverQueuesIt() {
        RpcException reason = new RpcException(RpcStatus.UNAVAILABLE, "closed");
        queue.reserveWrite(REQUEST, response, 0, 0);

        queue.close(reason);

        assertThat(response.exceptionNow()).isSameAs(reason);
        assertThatThrownBy(() -> queue.addWrite(PREPARED, response, 0)).isSameAs(reason);
        assertThat(takeAllWrites()).isEmpty();
    }

    private List<QueuedWrite> takeAllWrites() {
        return Stream.generate(() -> queue.takeWrite(0))
                .takeWhile(Objects::nonNull)
                .toList();
    }

    private void queueWrite(long nowMillis) {
        CompletableFuture<WriteResponse> other = new CompletableFuture<>();
        queue.reserveWrite(REQUEST, other, 0, nowMillis);
        queue.addWrite(PREPARED, other, nowMillis);
    }

    private void assertOverloaded(long nowMillis) {
        assertOverloaded(() -> queue.reserveWrite(REQUEST, new CompletableFuture<>(), 0, nowMillis));
    }

    private static void assertOverloaded(ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        RpcException.class,
                        failure -> assertThat(failure.getStatus()).isEqualTo(RpcStatus.OVERLOADED));
    }
}
