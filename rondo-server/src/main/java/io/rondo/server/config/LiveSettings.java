package io.rondo.server.config;

import io.rondo.cql.reclaim.LocalExpiry;
import io.rondo.protocol.Settings;
import java.util.Map;
import java.util.TreeMap;

/** The configuration keys that {@code rondo admin settings} changes without a restart. */
public record LiveSettings(
        long slowRequestMicros,
        int maxClientConnections,
        long streamingBytesPerSecond,
        long scrubIntervalMicros,
        long sweepIntervalMicros) {
    public static final LiveSettings DEFAULT = createDefault(1);

    /** This rate replaces 2 TB within an hour, and leaves almost half of a link of 10 Gbit/s. */
    private static final long MAX_DEFAULT_STREAMING_RATE = 640L << 20;

    private static final String SLOW_REQUEST_KEY = "slow_request_ms";
    private static final String MAX_CLIENT_CONNECTIONS_KEY = "max_client_connections";
    private static final String STREAMING_RATE_KEY = "streaming_bytes_per_second";
    private static final String SCRUB_INTERVAL_KEY = "scrub_interval_ms";
    private static final String SWEEP_INTERVAL_KEY = "sweep_interval_ms";

    static LiveSettings createDefault(int loopCount) {
        return new LiveSettings(
                250_000,
                16_384,
                Math.min(loopCount * Settings.createDefault().snapshotBytesPerSecond(), MAX_DEFAULT_STREAMING_RATE),
                1_000_000,
                LocalExpiry.STEP_INTERVAL_MILLIS * 1000);
    }

    /** Throws {@link ConfigException} if a key of {@code overrides} is no live setting, or its value is invalid. */
    public LiveSettings withOverrides(Map<String, String> overrides) {
        ConfigValues values = new ConfigValues();
        overrides.forEach(values::override);
        LiveSettings settings = withValues(values);
        values.rejectUnknownKeys();
        return settings;
    }

    /** Each value in the unit of its key. */
    public Map<String, Long> toMap() {
        return new TreeMap<>(Map.of(
                SLOW_REQUEST_KEY, slowRequestMicros / 1000,
                MAX_CLIENT_CONNECTIONS_KEY, (long) maxClientConnections,
                STREAMING_RATE_KEY, streamingBytesPerSecond,
                SCRUB_INTERVAL_KEY, scrubIntervalMicros / 1000,
                SWEEP_INTERVAL_KEY, sweepIntervalMicros / 1000));
    }

    LiveSettings withValues(ConfigValues values) {
        return new LiveSettings(
                values.findMicros(SLOW_REQUEST_KEY).orElse(slowRequestMicros),
                values.findInteger(MAX_CLIENT_CONNECTIONS_KEY, 1, Integer.MAX_VALUE)
                        .orElse(maxClientConnections),
                values.findBytes(STREAMING_RATE_KEY, 1024).orElse(streamingBytesPerSecond),
                values.findMicros(SCRUB_INTERVAL_KEY).orElse(scrubIntervalMicros),
                values.findMicros(SWEEP_INTERVAL_KEY).orElse(sweepIntervalMicros));
    }
}
