package io.rondo.cql;

import io.rondo.protocol.ring.FeatureLevel;

/** Refuses the syntax that nodes of the previous release cannot plan or execute. */
public final class Features {
    private Features() {}

    /**
     * Throws {@code Invalid} unless {@code level} is that of this release.
     *
     * @param featureName starts the error message, such as "RETURNING"
     */
    public static void checkAvailable(FeatureLevel level, String featureName) {
        if (!level.supportsRelease07()) {
            throw CqlException.invalid(featureName + " requires release 0.7.0 on every node, but the feature level is "
                    + FeatureLevel.formatRelease(level.release()) + "; finish the rolling upgrade first");
        }
    }
}
