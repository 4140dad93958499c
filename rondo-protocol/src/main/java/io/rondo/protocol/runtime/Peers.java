package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Network;
import io.rondo.protocol.message.Accepted;
import io.rondo.protocol.message.CommandResults;
import io.rondo.protocol.message.ForwardedResult;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.OutcomeStored;
import io.rondo.protocol.message.Ping;
import io.rondo.protocol.message.Pong;
import io.rondo.protocol.message.ProbeReply;
import io.rondo.protocol.message.ProposalReport;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.txn.Notice;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records the requests to and responses from each peer, and sends all pings. {@link FailureDetector}, {@link RoundTrips} and
 * {@link FlowControl} interpret the records. A peer is pinged only while it is in use or owes a response.
 */
public final class Peers {
    static final int PING_INTERVAL_IN_TIMEOUTS = 2;

    /** The pings of many engines would otherwise keep a slow peer saturated. */
    private static final int PING_INTERVAL_IN_QUEUE_DELAYS = 4;

    private final Address self;
    private final Settings settings;
    private final Scheduler scheduler;
    private final Network network;
    private final IntPredicate isRingMember;
    private final QueueDelay queueDelay;
    private @Nullable Peer[] peersByNodeId = {};

    public Peers(Address self, Settings settings, Scheduler scheduler, Network network, IntPredicate isRingMember) {
        this.self = self;
        this.settings = settings;
        this.scheduler = scheduler;
        this.network = network;
        this.isRingMember = isRingMember;
        this.queueDelay = new QueueDelay(settings.getMaxTimeoutMicros());
    }

    void onRequest(int nodeId, int creditCount) {
        if (nodeId != self.nodeId()) {
            Peer peer = getPeer(nodeId);
            long nowMicros = scheduler.getNowMicros();
            peer.unansweredSinceMicros = Math.min(peer.unansweredSinceMicros, nowMicros);
            peer.window.addRequest(creditCount);
            if (peer.window.isFull() && peer.mayGrow) {
                peer.mayGrow = false;
                peer.nextPingMicros = nowMicros;
            }
            pingIfDue(peer, nowMicros);
        }
    }

    /** Returns whether {@code reply} has opened a full window. */
    public boolean onReply(int nodeId, Message.Reply reply) {
        Peer peer = getPeer(nodeId);
        peer.unansweredSinceMicros = Peer.NEVER;
        if (reply instanceof ProposalReport report) {
            long nowMicros = scheduler.getNowMicros();
            peer.reportDelay.addOwnDelay(nowMicros - report.query().sentMicros(), nowMicros);
        }
        boolean wasFull = peer.window.isFull();
        if (reply instanceof Vote
                || reply instanceof ProbeReply
                || reply instanceof ForwardedResult
                || reply instanceof CommandResults
                || reply instanceof OutcomeStored
                || reply instanceof Accepted) {
            peer.window.acknowledgeRequest();
        }
        return wasFull && !peer.window.isFull();
    }

    public void onPong(int nodeId, Pong pong) {
        Peer peer = getPeer(nodeId);
        long nowMicros = scheduler.getNowMicros();
        // It answers a ping from before a reboot, and would make all later pongs look outdated.
        if (pong.sentMicros() > nowMicros) {
            return;
        }
        peer.window.acknowledgePing(pong.sentMicros());
        peer.roundTrip.addSample(pong.sentMicros(), nowMicros);
        if (pong.sentMicros() >= peer.lastAnsweredPingMicros) {
            peer.queueMicros = pong.queueMicros();
            peer.receivedRequestCount = pong.requestCount();
            setCredit(peer, Math.min(pong.credit(), settings.limits().maxCredit()));
        }
        // If the peer has been saturated since the first ping, its lowest round trip is no network distance.
        long distanceMicros =
                Math.min(peer.roundTrip.getLowestMicros(), settings.limits().longWaitMicros());
        queueDelay.addPeerDelay(nodeId, nowMicros - pong.sentMicros() - distanceMicros, nowMicros);
        peer.lastAnsweredPingMicros = Math.max(peer.lastAnsweredPingMicros, pong.sentMicros());
        // A peer that responds is sampled often, so that a timeout inflated by a fault recovers within a second.
        // At an idle peer, overlapping pings would cause each other forever.
        if (!peer.window.hasPendingPing() || peer.window.hasPendingRequest()) {
            advanceNextPing(peer);
        }
        startPingTimer(peer, nowMicros);
    }

    /** Records the delay of the current poll, which was due at {@code dueMicros}. */
    public void recordPoll(long dueMicros) {
        long nowMicros = scheduler.getNowMicros();
        if (dueMicros < nowMicros) {
            queueDelay.addOwnDelay(nowMicros - dueMicros, nowMicros);
        }
    }

    /** The queueing delay in the last pong of {@code nodeId}, or 0 if that is outdated. */
    long getReportedQueueMicros(int nodeId) {
        Peer peer = findPeer(nodeId);
        long sinceMicros = scheduler.getNowMicros() - settings.requestTimeoutMicros();
        return peer != null && peer.roundTrip.hasSampleSince(sinceMicros) ? peer.queueMicros : 0;
    }

    /** See {@link QueueDelay}. */
    long getQueueDelayMicros() {
        return queueDelay.getPeakMicros(scheduler.getNowMicros());
    }

    /** Makes {@code nodeId} suspected at once. */
    public void onUnreachable(int nodeId) {
        Peer peer = getPeer(nodeId);
        long nowMicros = scheduler.getNowMicros();
        peer.unansweredSinceMicros =
                Math.min(peer.unansweredSinceMicros, nowMicros - peer.roundTrip.getTimeoutMicros() - 1);
        startPingTimer(peer, nowMicros);
    }

    public void onRestart(Notice notice) {
        Peer peer = getPeer(notice.nodeId());
        peer.incarnation = Math.max(peer.incarnation, notice.incarnation());
        if (peer.unansweredSinceMicros != Peer.NEVER) {
            advanceNextPing(peer, 0);
            pingIfDue(peer.nodeId);
        }
    }

    /** Pings {@code nodeId}, unless the last ping was too recent. */
    void pingIfDue(int nodeId) {
        if (nodeId != self.nodeId()) {
            pingIfDue(getPeer(nodeId), scheduler.getNowMicros());
        }
    }

    /** The same with the shortest interval, so that a lost ping does not cost an inflated timeout. */
    void pingUrgently(int nodeId) {
        Peer peer = getPeer(nodeId);
        advanceNextPing(peer);
        pingIfDue(nodeId);
    }

    long getMaxPingBackoffMicros() {
        return settings.getMaxTimeoutMicros() / 2;
    }

    @Nullable
    Peer findPeer(int nodeId) {
        return nodeId < peersByNodeId.length ? peersByNodeId[nodeId] : null;
    }

    Stream<Peer> streamPeers() {
        return Arrays.stream(peersByNodeId).filter(Objects::nonNull);
    }

    Peer getPeer(int nodeId) {
        Peer peer = findPeer(nodeId);
        return peer != null ? peer : addPeer(nodeId);
    }

    private Peer addPeer(int nodeId) {
        Peer peer = new Peer(
                nodeId,
                new RequestWindow(settings.limits().minCredit()),
                new RoundTripEstimator(settings.minRetryMicros(), settings.getMaxTimeoutMicros()),
                new QueueDelay(settings.getMaxTimeoutMicros()));
        peer.queueMicros = settings.limits().targetDelayMicros() / PING_INTERVAL_IN_QUEUE_DELAYS;
        peersByNodeId = Arrays.copyOf(peersByNodeId, Math.max(peersByNodeId.length, nodeId + 1));
        peersByNodeId[nodeId] = peer;
        return peer;
    }

    /** The window also has room for the requests that are in transit at the granted rate. */
    private void setCredit(Peer peer, int credit) {
        // The minimum follows a change of the distance, but takes seconds to reach a long one.
        long transitMicros =
                Math.max(peer.roundTrip.getMinimumMicros(), peer.roundTrip.getLowestMicros() - peer.queueMicros);
        long capacity = credit + credit * transitMicros / settings.limits().targetDelayMicros();
        peer.mayGrow = capacity >= 2 * peer.window.getCapacity() && capacity > 0;
        peer.window.setCapacity(capacity);
    }

    /** The interval starts at the last ping sent. From the ping answered, every late or duplicate pong would cause a new ping. */
    private void advanceNextPing(Peer peer) {
        advanceNextPing(peer, getPingBackoffMicros(peer));
    }

    /** Unanswered pings are usually queued, and the pings of many engines at the shortest interval would keep that queue full.
     * After a long silence, requests are refused without a wait, so the return of the peer must be noticed at once.
     */
    private long getPingBackoffMicros(Peer peer) {
        long ageMicros = peer.window.getPingAgeMicros(peer.lastPingMicros);
        long maxTimeoutMicros = settings.getMaxTimeoutMicros();
        return ageMicros >= (FailureDetector.LONG_SILENCE_IN_MAX_TIMEOUTS - 1) * maxTimeoutMicros
                ? 0
                : Math.max(
                        Math.min(ageMicros, getMaxPingBackoffMicros()),
                        Math.min(PING_INTERVAL_IN_QUEUE_DELAYS * peer.queueMicros, maxTimeoutMicros));
    }

    private void advanceNextPing(Peer peer, long backoffMicros) {
        long dueMicros =
                peer.lastPingMicros + Math.max(PING_INTERVAL_IN_TIMEOUTS * settings.minRetryMicros(), backoffMicros);
        if (dueMicros < peer.nextPingMicros) {
            peer.nextPingMicros = dueMicros;
            peer.pingTimer.cancel();
        }
    }

    private void pingIfDue(Peer peer, long nowMicros) {
        if (nowMicros >= peer.nextPingMicros) {
            peer.unansweredSinceMicros = Math.min(peer.unansweredSinceMicros, nowMicros);
            peer.lastPingMicros = nowMicros;
            peer.nextPingMicros = nowMicros
                    + Math.max(
                            PING_INTERVAL_IN_TIMEOUTS * peer.roundTrip.getTimeoutMicros(), getPingBackoffMicros(peer));
            peer.window.addPing(nowMicros);
            network.send(peer.nodeId, Network.ROUTED, new Ping(self.loopIndex(), nowMicros));
        }
        startPingTimer(peer, nowMicros);
    }

    private void startPingTimer(Peer peer, long nowMicros) {
        if (!peer.pingTimer.isScheduled()) {
            peer.pingTimer = scheduler.schedule(peer.nextPingMicros - nowMicros, () -> onPingTimer(peer));
        }
    }

    /** A suspected peer, or one with a full window, gets no requests, so only a ping can end that state. */
    private void onPingTimer(Peer peer) {
        long nowMicros = scheduler.getNowMicros();
        if (!isRingMember.test(peer.nodeId)) {
            peersByNodeId[peer.nodeId] = null;
        } else if (peer.unansweredSinceMicros != Peer.NEVER || peer.window.hasPendingPing() || peer.window.isFull()) {
            pingIfDue(peer, nowMicros);
        }
    }
}
