package com.worthwise.runtime.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * One remote procedure. {@code id} is its stable number on the wire: 100-199 consensus, 200-299 log, 300-399
 * controller, 400-499 stores, 500-599 vector store.
 */
public record RpcMethod<Q extends MessageLite, R extends MessageLite>(
        int id, String name, Parser<Q> requestParser, Parser<R> responseParser) {}
