package com.worthwise.runtime.relay;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.worthwise.runtime.message.RelayedRequest;
import com.worthwise.runtime.rpc.RpcMethod;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The last two method IDs of each block. A probe waits behind the real messages of its block's connection, and a relayed message keeps its
 * block's connection and network thread.
 */
public final class LinkMethods {
    /** Larger than a jumbo frame, so that a link that drops only large packets fails it. */
    public static final BytesValue LARGE_PROBE = BytesValue.of(ByteString.copyFrom(new byte[10 << 10]));

    static final int BLOCK_COUNT = 12;

    /** A probe can wait for a long time behind the chunks of a file. */
    static final int FILE_COPY_BLOCK = 9;

    /** The connection that watches for an exit must stay idle and direct. */
    static final int EXIT_WATCH_BLOCK = 10;

    static final List<RpcMethod<RelayedRequest, BytesValue>> RELAYS = IntStream.range(0, BLOCK_COUNT)
            .mapToObj(block -> new RpcMethod<>(100 * block + 98, "relay", RelayedRequest.parser(), BytesValue.parser()))
            .toList();

    static final List<RpcMethod<BytesValue, BytesValue>> PROBES = IntStream.range(0, BLOCK_COUNT)
            .mapToObj(
                    block -> new RpcMethod<>(100 * block + 99, "probe_link", BytesValue.parser(), BytesValue.parser()))
            .toList();

    /** Returns its request. It has the priority thread, so an overloaded node answers it too. */
    public static final RpcMethod<BytesValue, BytesValue> ECHO = PROBES.getFirst();

    private LinkMethods() {}
}
