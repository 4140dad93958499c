package io.rondo.membership.fake;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.Membership;
import io.rondo.membership.MembershipConfig;
import io.rondo.membership.host.FileStore;
import io.rondo.membership.host.MembershipHost;
import io.rondo.membership.host.MembershipListener;
import io.rondo.membership.host.SystemClock;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.ClusterStateCodec;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeDescriptor;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One address with its disk, its clock and the membership process that runs there. */
public final class FakeNode implements FileStore, SystemClock, MembershipListener {
    public final Map<String, byte[]> files = new HashMap<>();
    public final List<String> warnings = new ArrayList<>();
    public final List<String> livenessEvents = new ArrayList<>();
    public NodeDescriptor descriptor;
    public Membership membership;
    public long skewMicros;
    public long uptimeOffsetMicros;
    public int replacedNodeId;
    public long planningMicros;
    /** Whether copies and drains make no progress. */
    public boolean isStalled;

    /** Whether every range reports an unfinished copy. */
    public boolean hasPartialCopies;

    /** The highest timestamp up to which a range reports that it is complete. */
    public long maxCompleteMicros = Long.MAX_VALUE;

    /** Runs while a write of a file is not yet durable. */
    public Runnable beforeWrite = () -> {};

    /** Whether the node can use the database while it is not isolated. */
    public boolean hasDatabase = true;

    /** Whether the kernel counts suspensions. It does not if a hypervisor pauses the machine. */
    public boolean countsSuspensions;

    /** Whether the archive's store lacks a part of the log that this node has. */
    public boolean hasSpooledLog;

    public boolean isRemoved;
    /** Keeps the node running after its removal. */
    public boolean isDraining;
    /** The last epoch that the engines were given. */
    public int installedEpoch;
    /** Replaces the seeds of the cluster, unless it is empty. */
    public List<Address> seeds = List.of();

    public int nodeId;
    public int incarnation;
    public ResponseStatus responseStatus = ResponseStatus.SENT;

    private final FakeCluster cluster;
    private FakeEngines engines;
    private int bootCount;
    private long suspendedMicros;
    private long startMicros;
    private long nextPollMicros;
    private boolean isSuspended;

    FakeNode(FakeCluster cluster, NodeDescriptor descriptor) {
        this.cluster = cluster;
        this.descriptor = descriptor;
    }

    public void start() {
        kill();
        startMicros = getUptimeMicros();
        nextPollMicros = Long.MAX_VALUE;
        isRemoved = false;
        Membership[] process = new Membership[1];
        MembershipHost host = new MembershipHost(
                task -> cluster.events.schedule(0, () -> runIn(process[0], task)),
                task -> cluster.events.schedule(planningMicros, task),
                this,
                cluster.random.split(),
                (address, message) -> cluster.send(this, address, message),
                this,
                cluster.database.connect(() -> hasDatabase && !cluster.isolatedNodes.contains(this)),
                callback -> callback.accept(engines.getStatuses(isStalled, hasPartialCopies, maxCompleteMicros)),
                this);
        process[0] = new Membership(
                host,
                new MembershipConfig(
                        descriptor,
                        seeds.isEmpty() ? cluster.getSeeds() : seeds,
                        replacedNodeId,
                        FakeCluster.MAX_LEARNERS_PER_NODE));
        membership = process[0];
        run(() -> {});
    }

    public void kill() {
        membership = null;
        engines = null;
    }

    /** Ends the process and the boot of the machine. */
    public void losePower() {
        kill();
        bootCount++;
    }

    public void wipe() {
        kill();
        files.clear();
    }

    /** Stops the process and its monotonic clock for {@code durationMicros}. */
    public void suspend(long durationMicros) {
        isSuspended = true;
        cluster.events.schedule(durationMicros, () -> {
            isSuspended = false;
            uptimeOffsetMicros -= durationMicros;
            suspendedMicros += countsSuspensions ? durationMicros : 0;
            run(() -> nextPollMicros = Long.MAX_VALUE);
        });
    }

    public boolean isRunning() {
        return membership != null;
    }

    public boolean isReady() {
        return engines != null;
    }

    public Address getAddress() {
        return descriptor.address();
    }

    /** Runs {@code task} on the membership thread. */
    public void run(Runnable task) {
        runIn(membership, task);
    }

    private void runIn(Membership process, Runnable task) {
        if (process == null || process != membership || isSuspended) {
            return;
        }
        task.run();
        long deadlineMicros = process.poll();
        if (deadlineMicros < nextPollMicros) {
            nextPollMicros = deadlineMicros;
            cluster.events.schedule(deadlineMicros - getMonotonicMicros(), () -> {
                if (nextPollMicros == deadlineMicros) {
                    runIn(process, () -> nextPollMicros = Long.MAX_VALUE);
                }
            });
        }
    }

    @Override
    public byte[] read(String name) {
        return files.get(name);
    }

    @Override
    public void write(String name, byte[] contents) {
        beforeWrite.run();
        files.put(name, contents);
    }

    @Override
    public long getWallMicros() {
        return cluster.getTrueMicros() + skewMicros;
    }

    @Override
    public long getMonotonicMicros() {
        return getUptimeMicros() - startMicros;
    }

    @Override
    public String getBootId() {
        return Integer.toString(bootCount);
    }

    @Override
    public long getSuspendedMicros() {
        return suspendedMicros;
    }

    @Override
    public long getUptimeMicros() {
        return cluster.events.getNowMicros() + uptimeOffsetMicros;
    }

    @Override
    public void onReady(ClusterState state, int newNodeId, int newIncarnation) {
        assertThat(engines).isNull();
        nodeId = newNodeId;
        incarnation = newIncarnation;
        engines = new FakeEngines(cluster, nodeId, state.topology());
        recordRegisteredState();
    }

    @Override
    public void onStateChange(ClusterState state) {
        installedEpoch = state.getEpoch();
        engines.setTopology(state.topology());
        recordRegisteredState();
    }

    private void recordRegisteredState() {
        cluster.checker.recordState(ClusterStateCodec.decode(
                membership.getRegister(RegisterName.CLUSTER).getCached()));
    }

    @Override
    public void onLivenessChange(Node node, boolean isUp) {
        if (!isUp || !livenessEvents.isEmpty()) {
            livenessEvents.add(node.id() + (isUp ? " up" : " down"));
        }
    }

    @Override
    public void runIfLogUploaded(Runnable action) {
        if (!hasSpooledLog) {
            action.run();
        }
    }

    @Override
    public void onRemoved() {
        isRemoved = true;
        if (!isDraining) {
            kill();
        }
    }

    @Override
    public void onWarning(String message) {
        warnings.add(message);
    }

    @Override
    public void fetchResponseStatus(WriteOrigin origin, Consumer<ResponseStatus> callback) {
        callback.accept(responseStatus);
    }
}
