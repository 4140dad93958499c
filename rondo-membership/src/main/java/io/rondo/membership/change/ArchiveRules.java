package io.rondo.membership.change;

import io.rondo.membership.state.AdminResult;
import io.rondo.protocol.ring.ArchiveConfig;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.ring.Topology;
import org.jspecify.annotations.Nullable;

/** When the archive may be started, changed and stopped. */
public final class ArchiveRules {
    private ArchiveRules() {}

    public static AdminResult checkStart(Topology topology, ArchiveConfig.Options options) {
        return checkStart(topology.featureLevel(), topology.archive(), options);
    }

    /** Starts the archive, or changes the periods and the spool size of the running one. */
    static AdminResult startArchive(StateEditor editor, ArchiveConfig.Options options, long nowMicros) {
        ArchiveConfig current = editor.findArchive();
        AdminResult result = checkStart(editor.getBase().getFeatureLevel(), current, options);
        if (result.isAccepted()) {
            editor.setArchive(
                    current == null
                            ? new ArchiveConfig(editor.getEpoch(), nowMicros, options)
                            : new ArchiveConfig(current.epoch(), current.startMicros(), options));
        }
        return result;
    }

    static AdminResult stopArchive(StateEditor editor) {
        editor.setArchive(null);
        return AdminResult.accept("the archive is stopped; its objects remain");
    }

    private static AdminResult checkStart(
            FeatureLevel level, @Nullable ArchiveConfig current, ArchiveConfig.Options options) {
        if (!level.supportsRelease07()) {
            return AdminResult.refuse("an archive needs release 0.7.0 or later on every node");
        } else if (options.retentionMicros() <= 0 || options.baseIntervalMicros() <= 0 || options.spoolBytes() <= 0) {
            return AdminResult.refuse("the retention, the base interval and the spool size must be positive");
        } else if (current != null
                && !(current.options().location().equals(options.location())
                        && current.options().keyFile().equals(options.keyFile()))) {
            return AdminResult.refuse(
                    "the cluster archives to %s; run 'rondo admin archive stop' before you change the location or the key file"
                            .formatted(current.options().location()));
        }
        return AdminResult.accept("the cluster archives to " + options.location());
    }
}
