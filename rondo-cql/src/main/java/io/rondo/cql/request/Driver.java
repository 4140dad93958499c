package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.Message;
import io.rondo.cql.bytes.Digest;
import io.rondo.cql.plan.WriteStamp;
import io.rondo.cql.term.Term;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The driver of a connection, from its STARTUP options. A missing option is empty.
 *
 * @param clientId equal on all connections of one driver instance
 */
public record Driver(String name, String clientId) {
    public static final Driver UNKNOWN = new Driver("", "");

    private static final Pattern GOCQL_NAME = Pattern.compile("gocql", Pattern.CASE_INSENSITIVE);

    public boolean isJava() {
        return name.contains("Java ");
    }

    public boolean isPython() {
        return name.contains("Python ");
    }

    boolean isNodeJs() {
        return name.contains("Node.js ");
    }

    boolean isGocql() {
        return GOCQL_NAME.matcher(name).find();
    }

    /**
     * The stamp of {@code message}, or null if it has no usable timestamp.
     *
     * @param refusedTimestamp that of the last write that the connection had refused as a copy when {@code message} arrived.
     *     One that has not advanced since comes from the application, and would be refused for ever.
     */
    @Nullable
    WriteStamp findStamp(Message message, long refusedTimestamp, long connectionId) {
        return switch (message) {
            case StatementMessage statement ->
                findStamp(
                        List.of(new BatchMessage.Entry(statement.id, statement.text, statement.values)),
                        renewsTimestamps(),
                        statement.timestamp,
                        refusedTimestamp,
                        connectionId);
            // Node.js renews the timestamp of a batch whose resend gets UNPREPARED.
            case BatchMessage batch ->
                findStamp(batch.entries, !clientId.isEmpty(), batch.timestamp, refusedTimestamp, connectionId);
            default -> null;
        };
    }

    private @Nullable WriteStamp findStamp(
            List<BatchMessage.Entry> entries,
            boolean mayBeRenewed,
            long timestamp,
            long refusedTimestamp,
            long connectionId) {
        if (timestamp == StatementMessage.NO_TIMESTAMP
                || timestamp == refusedTimestamp
                || (renewsTimestamps() && timestamp < refusedTimestamp)) {
            return null;
        }
        Digest digest = new Digest().addText(clientId).addLong(mayBeRenewed ? 0 : timestamp);
        for (BatchMessage.Entry entry : entries) {
            digest.addBytes(entry.id()).addText(entry.text()).addLong(entry.values().length);
            for (byte[] value : entry.values()) {
                digest.addLong(Term.isUnset(value) ? 1 : 0).addBytes(value);
            }
        }
        return new WriteStamp(
                digest.toLong(), timestamp, !clientId.isEmpty() || isPython(), renewsTimestamps(), connectionId);
    }

    /** Version 4 of the Java driver generates a timestamp for each copy. Version 3 sends no client ID. */
    private boolean renewsTimestamps() {
        return isJava() && !clientId.isEmpty();
    }
}
