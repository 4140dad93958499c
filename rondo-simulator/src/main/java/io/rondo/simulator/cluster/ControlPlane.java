package io.rondo.simulator.cluster;

import io.rondo.protocol.message.Message;
import io.rondo.protocol.ring.ArchiveConfig;
import io.rondo.protocol.ring.Topology;
import org.jspecify.annotations.Nullable;

/** Supplies nodes with their identity, topology and cluster time. */
public interface ControlPlane {
    /** Starts the control code of a new process, which calls {@link NodeProcess#startEngines} when it is ready. */
    void onProcessStart(NodeProcess process);

    /** The newest topology that any node knows. */
    Topology getTopology();

    /** Starts the archive, or stops it if {@code options} is null. Returns once every running node knows that. */
    void setArchive(Cluster cluster, ArchiveConfig.@Nullable Options options);

    /** Whether every ring change has finished. */
    boolean isSettled();

    /** Whether the control plane makes the engines of an idle cluster send messages like {@code message}. */
    boolean isPeriodic(Message message);
}
