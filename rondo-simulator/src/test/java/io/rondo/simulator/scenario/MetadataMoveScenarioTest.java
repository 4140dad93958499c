package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Scenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ranges;
import io.rondo.simulator.check.ProtocolChecker;
import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.ring.MembershipRing;
import io.rondo.testing.KnownBug;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A move of the metadata range, with the production control plane. */
class MetadataMoveScenarioTest {
    private static final long TIMEOUT_MICROS = 120 * SECOND;

    private final Ranges ranges = new Ranges(2);
    private final Environment environment =
            Environment.create(Scenario.createParameters(3, 3, ranges, Long.MAX_VALUE), new SeededRandom(1), null);
    private final MembershipRing ring = new MembershipRing(environment);
    private final Cluster cluster = new Cluster(environment, ring, new ProtocolChecker(ranges, environment.trace()));

    @Test
    void jointPhaseEndsWhileTheOldReplicasHaveAMajority() {
        startMachines(3);
        ring.initialize(cluster);
        startMachines(3);
        assertThat(environment.queue().runUntil(this::isJoint, TIMEOUT_MICROS)).isTrue();
        Placement joint = getMetadataPlacement();
        List<Machine> founderAndJoiner = cluster.getServingProcesses().stream()
                .filter(process -> process.getNodeId() == 3
                        || (joint.target().contains(process.getNodeId())
                                && !joint.source().contains(process.getNodeId())))
                .map(NodeProcess::getMachine)
                .toList();
        assertThat(founderAndJoiner).hasSize(2);
        founderAndJoiner.forEach(machine -> machine.crash(Machine.CrashKind.KILL));

        boolean hasEnded = environment.queue().runUntil(() -> !isJoint(), TIMEOUT_MICROS);

        KnownBug.expectFailure("K25", () -> assertThat(hasEnded).isTrue());
        founderAndJoiner.getFirst().start();
        assertThat(environment.queue().runUntil(() -> !isJoint(), TIMEOUT_MICROS))
                .isTrue();
    }

    private void startMachines(int machineCount) {
        Stream.generate(cluster::addMachine).limit(machineCount).toList().forEach(Machine::start);
    }

    private Placement getMetadataPlacement() {
        return ring.getTopology().getPlacement(ranges.getMetadataRange());
    }

    private boolean isJoint() {
        return getMetadataPlacement().phase() == Placement.Phase.JOINT;
    }
}
