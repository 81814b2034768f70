package com.worthwise.runtime.network;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;

/** Parses the {@code host:port} form of node addresses. */
public final class Addresses {
    private Addresses() {}

    /** Returns {@code address} without resolving its host, or throws {@link IllegalArgumentException}. */
    public static InetSocketAddress parseAddress(String address) {
        String message = "invalid address \"" + address + "\": expected host:port";
        try {
            URI uri = new URI("tcp://" + address).parseServerAuthority();
            if (uri.getPort() < 0 || !address.equals(uri.getRawAuthority())) {
                throw new IllegalArgumentException(message);
            }
            return InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort());
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(message, e);
        }
    }

    /** Returns {@code address} with its host resolved, if that is possible. It can block. */
    public static InetSocketAddress resolveAddress(String address) {
        InetSocketAddress parsed = parseAddress(address);
        return new InetSocketAddress(parsed.getHostString(), parsed.getPort());
    }
}
