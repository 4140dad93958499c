package io.rondo.cql.schema;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.ring.Ranges;

/**
 * The table option {@code migration}: where the first rows of a table come from. See journal/migration.md.
 *
 * @param keyspace that of the source, whose table has the same name and columns
 * @param consistency the name of the consistency level of its reads
 * @param maxRowsPerSecond the limit on the background copy of each node, or 0
 * @param segments divides the tokens into the intervals whose progress is stored. A restore keeps it.
 */
public record Migration(
        Source source, String keyspace, String consistency, int maxRowsPerSecond, Ranges segments, boolean isComplete) {
    /**
     * A Cassandra cluster.
     *
     * @param hosts {@code HOST} or {@code HOST:PORT}, separated by commas
     * @param driverConfigPath that of a configuration file of the Java driver on every node, or empty
     */
    public record Source(String hosts, String driverConfigPath) {}

    public Migration withCompletion() {
        return new Migration(source, keyspace, consistency, maxRowsPerSecond, segments, true);
    }

    void write(ByteWriter writer) {
        writer.writeString(source.hosts)
                .writeString(source.driverConfigPath)
                .writeString(keyspace)
                .writeString(consistency)
                .writeVarint(maxRowsPerSecond)
                .writeVarint(segments.dataRangeCount())
                .writeBoolean(isComplete);
    }

    static Migration read(ByteReader reader) {
        return new Migration(
                new Source(reader.readString(), reader.readString()),
                reader.readString(),
                reader.readString(),
                reader.readVarint(),
                new Ranges(reader.readVarint()),
                reader.readBoolean());
    }
}
