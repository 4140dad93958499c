package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.Message;
import io.rondo.cql.bytes.Digest;
import io.rondo.cql.plan.WriteStamp;
import io.rondo.cql.plan.WriteStamp.Renewal;
import io.rondo.cql.term.Term;
import io.rondo.protocol.api.WriteOrigin;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The driver of a connection, from its STARTUP options. A missing option is empty.
 *
 * @param clientId equal on all connections of one driver instance
 * @param clientAddress the IP address from which it has connected
 */
public record Driver(String name, String clientId, String clientAddress) {
    public static final Driver UNKNOWN = new Driver("", "", "");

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
        return name.toLowerCase(Locale.ROOT).contains("gocql");
    }

    /**
     * The stamp of {@code message}, or null if it has no usable timestamp.
     *
     * @param keyspace that of the connection when {@code message} arrived
     * @param refusedTimestamp that of the last write that the connection had refused as a copy when {@code message} arrived.
     *     One that is equal or far lower comes from the application, and would be refused for ever.
     * @param isPrepared whether {@code message} can be answered with {@code UNPREPARED}
     */
    @Nullable
    WriteStamp findStamp(
            Message message, @Nullable String keyspace, WriteOrigin origin, long refusedTimestamp, boolean isPrepared) {
        long timestamp = origin.timestamp();
        Renewal renewal = getRenewal(isPrepared);
        if (timestamp == StatementMessage.NO_TIMESTAMP
                || timestamp == refusedTimestamp
                || (renewal != Renewal.RARE && isFarLower(timestamp, refusedTimestamp))) {
            return null;
        }
        long hash = hashWrite(message, keyspace, renewal, timestamp);
        long renewedHash = message instanceof BatchMessage batch && batch.timestamp != timestamp
                ? hashWrite(message, keyspace, renewal, batch.timestamp)
                : hash;
        return new WriteStamp(
                hash,
                renewedHash,
                origin,
                !clientId.isEmpty() || isPython(),
                renewal,
                message instanceof StatementMessage && renewal == Renewal.ALWAYS_PREPARED && !isJava());
    }

    private long hashWrite(Message message, @Nullable String keyspace, Renewal renewal, long timestamp) {
        Digest digest = digestContent(message).addText(clientId);
        if (renewal == Renewal.RARE) {
            digest.addLong(timestamp);
        } else if (clientId.isEmpty()) {
            // All connections of a gocql session use the same keyspace.
            digest.addText(clientAddress).addText(Objects.requireNonNullElse(keyspace, ""));
        }
        return digest.toLong();
    }

    /** Whether the difference exceeds that between frames that the threads of one client have reordered. */
    static boolean isFarLower(long timestamp, long otherTimestamp) {
        return timestamp < otherTimestamp && timestamp + WriteStamp.MAX_REORDERING_MICROS < otherTimestamp;
    }

    /** The statements of a {@link StatementMessage} or {@link BatchMessage}. */
    static List<BatchMessage.Entry> getEntries(Message message) {
        return message instanceof StatementMessage statement
                ? List.of(new BatchMessage.Entry(statement.id, statement.text, statement.values))
                : ((BatchMessage) message).entries;
    }

    /** Digests the statements and values of a {@link StatementMessage} or {@link BatchMessage}. */
    static Digest digestContent(Message message) {
        Digest digest = new Digest();
        for (BatchMessage.Entry entry : getEntries(message)) {
            digest.addBytes(entry.id()).addText(entry.text()).addLong(entry.values().length);
            for (byte[] value : entry.values()) {
                digest.addLong(Term.isUnset(value) ? 1 : 0).addBytes(value);
            }
        }
        return digest;
    }

    /**
     * Version 4 of the Java driver and gocql generate a timestamp for each copy. Version 3 sends no client ID, nor does gocql,
     * which resends even an unprepared request after {@code UNPREPARED}.
     */
    private Renewal getRenewal(boolean isPrepared) {
        if (isGocql()) {
            return Renewal.ALWAYS_PREPARED;
        }
        if (isJava() && !clientId.isEmpty()) {
            return isPrepared ? Renewal.ALWAYS_PREPARED : Renewal.ALWAYS;
        }
        return Renewal.RARE;
    }
}
