package io.rondo.protocol;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.host.Host;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.ring.RangeStatus;
import io.rondo.protocol.ring.Topology;
import io.rondo.protocol.row.Span;
import java.util.List;

/**
 * The protocol of one event loop: coordinator for the requests given to it, and replica for the ranges that the loop
 * owns. Not thread-safe. The host delivers any number of inputs, calls {@link #poll}, and then flushes the network.
 *
 * <p>Any engine accepts any request, but the fast place for one is the loop that owns its first token, at a replica.
 */
public final class Engine implements Database {
    public Engine(Host host, Settings settings, Topology topology) {}

    /** Replays the journal and starts the restart handshake. */
    public void start() {}

    /** Installs a newer topology, which the host has made durable. */
    public void setTopology(Topology topology) {}

    public void receive(int senderNodeId, int senderLoopIndex, Message message) {}

    /** A hint that the connection to {@code nodeId} was refused or reset. */
    public void onPeerUnreachable(int nodeId) {}

    /**
     * Runs due timers, releases what waited for the journal, and requests the next sync.
     *
     * @return the monotonic time of the next timer, when the host must poll again
     */
    public long poll() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void submit(Command command, Callback<byte[]> callback) {}

    @Override
    public void read(List<Span> spans, Callback<ReadResult> callback) {}

    /** The status of every range that this loop holds. */
    public List<RangeStatus> getRangeStatuses() {
        throw new UnsupportedOperationException();
    }

    /** Whether the restart handshake is complete for every range that this loop replicates. */
    public boolean isReady() {
        throw new UnsupportedOperationException();
    }

    /** The number of transactions in memory. */
    public int getTransactionCount() {
        throw new UnsupportedOperationException();
    }
}
