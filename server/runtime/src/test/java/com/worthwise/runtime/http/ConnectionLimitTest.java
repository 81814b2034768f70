package com.worthwise.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ConnectionLimitTest extends EmbeddedConnections {
    private static final int MAX_CONNECTION_COUNT = 200;
    private static final int UNCHARGED_CONNECTION_COUNT = 20;
    private static final int POOL_BYTES = 1 << 20;
    private static final String REQUEST_WITH_KEY = "GET / HTTP/1.1\r\nauthorization: key\r\n\r\n";
    private static final String REQUEST_WITHOUT_KEY = "GET / HTTP/1.1\r\n\r\n";

    private final HttpServerConnections server =
            new HttpServerConnections(this, MAX_CONNECTION_COUNT, UNCHARGED_CONNECTION_COUNT);

    ConnectionLimitTest() {
        super(POOL_BYTES);
    }

    @Override
    public CompletableFuture<HttpResponse> handleRequest(HttpRequest request) {
        if (request.headers().contains("authorization")) {
            Objects.requireNonNull(request.memory()).assignClient("key");
        }
        return CompletableFuture.completedFuture(HttpResponse.ofText(200, ""));
    }

    @AfterEach
    void closeChannels() {
        releaseChannels();
        assertThat(memory.getUsedAmount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"G", REQUEST_WITHOUT_KEY})
    void idleConnectionsWithoutAKeyKeepNobodyOut(String input) {
        openConnections(1, REQUEST_WITH_KEY);

        openConnections(2 * MAX_CONNECTION_COUNT, input);

        assertThat(countOpenConnections()).isLessThanOrEqualTo(UNCHARGED_CONNECTION_COUNT);
        assertThat(sendRequest(channels.getFirst(), REQUEST_WITH_KEY)).startsWith("HTTP/1.1 200");
        assertServed(1, REQUEST_WITH_KEY);
        assertServed(1, REQUEST_WITHOUT_KEY);
    }

    @Test
    void connectionsWithAKeyAreServedBeyondTheirMemory() {
        assertServed(MAX_CONNECTION_COUNT, REQUEST_WITH_KEY);

        long openCount = countOpenConnections();
        assertThat(openCount).isGreaterThan(2 * UNCHARGED_CONNECTION_COUNT);
        assertThat(memory.getUsedAmount()).isBetween(POOL_BYTES / 4L, POOL_BYTES / 2L);
        assertThat(openConnections(1, REQUEST_WITH_KEY).getFirst())
                .startsWith("HTTP/1.1 200")
                .contains("connection: close");
        closeChannels();
        assertServed(MAX_CONNECTION_COUNT, REQUEST_WITH_KEY);
        assertThat(countOpenConnections()).isEqualTo(openCount);
    }

    @Test
    void idleConnectionsWithAKeyLeaveFileDescriptorsForOthers() {
        HttpServerConnections smallServer = new HttpServerConnections(this, 16, 100);

        assertThat(Stream.generate(() -> sendRequest(addChannel(smallServer), REQUEST_WITH_KEY))
                        .limit(40))
                .allMatch(head -> head.startsWith("HTTP/1.1 200"));
        assertThat(countOpenConnections()).isEqualTo(14);
    }

    @Test
    void onlyIdentifiedConnectionsExhaustTheFileDescriptors() {
        ConnectionBudget budget = new ConnectionBudget(2, 100, memory);
        List<String> evictedNames = new ArrayList<>();
        budget.openSlot(() -> evictedNames.add("first")).markIdentified(1);
        budget.openSlot(() -> evictedNames.add("anonymous"));

        assertThat(budget.openSlot(() -> evictedNames.add("second")).markIdentified(1))
                .isEqualTo(ConnectionBudget.State.UNCHARGED);
        assertThat(budget.openSlot(() -> {}).getState()).isEqualTo(ConnectionBudget.State.RELEASED);
        assertThat(evictedNames).containsExactly("anonymous");
    }

    private void assertServed(int connectionCount, String request) {
        assertThat(openConnections(connectionCount, request)).allMatch(head -> head.startsWith("HTTP/1.1 200"));
    }

    /** Returns the head of each response. */
    private List<String> openConnections(int connectionCount, String request) {
        return Stream.generate(() -> sendRequest(addChannel(server), request))
                .limit(connectionCount)
                .toList();
    }

    private static String sendRequest(EmbeddedChannel channel, String request) {
        channel.releaseOutbound();
        sendBytes(channel, request);
        return readResponseHead(channel);
    }
}
