package io.rondo.simulator.cluster;

import io.rondo.simulator.core.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * The bandwidth and the delay of a machine's traffic with other machines. Each event loop has one ordered connection to each peer,
 * and the connections share the bandwidth in turns, as those of TCP do.
 */
public final class NetworkInterface {
    private static final int MAX_TURN_BYTES = 64 << 10;
    /** As in the server, a message is dropped while its connection has this much unsent. */
    private static final int MAX_UNSENT_BYTES = 8 << 20;

    /** A message on a connection, which ends at {@code endOffset} of the connection's bytes. */
    private record Frame(Packet packet, Runnable delivery, long endOffset) {}

    private static final class Connection {
        final NetworkInterface receiver;
        final Queue<Frame> frames = new ArrayDeque<>();
        long writtenBytes;
        long sentBytes;
        long lastArrivalMicros;

        Connection(NetworkInterface receiver) {
            this.receiver = receiver;
        }
    }

    private final Environment environment;
    private final SimulatedNetwork network;
    private final Map<Integer, Connection> connections = new HashMap<>();
    private final Queue<Connection> waitingConnections = new ArrayDeque<>();
    private long bytesPerSecond = Long.MAX_VALUE;
    private long delayMicros;
    private long jitterMicros;
    private boolean isTurnScheduled;
    private double sendEndMicros;
    private double receiveEndMicros;
    private long sentByteCount;
    private long droppedMessageCount;

    NetworkInterface(Environment environment, SimulatedNetwork network) {
        this.environment = environment;
        this.network = network;
    }

    /** Limits each direction. */
    public void setBytesPerSecond(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Sets the one-way delay, and the maximum of a uniform addition to it. A link has the higher values of its two ends. */
    public void setDelay(long newDelayMicros, long newJitterMicros) {
        delayMicros = newDelayMicros;
        jitterMicros = newJitterMicros;
    }

    public long getSentByteCount() {
        return sentByteCount;
    }

    public long getDroppedMessageCount() {
        return droppedMessageCount;
    }

    void send(int loopIndex, Packet packet, int byteCount, Runnable delivery) {
        Connection connection = connections.computeIfAbsent(
                packet.receiver().getNumber() * Long.SIZE + loopIndex,
                _ -> new Connection(packet.receiver().getNetworkInterface()));
        if (connection.writtenBytes - connection.sentBytes >= MAX_UNSENT_BYTES) {
            droppedMessageCount++;
            return;
        }
        if (connection.frames.isEmpty()) {
            waitingConnections.add(connection);
        }
        connection.writtenBytes += byteCount;
        connection.frames.add(new Frame(packet, delivery, connection.writtenBytes));
    }

    /** Starts to transmit what {@link #send} has queued. */
    void transmit() {
        long nowMicros = environment.getNowMicros();
        while (!isTurnScheduled && !waitingConnections.isEmpty()) {
            // Short turns need no event of their own.
            if (sendEndMicros < nowMicros + 50) {
                runTurn(waitingConnections.remove(), nowMicros);
            } else {
                isTurnScheduled = true;
                environment.queue().schedule((long) sendEndMicros - nowMicros, () -> {
                    isTurnScheduled = false;
                    transmit();
                });
            }
        }
    }

    /** Drops the unsent messages of a process that has ended. */
    void closeConnections() {
        connections.clear();
        waitingConnections.clear();
    }

    private void runTurn(Connection connection, long nowMicros) {
        long byteCount = Math.min(MAX_TURN_BYTES, connection.writtenBytes - connection.sentBytes);
        connection.sentBytes += byteCount;
        sentByteCount += byteCount;
        NetworkInterface receiver = connection.receiver;
        sendEndMicros = Math.max(sendEndMicros, (double) nowMicros) + getTransferMicros(byteCount);
        receiver.receiveEndMicros =
                Math.max(receiver.receiveEndMicros, (double) nowMicros) + receiver.getTransferMicros(byteCount);
        connection.lastArrivalMicros = Math.max(
                connection.lastArrivalMicros,
                (long) Math.max(sendEndMicros, receiver.receiveEndMicros)
                        + Math.max(delayMicros, receiver.delayMicros)
                        + environment.random().nextLong(1 + Math.max(jitterMicros, receiver.jitterMicros)));
        List<Frame> frames = new ArrayList<>();
        while (!connection.frames.isEmpty() && connection.frames.element().endOffset() <= connection.sentBytes) {
            frames.add(connection.frames.remove());
        }
        if (!connection.frames.isEmpty()) {
            waitingConnections.add(connection);
        }
        environment
                .queue()
                .schedule(
                        connection.lastArrivalMicros - nowMicros,
                        () -> frames.forEach(frame -> network.deliver(frame.packet(), frame.delivery())));
    }

    private double getTransferMicros(long byteCount) {
        return byteCount * 1e6 / bytesPerSecond;
    }
}
