package io.rondo.protocol.ring;

/**
 * The archive that the nodes write.
 *
 * @param epoch that of the topology which has started it. An engine reads only this field.
 * @param startMicros the cluster time at that epoch
 */
public record ArchiveConfig(int epoch, long startMicros, Options options) {
    /** The {@link #epoch} of a topology without an archive. */
    public static final int NO_EPOCH = 0;

    /**
     * What the operator chooses.
     *
     * @param keyFile the path of the encryption key on every node, or empty for no encryption
     * @param baseIntervalMicros the age of a range's newest base copy at which it gets another
     * @param spoolBytes the size of the segments that a node keeps while the store is down
     */
    public record Options(
            String location, String keyFile, long retentionMicros, long baseIntervalMicros, long spoolBytes) {}
}
