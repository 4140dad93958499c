package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Host;
import io.rondo.protocol.host.Journal;
import io.rondo.protocol.host.Network;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Shards;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;

/** The output path. It holds each {@link Message.Durable} until the journal has synced all that came before it. */
public final class Outbox {
    private record Held(long position, Runnable task) {}

    private final int ownNodeId;
    private final Network network;
    private final Journal journal;
    private final Scheduler scheduler;
    private final Peers peers;
    private final long lazySyncMicros;
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private Scheduler.Timer lazySync = Scheduler.Timer.NONE;
    private long requestedPosition;
    private long requiredPosition;

    Outbox(Host host, Settings settings, Scheduler scheduler, Peers peers) {
        this.ownNodeId = host.nodeId();
        this.network = host.network();
        this.journal = host.journal();
        this.scheduler = scheduler;
        this.peers = peers;
        this.lazySyncMicros = settings.minRetryMicros();
    }

    /** Sends {@code message} to the event loops of {@code nodeId} that it concerns. */
    public void send(int nodeId, Message message) {
        send(nodeId, Network.ROUTED, message);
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
            if (includesSelf || nodeIds.get(index) != ownNodeId) {
                send(nodeIds.get(index), message);
            }
        }
    }

    /** Repeats a request of {@code sentMicros} to the nodes that {@link Peers#hasProcessed} it, and returns whether any has. */
    public boolean resendToEach(IntSet nodeIds, Message message, long sentMicros) {
        nodeIds.removeIf(nodeId -> !peers.hasProcessed(nodeId, sentMicros));
        sendToEach(nodeIds, message);
        return !nodeIds.isEmpty();
    }

    /** Sends {@code message} to the voters of {@code shards} in {@code mask}. */
    public void sendToVoters(Shards shards, int mask, Message message) {
        for (int index = 0; index < shards.voters().size(); index++) {
            if ((mask & 1 << index) != 0) {
                send(shards.voters().get(index), message);
            }
        }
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

    /** Runs the tasks whose records are durable, and returns whether there were any. */
    public boolean releaseSynced() {
        long syncedPosition = journal.getSyncedPosition();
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
            journal.requestSync();
        } else if (endPosition > requestedPosition && !lazySync.isScheduled()) {
            lazySync = scheduler.schedule(lazySyncMicros, () -> requiredPosition = journal.getEndPosition());
        }
    }

    private void send(int nodeId, int loopIndex, Message message) {
        if (message instanceof Message.Durable) {
            runAfterSync(() -> network.send(nodeId, loopIndex, message));
            return;
        }
        network.send(nodeId, loopIndex, message);
        if (message instanceof Message.Request) {
            peers.expectReply(nodeId);
        }
    }
}
