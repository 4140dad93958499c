package io.rondo.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Holds the frames of one connection, in order, until this node has the schema of their fence. A node that enforced a fence
 * without its schema could plan no statement until it reached the sender or the metadata range. Confined to the connection's loop.
 */
final class FencedFrames {
    private static final long POLL_INTERVAL_MILLIS = 1;

    private record Frame(long fenceVersion, byte[] payload) {}

    private final Connection connection;
    private final int senderNodeId;
    private final SchemaFence fence;
    private final Consumer<ByteBuf> reader;
    private final Queue<Frame> frames = new ArrayDeque<>(0);
    private long heldBytes;
    private long reachedVersion;

    FencedFrames(Connection connection, int senderNodeId, SchemaFence fence, Consumer<ByteBuf> reader) {
        this.connection = connection;
        this.senderNodeId = senderNodeId;
        this.fence = fence;
        this.reader = reader;
        connection.addCloseListener(frames::clear);
    }

    /** Reads {@code payload} once this node's fence is at least {@code fenceVersion}. Drops it if too many bytes are held. */
    void addFrame(long fenceVersion, ByteBuf payload) {
        if (!isReached(fenceVersion)) {
            fence.requestSchema(senderNodeId, fenceVersion);
        } else if (frames.isEmpty()) {
            reader.accept(payload);
            return;
        }
        if (frames.isEmpty()) {
            schedulePoll();
        }
        if (heldBytes < Connection.MAX_UNSENT_BYTES) {
            heldBytes += payload.readableBytes();
            frames.add(new Frame(fenceVersion, ByteBufUtil.getBytes(payload)));
        }
    }

    private boolean isReached(long fenceVersion) {
        if (fenceVersion > reachedVersion) {
            reachedVersion = fence.getVersion();
        }
        return fenceVersion <= reachedVersion;
    }

    private void schedulePoll() {
        var _ = connection
                .getChannel()
                .eventLoop()
                .schedule(this::releaseFrames, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void releaseFrames() {
        while (!frames.isEmpty() && isReached(frames.element().fenceVersion())) {
            byte[] payload = frames.remove().payload();
            heldBytes -= payload.length;
            try {
                reader.accept(Unpooled.wrappedBuffer(payload));
            } catch (RuntimeException e) {
                connection.getChannel().pipeline().fireExceptionCaught(e);
            }
        }
        if (!frames.isEmpty()) {
            schedulePoll();
        }
    }
}
