package io.rondo.simulator.ring;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.api.CommandDecoder;
import io.rondo.protocol.api.DiskEvidence;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.ring.ArchiveConfig;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.ring.Loss;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Topology;
import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.cluster.ControlPlane;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.cluster.NodeContext;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.cluster.Packet;
import io.rondo.simulator.core.Parameters;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.cql.CqlWorkload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A control plane without gossip or clock correction. The node ID is the machine number, and the engines read the
 * machine's clock with all its skew, which is harsher than production.
 */
public final class StaticRing implements ControlPlane {
    private final Map<Integer, Topology> topologiesByNodeId = new HashMap<>();
    private final Map<Integer, Integer> incarnationsByNodeId = new HashMap<>();
    private final Map<Integer, DiskEvidence> evidenceByNodeId = new HashMap<>();
    private final Topology initialTopology;
    private Topology topology;
    private CommandDecoder commandDecoder = CqlWorkload::decodeCommand;
    private boolean mayHaveLegacyTimestamps;

    public StaticRing(Topology initialTopology) {
        this.initialTopology = initialTopology;
        this.topology = initialTopology;
    }

    /** Places each range on random nodes. */
    public static StaticRing createRandom(Parameters parameters, SeededRandom random) {
        List<Placement> placements = new ArrayList<>();
        for (int range = 0; range < parameters.ranges().getCount(); range++) {
            int[] nodeIds = random.ints(1, parameters.nodeCount() + 1)
                    .distinct()
                    .limit(parameters.replicationFactor())
                    .toArray();
            placements.add(Placement.createStable(1, NodeSet.of(nodeIds)));
        }
        return new StaticRing(new Topology(1, parameters.ranges(), List.copyOf(placements)));
    }

    @Override
    public void onProcessStart(NodeProcess process) {
        int nodeId = process.getMachine().getNumber();
        NodeContext context = new NodeContext(
                nodeId,
                incarnationsByNodeId.merge(nodeId, 1, Integer::sum),
                new MachineClock(process, mayHaveLegacyTimestamps),
                commandDecoder,
                (peerNodeId, _) -> fetchTopology(process, peerNodeId),
                _ -> {});
        process.startEngines(context, getKnownTopology(nodeId), evidenceByNodeId.remove(nodeId));
    }

    @Override
    public Topology getTopology() {
        return topology;
    }

    @Override
    public void setArchive(Cluster cluster, ArchiveConfig.@Nullable Options options) {
        topology =
                topology.createSuccessor(options == null ? null : new ArchiveConfig(topology.epoch() + 1, 0, options));
        cluster.getMachines().forEach(machine -> install(machine, topology));
    }

    @Override
    public boolean isSettled() {
        return true;
    }

    @Override
    public boolean isPeriodic(Message message) {
        return false;
    }

    /** Applies to the processes that start from now on. */
    public void setCommandDecoder(CommandDecoder commandDecoder) {
        this.commandDecoder = commandDecoder;
    }

    /** Makes the next start of {@code nodeId} one without a marker. */
    public void setDiskEvidence(int nodeId, DiskEvidence evidence) {
        evidenceByNodeId.put(nodeId, evidence);
    }

    /** Lets the engines that start from now on rebase their ranges, which needs right clocks. */
    public void openRebaseWindow() {
        mayHaveLegacyTimestamps = true;
    }

    /** Creates the next epoch, in which {@code range} has {@code placement}. No node knows it yet. */
    public void publish(int range, Placement placement) {
        List<Placement> placements = new ArrayList<>(topology.placements());
        placements.set(range, placement);
        topology = new Topology(
                topology.epoch() + 1,
                topology.ranges(),
                List.copyOf(placements),
                topology.losses(),
                topology.clockGaps(),
                topology.featureLevel(),
                topology.archive());
    }

    /** Creates the next epoch, which has a clock gap without a length. No node knows it yet. */
    public void publishClockGap() {
        int epoch = topology.epoch() + 1;
        topology = new Topology(
                epoch,
                topology.ranges(),
                topology.placements(),
                topology.losses(),
                topology.clockGaps().appendGaps(List.of(ClockGaps.Gap.createAnnouncement(epoch, 0, 0))),
                topology.featureLevel(),
                topology.archive());
    }

    /** Creates the epoch of {@code loss}, in which {@code survivorId} alone has its ranges. No node knows it yet. */
    public void publishLoss(Loss loss, int survivorId) {
        List<Placement> placements = new ArrayList<>(topology.placements());
        loss.ranges().stream()
                .forEach(range -> placements.set(range, Placement.createStable(loss.epoch(), NodeSet.of(survivorId))));
        List<Loss> losses =
                Stream.concat(topology.losses().stream(), Stream.of(loss)).toList();
        topology = new Topology(loss.epoch(), topology.ranges(), List.copyOf(placements), losses);
    }

    /** Gives {@code newTopology} to {@code machine}, unless it knows that epoch. */
    public void install(Machine machine, Topology newTopology) {
        if (newTopology.epoch() > getKnownTopology(machine.getNumber()).epoch()) {
            topologiesByNodeId.put(machine.getNumber(), newTopology);
            NodeProcess process = machine.getProcess();
            if (process != null) {
                process.setTopology(newTopology);
            }
        }
    }

    private void fetchTopology(NodeProcess process, int peerNodeId) {
        Cluster cluster = process.getCluster();
        Topology peerTopology = getKnownTopology(peerNodeId);
        Packet packet = new Packet(requireNonNull(cluster.findMachine(peerNodeId)), process.getMachine(), peerTopology);
        cluster.getNetwork().send(packet, () -> install(process.getMachine(), peerTopology));
    }

    private Topology getKnownTopology(int nodeId) {
        return topologiesByNodeId.getOrDefault(nodeId, initialTopology);
    }

    private record MachineClock(NodeProcess process, boolean mayHaveLegacyTimestamps) implements Clock {
        @Override
        public long getClusterMicros() {
            return process.getMachine().getWallMicros();
        }

        @Override
        public long getTtlDelayMicros() {
            return process.getMachine().getTtlDelayMicros();
        }

        @Override
        public long getMonotonicMicros() {
            return process.getMonotonicMicros();
        }
    }
}
