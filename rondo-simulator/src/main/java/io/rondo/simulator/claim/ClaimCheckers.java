package io.rondo.simulator.claim;

import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Topology;
import io.rondo.simulator.check.ProtocolChecker;
import io.rondo.simulator.core.Trace;
import java.util.List;
import java.util.function.Consumer;

/** All {@link ClaimChecker}s of a run. */
public final class ClaimCheckers {
    private final Quorums quorums;
    private List<ClaimChecker> checkers;

    public ClaimCheckers(Ranges ranges, ProtocolChecker decisions, Trace trace) {
        quorums = new Quorums(ranges);
        MemberVotes memberVotes = new MemberVotes();
        ReceivedRequests requests = new ReceivedRequests();
        checkers = List.of(
                requests,
                memberVotes,
                new DurabilityChecker(trace),
                new PromiseChecker(ranges, quorums, requests, trace),
                new WitnessChecker(ranges, quorums, requests, decisions, trace),
                new QuorumChecker(quorums, memberVotes, decisions, trace),
                new BarrierChecker(quorums, trace),
                new WatermarkChecker(ranges, quorums, decisions, trace),
                new NoticeChecker(ranges, quorums, memberVotes, decisions, trace),
                new RowChecker(ranges, decisions, trace));
    }

    /** Call before an engine learns {@code topology}. A recovery with data loss voids the claims, and ends the checks. */
    public void addTopology(Topology topology) {
        quorums.addTopology(topology);
        if (!topology.losses().isEmpty()) {
            stopChecks();
        }
    }

    public void stopChecks() {
        checkers = List.of();
    }

    public void reportStep(Consumer<ClaimChecker> step) {
        checkers.forEach(step);
    }
}
