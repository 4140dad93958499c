package io.rondo.server.config;

import io.rondo.membership.state.Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The default ports, and the syntax of addresses. */
public final class Addresses {
    public static final int CLIENT_PORT = 9042;
    public static final int PEER_PORT = 7000;
    public static final int ADMIN_PORT = 9180;
    static final int MAX_PORT = 65_535;

    private static final Pattern HOST_AND_PORT = Pattern.compile("(\\[[^]]+]|[^:]+):([^:]*)");

    private Addresses() {}

    /**
     * Parses {@code host}, {@code host:port} or {@code [IPv6]:port}, and resolves the host to an IP address.
     *
     * @throws IllegalArgumentException if the syntax is wrong or the name does not resolve
     */
    public static Address parse(String text, int defaultPort) {
        return resolveHost(parseUnresolved(text, defaultPort));
    }

    static Address resolveHost(Address address) {
        return new Address(resolve(address.host()).getHostAddress(), address.port());
    }

    static Address parseUnresolved(String text, int defaultPort) {
        Matcher matcher = HOST_AND_PORT.matcher(text.strip());
        return matcher.matches()
                ? new Address(matcher.group(1), ConfigValues.parseInteger(matcher.group(2), 1, MAX_PORT))
                : new Address(text.strip(), defaultPort);
    }

    static InetAddress resolve(String host) {
        ConfigValues.checkValue(!host.isEmpty(), "expected a host name or an IP address");
        try {
            return InetAddress.getByName(host);
        } catch (UnknownHostException e) {
            throw new IllegalArgumentException("cannot resolve the host '" + host + "'", e);
        }
    }
}
