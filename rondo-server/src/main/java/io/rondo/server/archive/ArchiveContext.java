package io.rondo.server.archive;

import io.rondo.archive.format.Archive;
import io.rondo.membership.Membership;
import io.rondo.protocol.ring.ArchiveConfig;
import io.rondo.server.routing.EngineGroup;
import io.rondo.storage.budget.BackgroundBudget;
import java.nio.file.Path;

/** What the tasks of one archive on one node share. */
record ArchiveContext(
        Archive archive,
        ArchiveConfig config,
        int nodeId,
        EngineGroup engines,
        Membership membership,
        OwnerCheck ownerCheck,
        Path directory,
        BackgroundBudget budget) {
    long getClusterMicros() {
        return membership.getClock().getClusterMicros();
    }
}
