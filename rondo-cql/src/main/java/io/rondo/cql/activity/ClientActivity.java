package io.rondo.cql.activity;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One client connection. Thread-safe. */
public final class ClientActivity {
    static final int MAX_TEXT_LENGTH = 200;

    final LoopActivity loop;
    final InetSocketAddress address;
    final RequestTotals totals = new RequestTotals();
    final Runnable closeAction;
    final Map<Integer, UUID> traceIdsByStreamId = new ConcurrentHashMap<>(0);

    volatile String role = "anonymous";
    volatile String stage = "established";
    volatile String keyspace = "";
    volatile String driverName = "";
    volatile String driverVersion = "";

    ClientActivity(LoopActivity loop, InetSocketAddress address, Runnable closeAction) {
        this.loop = loop;
        this.address = address;
        this.closeAction = closeAction;
    }

    public void setRole(String newRole) {
        role = newRole;
        stage = "ready";
    }

    public void setKeyspace(String newKeyspace) {
        keyspace = newKeyspace;
    }

    public void setStartupOptions(Map<String, String> options, boolean requiresLogin) {
        stage = requiresLogin ? "authenticating" : "ready";
        driverName = sanitizeText(options.getOrDefault("DRIVER_NAME", ""));
        driverVersion = sanitizeText(options.getOrDefault("DRIVER_VERSION", ""));
    }

    /** Removes and returns the ID that the response on {@code streamId} must carry, or null if its request is not traced. */
    public @Nullable UUID takeTraceId(int streamId) {
        return traceIdsByStreamId.isEmpty() ? null : traceIdsByStreamId.remove(streamId);
    }

    public void recordClose() {
        loop.clients.remove(this);
    }

    String getHost() {
        return address.getAddress().getHostAddress();
    }

    String formatAddress() {
        return getHost() + ":" + address.getPort();
    }

    /** Makes text from a client fit for a log line or a terminal. */
    static String sanitizeText(String text) {
        return ("%." + MAX_TEXT_LENGTH + "s").formatted(text).replaceAll("\\p{Cc}", " ");
    }
}
