package io.rondo.simulator.driver;

/** A stock driver. {@link DriverRequest} has their retry rules, and {@link StreamIds} their use of stream IDs. */
public enum DriverKind {
    /** Version 4.19. */
    JAVA("Apache Cassandra Java Driver", 2_000_000),
    /** Version 3.29. */
    PYTHON("DataStax Python Driver", 10_000_000),
    /** Version 4.10. */
    NODE_JS("Apache Cassandra Node.js Driver", 12_000_000),
    /** Version 1.3, which sends no name. */
    GOCQL("", 600_000);

    final String driverName;
    final long defaultTimeoutMicros;

    DriverKind(String driverName, long defaultTimeoutMicros) {
        this.driverName = driverName;
        this.defaultTimeoutMicros = defaultTimeoutMicros;
    }

    boolean sendsClientId() {
        return this == JAVA || this == NODE_JS;
    }

    /** Whether the timeout is that of each frame, and not that of the whole request. */
    boolean hasTimeoutPerFrame() {
        return this == NODE_JS || this == GOCQL;
    }

    /** Whether concurrent requests on a connection wait for one {@code PREPARE} of their statement. */
    boolean sharesPreparations() {
        return this == NODE_JS || this == GOCQL;
    }
}
