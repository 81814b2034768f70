package com.worthwise.node;

import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.network.Addresses;
import com.worthwise.runtime.settings.Settings;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node process is started with. Addresses have the form {@code host:port}.
 *
 * @param historyDirectory where a log node records the controller's members; null means the secret's directory
 * @param seedAddresses the advertised addresses of the first log nodes, which form the controller group
 * @param failureDomain the rack or zone; empty means the host of {@code advertiseAddress}
 */
public record NodeOptions(
        String name,
        Collection<Role> roles,
        Path dataDirectory,
        @Nullable Path historyDirectory,
        String listenAddress,
        String advertiseAddress,
        List<String> seedAddresses,
        String failureDomain,
        Settings settings) {
    public NodeOptions {
        roles = roles.stream().distinct().sorted().toList();
        seedAddresses = List.copyOf(seedAddresses);
        if (roles.isEmpty() || seedAddresses.isEmpty()) {
            throw new IllegalArgumentException("a node needs at least one role and one seed address");
        }
        if (seedAddresses.stream().distinct().count() != seedAddresses.size()) {
            throw new IllegalArgumentException("the seeds " + seedAddresses + " name one address twice");
        }
        if (seedAddresses.contains(advertiseAddress) && !roles.contains(Role.LOG)) {
            throw new IllegalArgumentException("seed " + advertiseAddress + " must have the log role");
        }
        if (historyDirectory != null
                && historyDirectory
                        .toAbsolutePath()
                        .normalize()
                        .startsWith(dataDirectory.toAbsolutePath().normalize())) {
            throw new IllegalArgumentException(
                    "history directory " + historyDirectory + " must be outside data directory " + dataDirectory);
        }
        Addresses.parseAddress(listenAddress);
        seedAddresses.forEach(Addresses::parseAddress);
        String host = Addresses.parseAddress(advertiseAddress).getHostString();
        if (host.equals("0.0.0.0") || host.equals("[::]")) {
            throw new IllegalArgumentException(
                    "cannot advertise " + advertiseAddress + ": name an address that other nodes can reach");
        }
        failureDomain = failureDomain.isEmpty() ? host : failureDomain;
        settings.validateAgainst(NodeSettings.listDeclarations(settings));
    }
}
