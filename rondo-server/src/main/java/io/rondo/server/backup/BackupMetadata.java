package io.rondo.server.backup;

import java.util.Arrays;

/**
 * What a backup holds besides rows. {@code schema} and {@code roles} are register values, empty if never written.
 *
 * @param clusterMicros the cluster clock after the registers were read
 */
public record BackupMetadata(int dataRangeCount, long clusterMicros, byte[] schema, byte[] roles) {
    public boolean hasSameRegisters(BackupMetadata other) {
        return Arrays.equals(schema, other.schema) && Arrays.equals(roles, other.roles);
    }
}
