package io.rondo.server.backup;

import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.protocol.ring.ClockGaps;
import java.util.Arrays;
import java.util.Objects;

/**
 * What a backup holds besides rows. {@code schema} and {@code roles} are register values, empty if never written.
 *
 * @param clusterMicros the cluster clock after the registers were read
 * @param calendarMicros the calendar time of the cluster at {@code clusterMicros}, or 0 before release 0.6.0
 * @param clockGaps those of the cluster before {@code clusterMicros}
 */
public record BackupMetadata(
        int dataRangeCount, long clusterMicros, long calendarMicros, byte[] schema, byte[] roles, ClockGaps clockGaps) {
    public BackupMetadata {
        // Releases before 0.6.0 omit the field.
        clockGaps = Objects.requireNonNullElse(clockGaps, ClockGaps.NONE);
    }

    public BackupMetadata(int dataRangeCount, long clusterMicros, long calendarMicros, byte[] schema, byte[] roles) {
        this(dataRangeCount, clusterMicros, calendarMicros, schema, roles, ClockGaps.NONE);
    }

    public Schema decodeSchema() {
        return schema.length == 0 ? Schema.EMPTY : new SchemaCodec().decode(schema);
    }

    public boolean hasSameRegisters(BackupMetadata other) {
        return Arrays.equals(schema, other.schema)
                && Arrays.equals(roles, other.roles)
                && clockGaps.equals(other.clockGaps);
    }
}
