package com.worthwise.launcher;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.Scanner;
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

    private static final String DEFAULT_SEARCH_RANGE = "20000-32767";
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int MAX_PORT = 65_535;

    private final ServerSocket reservation;

    private PortRange(ServerSocket reservation) {
        this.reservation = reservation;
    }

    /** Reserves ports within the environment variable {@code WORTHWISE_PORT_RANGE}, or else outside the ephemeral range. */
    public static PortRange reserveFreeRange() {
        String searchRange =
                Objects.requireNonNullElseGet(System.getenv("WORTHWISE_PORT_RANGE"), PortRange::findSearchRange);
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
            Optional<PortRange> range = tryReserveRange(basePort);
            if (range.isPresent()) {
                if (IntStream.range(basePort, basePort + SIZE - 1).allMatch(PortRange::isPortFree)) {
                    return range.get();
                }
                range.get().close();
            }
        }
        throw new LaunchException("no " + SIZE + " consecutive free ports in " + searchRange);
    }

    /** Reserves the ports from {@code basePort}, or returns empty if another reservation holds them. */
    static Optional<PortRange> tryReserveRange(int basePort) {
        return bindPort(basePort + SIZE - 1).map(PortRange::new);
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

    /** Avoids the ephemeral ports if it can, because an outgoing connection could take a restarting node's port. */
    static String selectSearchRange(int firstEphemeralPort, int lastEphemeralPort) {
        if (firstEphemeralPort > 32_767) {
            return DEFAULT_SEARCH_RANGE;
        }
        if (MAX_PORT - lastEphemeralPort >= 10 * SIZE) {
            return (lastEphemeralPort + 1) + "-" + MAX_PORT;
        }
        return firstEphemeralPort >= 8000 + 10 * SIZE ? "8000-" + (firstEphemeralPort - 1) : DEFAULT_SEARCH_RANGE;
    }

    private static String findSearchRange() {
        // The file returns its content to the first read only, so the reader must be buffered.
        try (Scanner ports = new Scanner(Files.newBufferedReader(EPHEMERAL_RANGE_FILE))) {
            return selectSearchRange(ports.nextInt(), ports.nextInt());
        } catch (IOException | NoSuchElementException _) {
            // Other operating systems start their ephemeral range at 49152.
            return DEFAULT_SEARCH_RANGE;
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
