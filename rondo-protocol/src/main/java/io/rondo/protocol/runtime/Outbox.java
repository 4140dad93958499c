package io.rondo.protocol.runtime;

import io.rondo.protocol.Limits;
import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Host;
import io.rondo.protocol.host.Journal;
import io.rondo.protocol.host.Network;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.ApplyDelta;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.Invalidate;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.RepeatedDefinitions;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.txn.Definition;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/** The output path. It holds each {@link Message.Durable} until the journal has synced all that came before it. */
public final class Outbox {
    private record Held(long position, Runnable task) {}

    private final Identity self;
    private final Ring ring;
    private final BiConsumer<Address, Message> inbox;
    private final Observer observer;
    private final Host.TopologyRequests topologyRequests;
    private final Network network;
    private final Journal journal;
    private final Scheduler scheduler;
    private final Peers peers;
    private final CrashVectorSender crashVectors;
    private final SliceIndex slices;
    private final long lazySyncMicros;
    private final int maxRepeatedBytes;

    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private Scheduler.Timer lazySync = Scheduler.Timer.NONE;
    private final SyncTimer syncTimer;
    private long requestedPosition;
    private long requiredPosition;

    /** {@code inbox} passes a message to the engine's own handlers. */
    public Outbox(
            Host host,
            Identity self,
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            Peers peers,
            CrashVectorSender crashVectors,
            BiConsumer<Address, Message> inbox) {
        this.self = self;
        this.ring = ring;
        this.inbox = inbox;
        this.observer = host.observer();
        this.topologyRequests = host.topologyRequests();
        this.network = host.network();
        this.journal = host.journal();
        this.scheduler = scheduler;
        this.peers = peers;
        this.crashVectors = crashVectors;
        this.slices = new SliceIndex(ring);
        this.lazySyncMicros = settings.minRetryMicros();
        this.maxRepeatedBytes = settings.limits().largeCommandBytes();
        this.syncTimer = new SyncTimer(settings);
    }

    /** Sends {@code message} to the event loops of {@code nodeId} that it concerns. Of a sliced transaction, it sends only that node's slice. */
    public void send(int nodeId, Message message) {
        Message slice = message instanceof Message.Sliceable whole && whole.id().isSliced()
                ? slices.findSlice(whole, nodeId)
                : message;
        if (slice != null) {
            send(nodeId, Network.ROUTED, slice);
        }
    }

    public void send(Address address, Message message) {
        send(address.nodeId(), address.loopIndex(), message);
    }

    public void sendToEach(IntSet nodeIds, Message message) {
        for (var iterator = nodeIds.iterator(); iterator.hasNext(); ) {
            send(iterator.nextInt(), message);
        }
    }

    /** Sends {@code message} to {@code nodeIds}, but to this node only if {@code includesSelf}. */
    public void sendToEach(NodeSet nodeIds, boolean includesSelf, Message message) {
        for (int index = 0; index < nodeIds.size(); index++) {
            if (includesSelf || nodeIds.get(index) != self.getNodeId()) {
                send(nodeIds.get(index), message);
            }
        }
    }

    /** Sends {@code message} to the voters of {@code shards} in {@code mask}. */
    public void sendToVoters(Shards shards, int mask, Message message) {
        for (int index = 0; index < shards.voters().size(); index++) {
            if ((mask & 1 << index) != 0) {
                send(shards.voters().get(index), message);
            }
        }
    }

    /** Asks for the topology of {@code epoch}, which {@code nodeId} has, if it is newer than this engine's. */
    public void requestEpoch(int nodeId, int epoch) {
        if (epoch > ring.getEpoch()) {
            topologyRequests.requestTopology(nodeId, epoch);
        }
    }

    /** Has this engine handle {@code message} at the end of the current step. No handler runs inside another. */
    public void deliverLocally(Message message) {
        scheduler.runNext(() -> inbox.accept(self.getAddress(), message));
    }

    /** Reports a {@link Commit}, {@link Invalidate} or anchored {@link StoreOutcome} that this engine has derived, and handles it. */
    public void deliverDecision(Message.ForTransaction decision) {
        switch (decision) {
            case Commit order when order.definition().hasAnchor() -> observer.onOrdered(order);
            case Commit commit ->
                observer.onCommitted(commit.id(), commit.getTimestamp(), commit.tokens(), commit.dependencies());
            case StoreOutcome outcome -> observer.onExecuted(outcome);
            default -> observer.onInvalidated((Invalidate) decision);
        }
        deliverLocally(decision);
    }

    /** Like {@link #broadcast} for the coordinator. The voters that satisfy {@code hasDefinition} get a delta. */
    public void broadcastApply(Apply apply, IntPredicate hasDefinition) {
        ApplyDelta delta = apply.delta() == null ? null : new ApplyDelta(apply.id(), apply.tokens(), apply.delta());
        int range = ring.getRange(apply.part().token());
        NodeSet nodeIds = ring.getBarrierShards(range).voters();
        for (int index = 0; index < nodeIds.size(); index++) {
            int nodeId = nodeIds.get(index);
            if (nodeId != self.getNodeId() || !self.ownsRange(range)) {
                send(nodeId, delta != null && hasDefinition.test(nodeId) ? delta : apply.withoutResults());
            }
        }
    }

    /** Sends a decision or an outcome to the other engines that replicate or coordinate the transaction. */
    public void broadcast(Message.ForTransaction message) {
        sendToReplicas(message);
        Address coordinator = Address.ofCoordinator(message.id());
        if (!coordinator.equals(self.getAddress())) {
            send(coordinator, message);
        }
    }

    /** Sends {@code message} to the other engines that replicate its tokens. This engine may get it too. */
    public void sendToReplicas(Message.ForTransaction message) {
        if (message.id().isSliced() && message instanceof Message.Sliceable whole) {
            for (int nodeId : slices.listNodeIds(whole)) {
                send(nodeId, message);
            }
            return;
        }
        NodeSet nodeIds = NodeSet.EMPTY;
        boolean hasOtherLocalLoop = false;
        for (long token : message.getDestinationTokens()) {
            int range = ring.getRange(token);
            NodeSet voters = ring.getBarrierShards(range).voters();
            nodeIds = nodeIds.union(voters);
            hasOtherLocalLoop |= !self.ownsRange(range) && voters.contains(self.getNodeId());
        }
        sendToEach(nodeIds, hasOtherLocalLoop, message);
    }

    /**
     * Transmits the messages about a batch of {@code commandCount} at once, if it is large. The rest of the iteration answers as many
     * clients, and the token's next transaction would wait for that at the other replicas. See journal/hot-rows.md.
     */
    public void flushBatch(int commandCount) {
        if (commandCount >= Limits.MIN_AMORTIZED_COMMANDS) {
            network.flush();
        }
    }

    public int getMessageVersion(int nodeId) {
        return network.getMessageVersion(nodeId);
    }

    /** Runs {@code task} once every record appended so far is durable. Tasks run in the order of these calls. */
    public void runAfterSync(Runnable task) {
        requiredPosition = journal.getEndPosition();
        held.add(new Held(requiredPosition, task));
    }

    /** Runs {@code task} after the syncs that are needed anyway. */
    public void runAfterPendingSync(Runnable task) {
        held.add(new Held(requiredPosition, task));
    }

    /** How long the next sync will probably take. */
    public long getExpectedSyncMicros() {
        return syncTimer.getExpectedMicros(scheduler.getNowMicros());
    }

    /** The shortest recent sync, or 0 before the first. */
    public long getMinSyncMicros() {
        return syncTimer.getMinimumMicros();
    }

    /** Whether {@link #getExpectedSyncMicros} rests on syncs that were requested at least {@code ageMicros} ago. */
    boolean isSyncEstimateStale(long ageMicros) {
        return syncTimer.isIdleSince(scheduler.getNowMicros() - ageMicros);
    }

    /** Runs the tasks whose records are durable, and returns whether there were any. */
    public boolean releaseSynced() {
        long syncedPosition = journal.getSyncedPosition();
        syncTimer.onSynced(syncedPosition, scheduler.getNowMicros());
        boolean hasReleased = false;
        while (!held.isEmpty() && held.element().position() <= syncedPosition) {
            held.remove().task().run();
            scheduler.finishStep();
            hasReleased = true;
        }
        return hasReleased;
    }

    /** Requests one sync for the loop iteration. Records that nobody waits for join a later one. */
    public void requestSync() {
        long endPosition = journal.getEndPosition();
        if (requiredPosition > requestedPosition) {
            requestedPosition = endPosition;
            lazySync.cancel();
            syncTimer.onRequest(endPosition, scheduler.getNowMicros());
            journal.requestSync();
        } else if (endPosition > requestedPosition && !lazySync.isScheduled()) {
            lazySync = scheduler.schedule(lazySyncMicros, () -> requiredPosition = journal.getEndPosition());
        }
    }

    private void send(int nodeId, int loopIndex, Message message) {
        if (message instanceof Message.Durable) {
            runAfterSync(() -> transmitMessage(nodeId, loopIndex, message));
            return;
        }
        transmitMessage(nodeId, loopIndex, message);
        if (message instanceof Message.Request request) {
            peers.onRequest(nodeId, request.getCreditCount());
        }
    }

    private void transmitMessage(int nodeId, int loopIndex, Message message) {
        Message content = nodeId == self.getNodeId() ? message : omitRepeatedCommands(message);
        network.send(nodeId, loopIndex, crashVectors.attachVector(nodeId, loopIndex, content));
    }

    /** Replaces a large definition with a {@linkplain Definition#isReference reference}. */
    private Message omitRepeatedCommands(Message message) {
        Definition definition = RepeatedDefinitions.findDefinition(message);
        return definition != null
                        && definition.countBytes() > maxRepeatedBytes
                        && ring.getFeatureLevel().supportsRelease08()
                ? RepeatedDefinitions.replaceDefinition(message, definition.withCommands(List.of()))
                : message;
    }
}
