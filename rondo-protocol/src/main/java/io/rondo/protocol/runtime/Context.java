package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Host;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.Invalidate;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Topology;
import io.rondo.protocol.txn.TxnId;
import java.util.function.BiConsumer;

/** The host and the shared services of one engine. */
public final class Context {
    private final Host host;
    private final Settings settings;
    private final Ring ring;
    private final CachedClock clock;
    private final Scheduler scheduler;
    private final Peers peers;
    private final Outbox outbox;
    private final ResumeGuard resumeGuard;
    private final CongestionQueues congestionQueues = new CongestionQueues(this);
    private final BackoffSource backoffSource = new BackoffSource(this);
    private final Address address;
    private final BiConsumer<Address, Message> inbox;
    private long sequenceCount;

    /** {@code inbox} hands a message to the engine's own handlers. */
    public Context(Host host, Settings settings, Topology topology, BiConsumer<Address, Message> inbox) {
        this.host = host;
        this.settings = settings;
        this.ring = new Ring(topology);
        this.clock = new CachedClock(host.clock());
        this.scheduler = new Scheduler(clock);
        this.address = new Address(host.nodeId(), host.loopIndex());
        this.peers = new Peers(address, host.incarnation(), clock, host.network(), settings);
        this.outbox = new Outbox(host, settings, scheduler, peers);
        this.resumeGuard = new ResumeGuard(this, settings.requestTimeoutMicros());
        this.inbox = inbox;
    }

    public Host getHost() {
        return host;
    }

    public Settings getSettings() {
        return settings;
    }

    public Ring getRing() {
        return ring;
    }

    public CachedClock getClock() {
        return clock;
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public Peers getPeers() {
        return peers;
    }

    public Outbox getOutbox() {
        return outbox;
    }

    public ResumeGuard getResumeGuard() {
        return resumeGuard;
    }

    public BackoffSource getBackoffSource() {
        return backoffSource;
    }

    public CongestionQueues getCongestionQueues() {
        return congestionQueues;
    }

    public Observer getObserver() {
        return host.observer();
    }

    public int getNodeId() {
        return host.nodeId();
    }

    public boolean isSchemaStale(long schemaVersion) {
        return schemaVersion < host.schemaFence().getAsLong();
    }

    public long getNowMicros() {
        return clock.getMonotonicMicros();
    }

    public long getClusterMicros() {
        return host.clock().getClusterMicros();
    }

    /** The deadline of a request that starts now. */
    public long createDeadlineMicros() {
        return getNowMicros() + settings.requestTimeoutMicros();
    }

    public boolean ownsRange(int range) {
        return Ranges.getLoopIndex(range, host.loopCount()) == host.loopIndex();
    }

    /** A rising number that is unique in this incarnation of the node. */
    public long createSequence() {
        return TxnId.createSequence(++sequenceCount, host.loopIndex());
    }

    /** A number that no reply to an earlier incarnation carries, unless that is 2^12 restarts ago. */
    public long createRequestId() {
        return (long) host.incarnation() << 52 | ++sequenceCount;
    }

    public void count(Event event) {
        host.observer().onEvent(event, 1);
    }

    /** Counts {@code failure} and reports it. */
    public void fail(Callback<?> callback, Failure failure) {
        count(
                switch (failure) {
                    case UNAVAILABLE -> Event.REQUEST_UNAVAILABLE;
                    case OVERLOADED -> Event.REQUEST_OVERLOADED;
                    case TIMEOUT -> Event.REQUEST_TIMED_OUT;
                    case STALE_SCHEMA -> Event.REQUEST_STALE_SCHEMA;
                });
        callback.onFailure(failure);
    }

    /** Asks for the topology of {@code epoch}, which {@code nodeId} has, if it is newer than this engine's. */
    public void requestEpoch(int nodeId, int epoch) {
        if (epoch > ring.getEpoch()) {
            host.topologyRequests().requestTopology(nodeId, epoch);
        }
    }

    /** Has this engine handle {@code message} at the end of the current step. No handler runs inside another. */
    public void deliverLocally(Message message) {
        scheduler.runNext(() -> inbox.accept(address, message));
    }

    /** Reports a {@link Commit} or {@link Invalidate} that this engine has derived, and handles it. */
    public void deliverDecision(Message.ForTransaction decision) {
        if (decision instanceof Commit commit) {
            host.observer().onCommitted(commit.id(), commit.getTimestamp(), commit.tokens(), commit.dependencies());
        } else {
            host.observer().onInvalidated(decision.id());
        }
        deliverLocally(decision);
    }

    /** Sends a decision or an outcome to the other engines that replicate or coordinate the transaction. */
    public void broadcast(Message.ForTransaction message) {
        NodeSet nodeIds = NodeSet.EMPTY;
        boolean hasOtherLocalLoop = false;
        for (long token : message.tokens()) {
            int range = ring.getRange(token);
            NodeSet voters = ring.getBarrierShards(range).voters();
            nodeIds = nodeIds.union(voters);
            hasOtherLocalLoop |= !ownsRange(range) && voters.contains(host.nodeId());
        }
        outbox.sendToEach(nodeIds, hasOtherLocalLoop, message);
        Address coordinator = Address.ofCoordinator(message.id());
        if (!coordinator.equals(address)) {
            outbox.send(coordinator, message);
        }
    }
}
