package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;
import io.rondo.protocol.api.Health;
import io.rondo.protocol.message.Outlier;
import io.rondo.protocol.message.Ping;
import io.rondo.protocol.message.Pong;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ring;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Finds out whether other replicas would serve this engine's clients better. An engine cannot tell its own slowness from that of
 * all its peers, so the peers judge. It is slow only if each of them that responds reports it as an {@link Outlier}.
 * See journal/sick-nodes.md.
 */
public final class HealthCheck {
    private static final int OUTLIER_FACTOR = 8;

    private final Identity self;
    private final Ring ring;
    private final FailureDetector failureDetector;
    private final RoundTrips roundTrips;
    private final Outbox outbox;
    private final long minOutlierMicros;
    private final long maxSilenceMicros;

    /** The peers whose last pong came with a report, and the time of its ping. */
    private final Int2LongMap reportMicrosByNodeId = new Int2LongOpenHashMap();

    /** The peers to measure again. A ping in response to a ping could go on forever. */
    private final IntSet reportedNodeIds = new IntArraySet();

    private NodeSet otherReplicas = NodeSet.EMPTY;
    private int epoch;

    public HealthCheck(
            Identity self,
            Settings settings,
            Ring ring,
            FailureDetector failureDetector,
            RoundTrips roundTrips,
            Outbox outbox) {
        this.self = self;
        this.ring = ring;
        this.failureDetector = failureDetector;
        this.roundTrips = roundTrips;
        this.outbox = outbox;
        this.minOutlierMicros = settings.requestTimeoutMicros() / 30;
        this.maxSilenceMicros = settings.requestTimeoutMicros() / 3;
    }

    /** Call before the pong is sent. */
    public void reportIfOutlier(Address sender, Ping ping) {
        int nodeId = sender.nodeId();
        long latencyMicros = roundTrips.getLatencyMicros(nodeId);
        // A node that has always been distant is not impaired, and may have clients nearby.
        if (latencyMicros < Math.max(minOutlierMicros, OUTLIER_FACTOR * roundTrips.getLowestLatencyMicros(nodeId))
                || !roundTrips.hasRecentPing(nodeId)
                || !getOtherReplicas().contains(nodeId)) {
            return;
        }
        if (getOtherReplicas().stream()
                .mapToLong(roundTrips::getLatencyMicros)
                .anyMatch(micros -> micros > 0 && OUTLIER_FACTOR * micros < latencyMicros)) {
            reportedNodeIds.add(nodeId);
            outbox.send(sender, new Outlier(ping.sentMicros()));
        }
    }

    public void onOutlier(int nodeId, Outlier report) {
        reportMicrosByNodeId.put(nodeId, report.sentMicros());
    }

    public void onPong(int nodeId, Pong pong) {
        if (reportMicrosByNodeId.getOrDefault(nodeId, Long.MAX_VALUE) < pong.sentMicros()) {
            reportMicrosByNodeId.remove(nodeId);
        }
    }

    /** Pings the other replicas while there is any doubt, so that a later call has current reports. */
    public Health checkHealth() {
        reportedNodeIds.intStream().forEach(failureDetector::probeNode);
        reportedNodeIds.clear();
        NodeSet others = getOtherReplicas();
        int silentCount = 0;
        int reportCount = 0;
        long slowestMicros = 0;
        for (int index = 0; index < others.size(); index++) {
            int nodeId = others.get(index);
            if (failureDetector.getSilenceMicros(nodeId) > maxSilenceMicros) {
                silentCount++;
            } else if (reportMicrosByNodeId.containsKey(nodeId)) {
                reportCount++;
                slowestMicros = Math.max(slowestMicros, roundTrips.getLatencyMicros(nodeId));
            }
        }
        if (reportCount > 0 || silentCount == others.size()) {
            others.stream().forEach(failureDetector::probeNode);
        }
        if (silentCount == others.size()) {
            return silentCount == 0 ? Health.UNKNOWN : Health.ISOLATED;
        } else if (reportCount + silentCount < others.size() || reportCount <= silentCount) {
            return Health.GOOD;
        }
        long syncMicros = outbox.getExpectedSyncMicros();
        // A pong waits for up to two syncs.
        if (2 * syncMicros < minOutlierMicros) {
            return Health.SLOW;
        }
        // Two replicas with slow disks report each other, and the majority needs one of them.
        return syncMicros > OUTLIER_FACTOR * slowestMicros ? Health.SLOW_DISK : Health.GOOD;
    }

    private NodeSet getOtherReplicas() {
        if (epoch != ring.getEpoch()) {
            epoch = ring.getEpoch();
            NodeSet replicas = NodeSet.EMPTY;
            for (int range = self.getLoopIndex(); range < ring.getRanges().getCount(); range += self.getLoopCount()) {
                NodeSet voters = ring.getShards(range).voters();
                replicas = voters.contains(self.getNodeId()) ? replicas.union(voters) : replicas;
            }
            otherReplicas = NodeSet.of(replicas.stream()
                    .filter(nodeId -> nodeId != self.getNodeId())
                    .toArray());
        }
        return otherReplicas;
    }
}
