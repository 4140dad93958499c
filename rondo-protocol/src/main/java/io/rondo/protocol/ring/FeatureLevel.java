package io.rondo.protocol.ring;

/**
 * The newest release whose commands, messages, stored formats and syntax the cluster may use. It rises once every node runs a newer
 * release, and never falls. A coordinator reads it. A command must not, because its replicas learn of a rise at different times.
 *
 * @param raisedMicros the cluster time at which the rise was proposed, or 0 if the cluster has not risen to this level. A node
 *     that has yet to learn of the rise still coordinates at the previous level after this time.
 * @param epoch that of the first topology with this level, or 0 if the cluster has not risen to it
 */
public record FeatureLevel(int release, long raisedMicros, int epoch) {
    public static final int RELEASE_0_6 = 2;
    public static final int RELEASE_0_7 = 3;

    /** The level while nodes of release 0.6.0 may remain. */
    public static final FeatureLevel PREVIOUS = new FeatureLevel(RELEASE_0_6, 0);

    /** The level of a cluster that this release has founded. */
    public static final FeatureLevel LATEST = new FeatureLevel(RELEASE_0_7, 0);

    public FeatureLevel(int release, long raisedMicros) {
        this(release, raisedMicros, 0);
    }

    /** Whether a transaction of {@code txnEpoch} ignores garbage. All engines that know that epoch agree on it. */
    public boolean hidesExpiredRows(int txnEpoch) {
        return supportsRelease07() && txnEpoch >= epoch;
    }

    public boolean supportsRelease07() {
        return release >= RELEASE_0_7;
    }

    /** Whether the cluster was founded at this level, so that no node has coordinated at a lower one. */
    public boolean isFoundingLevel() {
        return supportsRelease07() && raisedMicros == 0;
    }

    /** The version of {@code release}, such as "0.7.0". */
    public static String formatRelease(int release) {
        return "0." + (release + 4) + ".0";
    }
}
