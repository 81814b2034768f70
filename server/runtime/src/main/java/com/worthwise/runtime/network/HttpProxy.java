package com.worthwise.runtime.network;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A forward proxy at the unresolved {@code address}, with the {@code headers} that authorize a request to it. */
public record HttpProxy(InetSocketAddress address, HttpHeaders headers) {
    /**
     * Returns the proxy for {@code url}, or null for a direct connection. The JVM's property {@code SCHEME.proxyHost}
     * takes precedence over the variables {@code SCHEME_PROXY} and {@code NO_PROXY} in {@code environment}.
     */
    public static @Nullable HttpProxy findProxy(URI url, Map<String, String> environment) {
        if (System.getProperty(url.getScheme() + ".proxyHost") != null) {
            Proxy proxy = ProxySelector.getDefault().select(url).getFirst();
            return proxy.type() == Proxy.Type.HTTP
                    ? new HttpProxy((InetSocketAddress) proxy.address(), new DefaultHttpHeaders())
                    : null;
        }
        String variable = url.getScheme() + "_proxy";
        String proxyUrl = getVariable(environment, variable);
        return proxyUrl.isEmpty() || isExcluded(Addresses.parseOrigin(url), getVariable(environment, "no_proxy"))
                ? null
                : parseProxy(variable, proxyUrl.contains("://") ? proxyUrl : "http://" + proxyUrl);
    }

    private static String getVariable(Map<String, String> environment, String lowerCaseName) {
        return environment
                .getOrDefault(lowerCaseName, environment.getOrDefault(lowerCaseName.toUpperCase(Locale.ROOT), ""))
                .strip();
    }

    /** The error leaves out {@code text}, because it can hold a password. */
    private static HttpProxy parseProxy(String variable, String text) {
        String message = "invalid environment variable " + variable.toUpperCase(Locale.ROOT)
                + ": expected http://[user:password@]host[:port]";
        try {
            URI url = URI.create(text);
            if (!url.getScheme().equalsIgnoreCase("http")) {
                throw new IllegalArgumentException(message);
            }
            HttpHeaders headers = new DefaultHttpHeaders();
            InetSocketAddress address = Addresses.parseOrigin(url);
            int hostIndex = url.getAuthority().lastIndexOf('@');
            if (hostIndex >= 0) {
                byte[] credentials = url.getAuthority().substring(0, hostIndex).getBytes(StandardCharsets.UTF_8);
                headers.add(
                        HttpHeaderNames.PROXY_AUTHORIZATION,
                        "Basic " + Base64.getEncoder().encodeToString(credentials));
            }
            return new HttpProxy(address, headers);
        } catch (IllegalArgumentException _) {
            throw new IllegalArgumentException(message);
        }
    }

    /** An entry of {@code exclusions} is {@code *}, a subnet, or a domain with an optional port. Loopback is implied. */
    private static boolean isExcluded(InetSocketAddress target, String exclusions) {
        String host = "." + target.getHostString().toLowerCase(Locale.ROOT);
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(target.getHostString());
        return Pattern.compile("[,\\s]+")
                .splitAsStream("localhost,127.0.0.0/8,[::1]," + exclusions.toLowerCase(Locale.ROOT))
                .anyMatch(entry -> {
                    if (entry.matches("[0-9a-f.:]+/\\d+")) {
                        return literal != null
                                && new IpSubnetFilterRule(entry, IpFilterRuleType.ACCEPT)
                                        .matches(new InetSocketAddress(literal, 0));
                    }
                    String suffix = "." + entry.replaceFirst("^\\*?\\.", "");
                    return entry.equals("*")
                            || host.endsWith(suffix)
                            || (host + ":" + target.getPort()).endsWith(suffix);
                });
    }
}
