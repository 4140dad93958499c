package io.rondo.protocol.replica;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.HealthReport;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.FailureDetector;
import io.rondo.protocol.runtime.HealthReports;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.Outbox;

/**
 * Passes a coordinator's decisions and outcomes on to the replicas that it cannot reach. They would otherwise fetch each after a
 * timeout. See journal/sick-nodes.md.
 */
public final class DecisionRelay {
    private final Identity self;
    private final Ring ring;
    private final HealthReports reports;
    private final FailureDetector failureDetector;
    private final Outbox outbox;
    private final Observer observer;

    public DecisionRelay(
            Identity self,
            Ring ring,
            HealthReports reports,
            FailureDetector failureDetector,
            Outbox outbox,
            Observer observer) {
        this.self = self;
        this.ring = ring;
        this.reports = reports;
        this.failureDetector = failureDetector;
        this.outbox = outbox;
        this.observer = observer;
    }

    /** Only the coordinator's own message is relayed, so a copy is never copied again. */
    public void relayDecision(Address sender, Message.ForTransaction decision) {
        if (sender.nodeId() != decision.id().getNodeId() || sender.nodeId() == self.getNodeId()) {
            return;
        }
        for (long token : decision.getDestinationTokens()) {
            int range = ring.getRange(token);
            NodeSet voters = self.ownsRange(range) ? ring.getShards(range).voters() : NodeSet.EMPTY;
            for (int index = 0; index < voters.size(); index++) {
                if (isUnreachable(voters.get(index), sender)
                        && isFirstCommonToken(token, decision.getDestinationTokens(), voters.get(index))) {
                    observer.countEvent(Event.DECISION_RELAYED);
                    outbox.send(voters.get(index), decision);
                }
            }
        }
    }

    private boolean isUnreachable(int nodeId, Address sender) {
        HealthReport report = reports.findReport(nodeId);
        return report != null
                && !report.silentNodeIds().isEmpty()
                && report.silentNodeIds().contains(sender.nodeId())
                && !failureDetector.isClusterSaturated();
    }

    /** The owner of that token sends the one copy of this node. */
    private boolean isFirstCommonToken(long token, long[] tokens, int nodeId) {
        for (long candidate : tokens) {
            NodeSet voters = ring.getShards(ring.getRange(candidate)).voters();
            if (voters.contains(nodeId) && voters.contains(self.getNodeId())) {
                return candidate == token;
            }
        }
        return false;
    }
}
