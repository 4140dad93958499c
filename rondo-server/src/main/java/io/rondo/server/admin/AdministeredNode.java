package io.rondo.server.admin;

import io.rondo.cql.request.RoleCommands;
import io.rondo.membership.state.AdminResult;
import io.rondo.server.archive.ArchiveService;
import io.rondo.server.backup.BackupService;
import io.rondo.server.backup.RestoreService;
import io.rondo.server.config.LiveSettings;
import io.rondo.server.metrics.NodeStatus;
import io.rondo.server.restore.ArchiveRestoreService;
import java.util.Optional;

/** The parts of a node that appear after its HTTP port opens. Thread-safe. */
public interface AdministeredNode {
    /** Blocks until the event loops have answered. */
    NodeStatus getStatus();

    /** Those of the node's own configuration, without the cluster's overrides. */
    LiveSettings getConfiguredSettings();

    /** Empty until the node serves clients, and if they need not log in. */
    Optional<RoleCommands> findRoleCommands();

    /** Empty until the node serves clients. */
    Optional<ActivityService> findActivityService();

    /** Empty until the engines have started. */
    Optional<BackupService> findBackupService();

    /** Empty until the engines have started. */
    Optional<RestoreService> findRestoreService();

    /** Empty until the engines have started. */
    Optional<ArchiveRestoreService> findArchiveRestoreService();

    /** Empty until the engines have started. */
    Optional<ArchiveService> findArchiveService();

    /** Empty until the engines have started. */
    Optional<CopyComparison> findCopyComparison();

    /** Present while the node waits for proof that its disk is current. Blocks until the control loop has answered. */
    Optional<String> findDiskWaitReason();

    /** Ends that wait. Call on the membership thread. */
    AdminResult confirmDisk();
}
