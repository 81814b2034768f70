package com.worthwise.gateway.document;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PendingWriteTest {
    @Test
    void resendToAChildPartitionIsNotBoundByAVersionOfTheParent() {
        PendingWrite write = new PendingWrite(
                List.of(WriteOperation.newBuilder().setSourceVersion(1).build()), 0);
        assertThat(write.prepareAttempt(500).getFirst().getMaxDeletedVersion()).isEqualTo(500);
        write.recordUnknownOutcome(new RpcException(RpcStatus.TIMEOUT, "no response"), 0);

        assertThat(write.prepareAttempt(100).getFirst().getMaxDeletedVersion()).isEqualTo(100);
        assertThat(write.prepareAttempt(103).getFirst().getMaxDeletedVersion()).isEqualTo(100);
    }
}
