package io.rondo.cli.admin;

import io.rondo.cli.CommandException;
import io.rondo.cli.api.AdminClient;
import io.rondo.membership.state.Address;
import io.rondo.server.config.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How to reach and authenticate to the nodes' HTTP ports. */
final class AdminOptions {
    @Option(names = "--admin-port", paramLabel = "PORT", description = "The HTTP port.")
    private int adminPort = Addresses.ADMIN_PORT;

    @Option(
            names = "--tls-directory",
            paramLabel = "DIRECTORY",
            description = "The 'admin' directory from 'rondo admin certificates'.")
    private @Nullable Path tlsDirectory;

    AdminClient createClient() throws IOException {
        return new AdminClient(tlsDirectory);
    }

    @Nullable
    Path findTlsDirectory() {
        return tlsDirectory;
    }

    /** The HTTP address of {@code HOST} or {@code HOST:PORT}. */
    Address getAddress(String host) {
        return parseAddress(host, adminPort);
    }

    /** The IP address of {@code host}, without its port. */
    static String resolveHost(String host) {
        return parseAddress(host, Addresses.PEER_PORT).host();
    }

    /** The HTTP address of the node whose peer address is {@code peer}. */
    Address getAddressOfPeer(String peer) {
        return new Address(resolveHost(peer), adminPort);
    }

    private static Address parseAddress(String host, int defaultPort) {
        try {
            return Addresses.parse(host, defaultPort);
        } catch (IllegalArgumentException e) {
            throw new CommandException("invalid host '" + host + "': " + e.getMessage(), e);
        }
    }
}
