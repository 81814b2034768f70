package com.worthwise.log.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteRequest;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

final class WriteQueueTest {
    /** Two of these fill the queue. */
    private static final WriteRequest REQUEST = WriteRequest.newBuilder()
            .addOperations(WriteOperation.getDefaultInstance())
            .build();

    private static final PreparedWrite PREPARED =
            new PreparedWrite(REQUEST.getOperationsList(), List.of(), 0, List.of());

    private final WriteQueue queue = new WriteQueue(800);
    private final CompletableFuture<WriteResponse> response = new CompletableFuture<>();

    @Test
    void reservedAndQueuedRequestsShareTheByteLimit() {
        queue.reserveWrite(REQUEST, response, 0);
        queueWrite(0);
        assertOverloaded(0);

        queue.addWrite(PREPARED, response, 0);

        assertThat(queue.takeEntry()).hasSize(2);
        queueWrite(0);
        queueWrite(0);
        assertOverloaded(0);
    }

    @Test
    void refusesRequestsWhileAReservationIsOverdue() {
        queue.reserveWrite(REQUEST, response, 0);
        assertOverloaded(2001);

        queue.releaseReservation(response);

        queueWrite(2001);
        assertThat(queue.takeEntry()).hasSize(1);
    }

    @Test
    void closeRefusesAReservedRequestAndNeverQueuesIt() {
        RpcException reason = new RpcException(RpcStatus.UNAVAILABLE, "closed");
        queue.reserveWrite(REQUEST, response, 0);

        queue.close(reason);

        assertThat(response.exceptionNow()).isSameAs(reason);
        assertThatThrownBy(() -> queue.addWrite(PREPARED, response, 0)).isSameAs(reason);
        assertThat(queue.takeEntry()).isEmpty();
    }

    private void queueWrite(long nowMillis) {
        CompletableFuture<WriteResponse> other = new CompletableFuture<>();
        queue.reserveWrite(REQUEST, other, nowMillis);
        queue.addWrite(PREPARED, other, nowMillis);
    }

    private void assertOverloaded(long nowMillis) {
        assertOverloaded(() -> queue.reserveWrite(REQUEST, new CompletableFuture<>(), nowMillis));
    }

    private static void assertOverloaded(ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        RpcException.class,
                        failure -> assertThat(failure.getStatus()).isEqualTo(RpcStatus.OVERLOADED));
    }
}
