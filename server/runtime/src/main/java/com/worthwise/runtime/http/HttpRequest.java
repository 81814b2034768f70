package com.worthwise.runtime.http;

import io.netty.handler.codec.http.HttpHeaders;

/** A whole request. {@code uri} is the path and query as sent, not decoded. */
public record HttpRequest(String method, String uri, HttpHeaders headers, byte[] body) {}
