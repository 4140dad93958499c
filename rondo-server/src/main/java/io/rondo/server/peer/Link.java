package io.rondo.server.peer;

import io.netty.buffer.ByteBuf;
import io.rondo.membership.state.Address;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.server.fault.LinkFault;
import io.rondo.server.loop.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The way from one event loop to one peer. It gathers an iteration's messages into a frame, connects on demand, and
 * drops what it cannot deliver. Confined to its loop.
 */
final class Link {
    /** What distinguishes an engine link from a control link. */
    interface Owner {
        Handshake createHandshake();

        /** Returns false to refuse {@code connection}, which this link opened. Otherwise the link must be attached. */
        boolean onHandshake(Connection connection, Handshake answer);

        /** Bytes that precede the messages of every frame. */
        default int getFramePrefixBytes() {
            return 0;
        }

        default void writeFramePrefix(ByteBuf frame, int index) {}

        /** Whether the peer can hold a frame for an injected delay. Otherwise the link does. */
        default boolean acceptsDeliveryTimes() {
            return false;
        }

        default void onUnreachable() {}
    }

    static final int MAX_HELD_BYTES = 4 * Connection.MAX_UNSENT_BYTES;

    private static final int FULL_FRAME_BYTES = 128 << 10;
    private static final long MIN_BACKOFF_MICROS = 5_000;
    private static final long MAX_BACKOFF_MICROS = 200_000;

    private final EventLoop loop;
    private final Connector connector;
    private final Address address;
    private final Owner owner;
    private final Runnable flushTask = this::flush;
    private final Queue<ByteBuf> framesAwaitingConnection = new ArrayDeque<>();
    private @Nullable Connection connection;
    private ByteWriter messages = new ByteWriter();
    private boolean isConnecting;
    private long backoffMicros = MIN_BACKOFF_MICROS;
    private long nextAttemptMicros;

    /** The size of the frames that wait for the connection or for an injected delay. */
    private long heldBytes;

    Link(EventLoop loop, Connector connector, Address address, Owner owner) {
        this.loop = loop;
        this.connector = connector;
        this.address = address;
        this.owner = owner;
    }

    Address getAddress() {
        return address;
    }

    boolean isConnected() {
        return connection != null;
    }

    /** The buffer to which the caller appends one message, or null if the message is to be dropped. */
    @Nullable
    ByteWriter startMessage() {
        return messages.getLength() > 0 && messages.getLength() < FULL_FRAME_BYTES ? messages : startFrame();
    }

    /** Gives up the memory that a burst has left in the buffer. */
    void trimBuffer() {
        if (messages.getLength() == 0) {
            messages = new ByteWriter();
        }
    }

    private @Nullable ByteWriter startFrame() {
        flush();
        if (connection == null && !isConnecting && EventLoop.getMonotonicMicros() >= nextAttemptMicros) {
            connect();
        }
        if (connection == null ? !isConnecting : !connection.getChannel().isWritable()) {
            return null;
        }
        loop.runAtFlush(flushTask);
        return messages;
    }

    /** Sends through {@code newConnection} from now on. */
    void attach(Connection newConnection) {
        connection = newConnection;
        backoffMicros = MIN_BACKOFF_MICROS;
        newConnection.addCloseListener(() -> {
            if (connection == newConnection) {
                connection = null;
                owner.onUnreachable();
            }
        });
        sendAwaitingFrames();
    }

    /** Stops sending through {@code oldConnection}, whose end is then no failure. The next message connects again. */
    void detach(Connection oldConnection) {
        if (connection == oldConnection) {
            flush();
            connection = null;
        }
    }

    void close() {
        Connection closing = connection;
        connection = null;
        if (closing != null) {
            closing.close();
        }
    }

    private void connect() {
        isConnecting = true;
        Connection candidate = connector.connect(loop, address, owner.createHandshake());
        var _ = candidate.getPeerHandshake().whenComplete((answer, failure) -> {
            isConnecting = false;
            if (failure != null || !owner.onHandshake(candidate, answer)) {
                candidate.close();
                onConnectFailure();
            }
        });
    }

    private void onConnectFailure() {
        if (connection == null) {
            nextAttemptMicros = EventLoop.getMonotonicMicros() + backoffMicros;
            backoffMicros = Math.min(2 * backoffMicros, MAX_BACKOFF_MICROS);
            sendAwaitingFrames();
            owner.onUnreachable();
        }
    }

    private void flush() {
        if (messages.getLength() == 0) {
            return;
        }
        int prefixBytes = owner.getFramePrefixBytes();
        ByteBuf frame =
                FrameCodec.startFrame(prefixBytes + messages.getLength()).writeZero(prefixBytes);
        messages.copyTo(frame);
        messages.clear();
        LinkFault fault = connector.getLinkFault(address);
        if (fault.drawLoss() || heldBytes > MAX_HELD_BYTES || frame.writerIndex() > FrameCodec.MAX_FRAME_BYTES) {
            frame.release();
            return;
        }
        owner.writeFramePrefix(frame, FrameCodec.HEADER_BYTES);
        long delayMicros = fault.drawDelayMicros();
        if (delayMicros == 0) {
            send(FrameCodec.finishFrame(frame));
        } else if (connection != null && owner.acceptsDeliveryTimes()) {
            send(FrameCodec.finishDelayedFrame(frame, delayMicros));
        } else {
            heldBytes += FrameCodec.finishFrame(frame).capacity();
            var _ = loop.getIo().schedule(() -> sendHeldFrame(frame), delayMicros, TimeUnit.MICROSECONDS);
        }
    }

    /** A frame returns to the queue if the attached connection has closed while this link's own attempt is pending. */
    private void sendAwaitingFrames() {
        for (int count = framesAwaitingConnection.size(); count > 0 && !framesAwaitingConnection.isEmpty(); count--) {
            sendHeldFrame(framesAwaitingConnection.remove());
        }
    }

    private void sendHeldFrame(ByteBuf frame) {
        heldBytes -= frame.capacity();
        // The prefix depends on the peer's message version, which only the handshake has told.
        owner.writeFramePrefix(frame, FrameCodec.HEADER_BYTES);
        send(FrameCodec.finishFrame(frame));
    }

    private void send(ByteBuf frame) {
        if (connection != null) {
            connection.send(frame);
        } else if (isConnecting) {
            heldBytes += frame.capacity();
            framesAwaitingConnection.add(frame);
        } else {
            frame.release();
        }
    }
}
