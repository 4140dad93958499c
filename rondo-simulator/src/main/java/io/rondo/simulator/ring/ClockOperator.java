package io.rondo.simulator.ring;

import io.rondo.membership.Membership;
import io.rondo.membership.clock.StepMode;
import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.core.Trace;
import java.util.List;
import java.util.OptionalLong;

/** Acts as an operator who removes the lag of an uncounted outage in many steps, at random times while the wall clocks are right. */
public final class ClockOperator {
    private static final long SECOND_MICROS = 1_000_000;

    private static final long MAX_OUTAGE_MICROS = 36_000 * SECOND_MICROS;
    private static final long RESTART_MICROS = 12 * SECOND_MICROS;
    private static final int STEP_COUNT = 20;

    private final Cluster cluster;
    private final MembershipRing ring;
    private final Environment environment;
    private final SeededRandom random;

    public ClockOperator(Cluster cluster, MembershipRing ring) {
        this.cluster = cluster;
        this.ring = ring;
        this.environment = cluster.getEnvironment();
        this.random = environment.random().split();
    }

    public void rebootAllAfterOutage() {
        cluster.getMachines().forEach(machine -> machine.crash(Machine.CrashKind.POWER_LOSS));
        environment.queue().runFor(random.nextLogUniform(2 * SECOND_MICROS, MAX_OUTAGE_MICROS));
        cluster.getMachines().forEach(Machine::start);
        environment.queue().runFor(RESTART_MICROS);
    }

    public void scheduleSteps(long durationMicros) {
        for (int index = 0; index < STEP_COUNT; index++) {
            environment.queue().schedule(random.nextLong(durationMicros), () -> {
                List<MembershipNode> nodes = ring.getRunningNodes();
                if (!nodes.isEmpty()) {
                    random.choose(nodes).execute(this::requestStep);
                }
            });
        }
    }

    private void requestStep(Membership membership) {
        long trueMicros = Trace.START_WALL_MICROS + environment.getNowMicros();
        long lagMicros = trueMicros - membership.getClock().getClusterMicros();
        if (lagMicros > 0
                && ring.getFoundingOffsetMicros() == 0
                && cluster.getMachines().stream()
                        .allMatch(machine -> Math.abs(machine.getWallMicros() - trueMicros) < SECOND_MICROS)) {
            long targetMicros = trueMicros - lagMicros + random.nextLong(lagMicros) / 2;
            membership.stepClock(OptionalLong.of(targetMicros), StepMode.APPLY, result -> {
                environment.trace().log("ring", "clock step:", result);
                cluster.countEvent(ClockEvent.CLOCK_STEP_ACCEPTED, result.isAccepted() ? 1 : 0);
                cluster.countEvent(ClockEvent.CLOCK_STEP_REFUSED, result.isAccepted() ? 0 : 1);
            });
        }
    }

    private enum ClockEvent {
        CLOCK_STEP_ACCEPTED,
        CLOCK_STEP_REFUSED
    }
}
