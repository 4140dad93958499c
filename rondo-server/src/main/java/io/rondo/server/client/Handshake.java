package io.rondo.server.client;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.EventType;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.Authenticate;
import com.datastax.oss.protocol.internal.response.Ready;
import com.datastax.oss.protocol.internal.response.Supported;
import io.rondo.cql.CqlException;
import io.rondo.cql.driver.Driver;
import io.rondo.cql.request.Session;
import io.rondo.cql.system.SystemSchema;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers the messages that set up a connection, and holds what they chose. */
final class Handshake {
    private static final String LZ4 = "lz4";

    /** The name by which drivers choose SASL PLAIN. */
    private static final String AUTHENTICATOR = "org.apache.cassandra.auth.PasswordAuthenticator";

    private static final Set<String> EVENT_TYPES =
            Set.of(EventType.SCHEMA_CHANGE, EventType.STATUS_CHANGE, EventType.TOPOLOGY_CHANGE);
    private static final Supported SUPPORTED = new Supported(Map.of(
            Startup.CQL_VERSION_KEY,
            List.of(SystemSchema.CQL_VERSION),
            Startup.COMPRESSION_KEY,
            List.of(LZ4),
            "PROTOCOL_VERSIONS",
            List.of("4/v4")));

    private final boolean requiresLogin;
    private final Session session;
    private final String clientAddress;
    private final Set<String> eventTypes = new HashSet<>();
    private boolean isStarted;
    private boolean hasAskedForOptions;
    private boolean usesCompression;

    Handshake(boolean requiresLogin, Session session, String clientAddress) {
        this.clientAddress = clientAddress;
        this.requiresLogin = requiresLogin;
        this.session = session;
    }

    /** The response to {@code request}, or null if it is for the request processor. Throws {@link CqlException}. */
    @Nullable
    Message answer(Message request) {
        if (request instanceof Options) {
            hasAskedForOptions = true;
            return SUPPORTED;
        }
        if (request instanceof Startup startup) {
            return start(startup);
        }
        if (!isStarted) {
            throw CqlException.protocol("Expected STARTUP or OPTIONS, but got opcode " + request.opcode);
        }
        return request instanceof Register register && isComplete() ? register(register) : null;
    }

    boolean isComplete() {
        return isStarted && (!requiresLogin || session.isLoggedIn());
    }

    boolean usesCompression() {
        return usesCompression;
    }

    boolean isRegisteredFor(String eventType) {
        return eventTypes.contains(eventType);
    }

    private Message start(Startup startup) {
        if (isStarted) {
            throw CqlException.protocol("Unexpected STARTUP: the connection has already started");
        }
        String compression = startup.options.get(Startup.COMPRESSION_KEY);
        if (compression != null && !compression.equalsIgnoreCase(LZ4)) {
            throw CqlException.protocol("Unsupported compression algorithm '" + compression + "'; use " + LZ4);
        }
        usesCompression = compression != null;
        session.setDriver(Driver.identify(startup.options, hasAskedForOptions, clientAddress));
        session.getActivity().setStartupOptions(startup.options, requiresLogin);
        isStarted = true;
        return requiresLogin ? new Authenticate(AUTHENTICATOR) : new Ready();
    }

    private Message register(Register register) {
        if (!EVENT_TYPES.containsAll(register.eventTypes)) {
            throw CqlException.protocol("Unknown event type in " + register.eventTypes);
        }
        eventTypes.addAll(register.eventTypes);
        return new Ready();
    }
}
