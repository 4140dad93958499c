package io.rondo.cql.driver;

import java.util.Map;

/**
 * The driver of a connection.
 *
 * @param clientId equal on all connections of one driver instance, or empty if the driver sends none
 * @param clientAddress the IP address from which it has connected
 */
public record Driver(DriverFamily family, String clientId, String clientAddress) {
    public static final Driver UNKNOWN = new Driver(DriverFamily.UNKNOWN, "", "");

    /** {@code hasAskedForOptions} says whether OPTIONS has preceded STARTUP. */
    public static Driver identify(
            Map<String, String> startupOptions, boolean hasAskedForOptions, String clientAddress) {
        String clientId = startupOptions.getOrDefault("CLIENT_ID", "");
        boolean ignoresSupportedVersion = hasAskedForOptions && "3.0.0".equals(startupOptions.get("CQL_VERSION"));
        return new Driver(
                DriverFamily.identify(
                        startupOptions.getOrDefault("DRIVER_NAME", ""), clientId, ignoresSupportedVersion),
                clientId,
                clientAddress);
    }

    public boolean has(DriverTrait trait) {
        return family.has(trait);
    }
}
