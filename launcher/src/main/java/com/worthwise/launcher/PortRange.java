package com.worthwise.launcher;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A reservation of {@link #SIZE} free loopback ports. It listens on the last one, which no node uses, so concurrent
 * finders exclude each other and the reservation ends with its process.
 */
public final class PortRange implements AutoCloseable {
    public static final int SIZE = 200;
    static final String HOST = "127.0.0.1";

    // Linux assigns ports from 32768 to outgoing connections, which could take the port of a restarting node.
    private static final String DEFAULT_SEARCH_RANGE = "20000-32767";

    private final ServerSocket reservation;

    private PortRange(ServerSocket reservation) {
        this.reservation = reservation;
    }

    /** Reserves ports within the environment variable {@code WORTHWISE_PORT_RANGE}, by default 20000-32767. */
    public static PortRange reserveFreeRange() {
        String searchRange = Objects.requireNonNullElse(System.getenv("WORTHWISE_PORT_RANGE"), DEFAULT_SEARCH_RANGE);
        Matcher matcher = Pattern.compile("(\\d{4,5})-(\\d{4,5})").matcher(searchRange);
        if (!matcher.matches()) {
            throw new LaunchException("invalid WORTHWISE_PORT_RANGE \"" + searchRange
                    + "\": expected FIRST-LAST, such as " + DEFAULT_SEARCH_RANGE);
        }
        int firstPort = Integer.parseInt(matcher.group(1));
        int rangeCount = (Integer.parseInt(matcher.group(2)) - firstPort + 1) / SIZE;
        int offset = ThreadLocalRandom.current().nextInt(1 << 16);
        for (int index = 0; index < rangeCount; index++) {
            int basePort = firstPort + (offset + index) % rangeCount * SIZE;
            Optional<PortRange> range = bindPort(basePort + SIZE - 1).map(PortRange::new);
            if (range.isPresent()) {
                if (IntStream.range(basePort, basePort + SIZE - 1).allMatch(PortRange::isPortFree)) {
                    return range.get();
                }
                range.get().close();
            }
        }
        throw new LaunchException("no " + SIZE + " consecutive free ports in " + searchRange);
    }

    public int getBasePort() {
        return reservation.getLocalPort() - SIZE + 1;
    }

    @Override
    public void close() {
        try {
            reservation.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static boolean isPortFree(int port) {
        Optional<PortRange> probe = bindPort(port).map(PortRange::new);
        probe.ifPresent(PortRange::close);
        return probe.isPresent();
    }

    private static Optional<ServerSocket> bindPort(int port) {
        try {
            return Optional.of(new ServerSocket(port, 1, new InetSocketAddress(HOST, port).getAddress()));
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
