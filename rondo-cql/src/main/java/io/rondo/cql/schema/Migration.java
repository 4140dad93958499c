package io.rondo.cql.schema;

import io.rondo.cql.CqlException;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.ring.Ranges;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The table option {@code migration}: where the first rows of a table come from. See journal/migration.md.
 *
 * @param keyspace that of the source, whose table has the same name and columns
 * @param consistency the name of the consistency level of its reads
 * @param maxRowsPerSecond the limit on the background copy of each node, or 0
 * @param segments divides the tokens into the intervals whose progress is stored. A restore keeps it.
 * @param writeCounts those of the source's nodes at the start, or none if later writes are not checked. Needs the feature level of release 0.8.0.
 */
public record Migration(
        Source source,
        String keyspace,
        String consistency,
        int maxRowsPerSecond,
        Ranges segments,
        List<WriteCount> writeCounts,
        boolean isComplete) {
    private static final int IS_COMPLETE = 1;
    private static final int HAS_WRITE_COUNTS = 2;

    /**
     * A Cassandra cluster.
     *
     * @param hosts {@code HOST} or {@code HOST:PORT}, separated by commas
     * @param driverConfigPath that of a configuration file of the Java driver on every node, or empty
     */
    public record Source(String hosts, String driverConfigPath) {}

    /**
     * The writes that one process of the source has counted for the table.
     *
     * @param processId changes when its node restarts, which resets the counts
     * @param coordinatedCount the writes of its clients, without conditional writes and counter updates
     * @param appliedCount all writes to its replica
     * @param paxosCount the writes to its Paxos state, for any table
     */
    public record WriteCount(int processId, long coordinatedCount, long appliedCount, long paxosCount) {
        private static final Pattern FORMAT =
                Pattern.compile("([0-9a-f]{1,8})/([0-9]{1,18})/([0-9]{1,18})/([0-9]{1,18})");

        /** Parses an element of the key {@code write_counts}. */
        public static WriteCount parse(String text) {
            Matcher matcher = FORMAT.matcher(text);
            if (!matcher.matches()) {
                throw CqlException.configuration("write_counts must be set by 'rondo migrate start', but has " + text);
            }
            return new WriteCount(
                    Integer.parseUnsignedInt(matcher.group(1), 16),
                    Long.parseLong(matcher.group(2)),
                    Long.parseLong(matcher.group(3)),
                    Long.parseLong(matcher.group(4)));
        }

        public String format() {
            return Integer.toHexString(processId) + "/" + coordinatedCount + "/" + appliedCount + "/" + paxosCount;
        }
    }

    public Migration withCompletion() {
        return new Migration(source, keyspace, consistency, maxRowsPerSecond, segments, List.of(), true);
    }

    void write(ByteWriter writer) {
        writer.writeString(source.hosts)
                .writeString(source.driverConfigPath)
                .writeString(keyspace)
                .writeString(consistency)
                .writeVarint(maxRowsPerSecond)
                .writeVarint(segments.dataRangeCount())
                .writeByte((isComplete ? IS_COMPLETE : 0) | (writeCounts.isEmpty() ? 0 : HAS_WRITE_COUNTS));
        if (!writeCounts.isEmpty()) {
            writer.writeList(
                    writeCounts,
                    (output, count) -> output.writeInt(count.processId)
                            .writeVarint(count.coordinatedCount)
                            .writeVarint(count.appliedCount)
                            .writeVarint(count.paxosCount));
        }
    }

    static Migration read(ByteReader reader) {
        Source source = new Source(reader.readString(), reader.readString());
        String keyspace = reader.readString();
        String consistency = reader.readString();
        int maxRowsPerSecond = reader.readVarint();
        Ranges segments = new Ranges(reader.readVarint());
        int flags = reader.readByte();
        List<WriteCount> writeCounts = (flags & HAS_WRITE_COUNTS) == 0
                ? List.of()
                : reader.readList(input ->
                        new WriteCount(input.readInt(), input.readVarlong(), input.readVarlong(), input.readVarlong()));
        return new Migration(
                source, keyspace, consistency, maxRowsPerSecond, segments, writeCounts, (flags & IS_COMPLETE) != 0);
    }
}
