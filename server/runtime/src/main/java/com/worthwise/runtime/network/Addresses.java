package com.worthwise.runtime.network;

import java.net.InetSocketAddress;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.security.Security;

/** Parses the {@code host:port} form of node addresses. */
public final class Addresses {
    private Addresses() {}

    /** Returns {@code address} without resolving its host, or throws {@link IllegalArgumentException}. */
    public static InetSocketAddress parseAddress(String address) {
        String message = "invalid address \"" + address + "\": expected host:port";
        try {
            URL url = parseUrl(new URI("http://" + address));
            if (url.getPort() < 0 || url.getUserInfo() != null || !address.equals(url.getAuthority())) {
                throw new IllegalArgumentException(message);
            }
            return InetSocketAddress.createUnresolved(url.getHost(), url.getPort());
        } catch (URISyntaxException | IllegalArgumentException e) {
            throw new IllegalArgumentException(message, e);
        }
    }

    /** Returns the unresolved host and port of an http or https URL, or throws {@link IllegalArgumentException}. */
    public static InetSocketAddress parseOrigin(URI uri) {
        URL url = parseUrl(uri);
        return InetSocketAddress.createUnresolved(
                url.getHost(), url.getPort() < 0 ? url.getDefaultPort() : url.getPort());
    }

    /**
     * Leaves the caching of names to the operating system, as other programs do. The JVM would keep an address for 30 s
     * and a failure for 10 s. It takes effect only before the first lookup of the process.
     */
    public static void disableNameCache() {
        Security.setProperty("networkaddress.cache.ttl", "0");
        Security.setProperty("networkaddress.cache.negative.ttl", "0");
    }

    /** Unlike {@link URI}, {@link URL} finds a host with an underscore, as the names of containers often have. */
    private static URL parseUrl(URI uri) {
        String message = "invalid URL \"" + uri + "\": expected http:// or https:// and a host";
        try {
            URL url = uri.toURL();
            if (url.getHost().isEmpty() || !url.getProtocol().matches("https?")) {
                throw new IllegalArgumentException(message);
            }
            return url;
        } catch (MalformedURLException | IllegalArgumentException e) {
            throw new IllegalArgumentException(message, e);
        }
    }

    /** Returns {@code address} with its host resolved, if that is possible. It can block. */
    public static InetSocketAddress resolveAddress(String address) {
        InetSocketAddress parsed = parseAddress(address);
        return new InetSocketAddress(parsed.getHostString(), parsed.getPort());
    }
}
