package com.worthwise.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.GetMetadataRequest;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.runtime.rpc.RpcMethod;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class StoreMethodsTest {
    private static final ByteString KEY = Keys.createWorkspaceKey("workspace");
    private static final DocumentFilter FILTER =
            DocumentFilter.newBuilder().addPrincipals("user").build();

    @Test
    void requestWithAFilterDoesNotShareItsPayload() throws IOException {
        assertPayloadIsNotShared(
                StoreMethods.GET_METADATA,
                GetMetadataRequest.newBuilder()
                        .addDocumentKeys(KEY)
                        .setFilter(FILTER)
                        .build());
        assertPayloadIsNotShared(
                StoreMethods.SEARCH_KEYWORDS,
                SearchKeywordsRequest.newBuilder()
                        .setWorkspaceKey(KEY)
                        .setFilter(FILTER)
                        .build());
        assertPayloadIsNotShared(
                StoreMethods.SEARCH_VECTORS,
                SearchVectorsRequest.newBuilder()
                        .setWorkspaceKey(KEY)
                        .setFilter(FILTER)
                        .build());
    }

    /** Parses {@code request} with aliasing enabled, as the transport does, and then overwrites the payload. */
    private static <Q extends MessageLite> void assertPayloadIsNotShared(RpcMethod<Q, ?> method, Q request)
            throws IOException {
        byte[] payload = request.toByteArray();
        CodedInputStream input = UnsafeByteOperations.unsafeWrap(payload).newCodedInput();
        input.enableAliasing(true);

        Q parsedRequest = method.requestParser().parseFrom(input);
        Arrays.fill(payload, (byte) 0);

        assertThat(parsedRequest).isEqualTo(request);
    }
}
