package com.worthwise.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.worthwise.client.Json;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.http.HttpClient;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.rpc.RpcException;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends JSON requests to the gateways in turn, without retries. Its futures complete on {@code loop} and never fail. */
public final class ApiConnection {
    /** The status of a request that was not sent. */
    public static final int NOT_SENT = -1;
    /** The status of a request that was sent and got no response. */
    public static final int NO_RESPONSE = 0;

    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    private final EventLoop loop;
    private final List<HttpClient> gateways;
    private final String authorization;
    private int requestCount;

    /** A response, or one of the two statuses for none. */
    public record Reply(int status, HttpResponse response) {
        public JsonNode parseTree() {
            return response.body().length == 0 ? MissingNode.getInstance() : parseBody(JsonNode.class);
        }

        public <T> T parseBody(Class<T> type) {
            try {
                return Json.MAPPER.readValue(response.body(), type);
            } catch (IOException e) {
                throw new UncheckedIOException("malformed body with status " + status, e);
            }
        }
    }

    public ApiConnection(EventLoop loop, List<HttpClient> gateways, String apiKey) {
        this.loop = loop;
        this.gateways = List.copyOf(gateways);
        this.authorization = "Bearer " + apiKey;
    }

    public EventLoop getLoop() {
        return loop;
    }

    public CompletableFuture<Reply> sendRequest(String method, String uri, @Nullable Object body) {
        return sendRequest(method, uri, body, 0);
    }

    /** Sends {@code ifVersion} as If-Match unless it is 0. */
    public CompletableFuture<Reply> sendRequest(String method, String uri, @Nullable Object body, long ifVersion) {
        HttpHeaders headers =
                new DefaultHttpHeaders().add("authorization", authorization).add("content-type", "application/json");
        if (ifVersion != 0) {
            headers.add("if-match", "\"" + ifVersion + "\"");
        }
        HttpRequest request =
                new HttpRequest(method, uri, headers, body == null ? new byte[0] : Json.encodeValue(body));
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        Futures.handleOnLoop(
                gateways.get(Math.floorMod(requestCount++, gateways.size())).sendRequest(request, TIMEOUT),
                loop,
                response -> reply.complete(new Reply(response.status(), response)),
                failure -> {
                    int status =
                            RpcException.fromFailure(failure).getStatus().isDefiniteRefusal() ? NOT_SENT : NO_RESPONSE;
                    reply.complete(new Reply(status, HttpResponse.ofJson(status, new byte[0])));
                });
        return reply;
    }
}
