package io.rondo.server.client;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.Version;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.rondo.cql.CqlException;
import io.rondo.cql.request.RowsMessage;
import io.rondo.protocol.api.Failure;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the responses that a node's clients have not read. Netty queues any amount, and to stop reading is not enough:
 * each of the thousands of requests that have already started can return megabytes. Thread-safe.
 */
final class ResponseBacklog {
    /** Smaller results are always sent, so that conditional writes keep their answers. */
    private static final int MAX_EXEMPT_RESULT_BYTES = 4 << 10;

    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(256 << 10, 1 << 20);

    /** Makes a channel unwritable, so that it is not read, while it has any unsent byte. */
    private static final WriteBufferWaterMark MIN_WATER_MARK = new WriteBufferWaterMark(1, 1);

    private final long maxBytes;
    private final AtomicLong byteCount = new AtomicLong();

    ResponseBacklog(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** The error to send in place of {@code response}, or null if there is room for it. */
    @Nullable
    CqlException findRefusal(Channel channel, Message response) {
        long usedBytes = byteCount.get();
        // The second half is for connections without a backlog, so that a stalled client does not starve the others.
        if (usedBytes < maxBytes / 2 || (usedBytes < maxBytes && !hasBacklog(channel))) {
            return null;
        }
        return switch (response) {
            case RowsMessage rows when rows.countValueBytes() > MAX_EXEMPT_RESULT_BYTES -> rows.createOverloadError();
            case Prepared prepared
            when countMetadataBytes(prepared) > MAX_EXEMPT_RESULT_BYTES ->
                CqlException.ofWriteFailure(Failure.RESULT_MEMORY);
            default -> null;
        };
    }

    private static int countMetadataBytes(Prepared prepared) {
        return prepared.variablesMetadata.encodedSize(true, Version.V4)
                + prepared.resultMetadata.encodedSize(false, Version.V4);
    }

    /** Counts {@code buffer} against the limit. The caller must {@link #write} it. */
    void add(ByteBuf buffer) {
        byteCount.addAndGet(buffer.capacity());
    }

    /** Writes {@code buffer}, which stops counting once it is sent or discarded. */
    void write(Channel channel, ByteBuf buffer) {
        int capacity = buffer.capacity();
        long usedBytes = byteCount.get();
        // Small results are never refused, and each connection can have thousands in progress.
        if (usedBytes / 2 >= maxBytes && hasBacklog(channel)) {
            var _ = channel.close();
        }
        channel.config().setWriteBufferWaterMark(usedBytes < maxBytes / 2 ? WATER_MARK : MIN_WATER_MARK);
        channel.write(buffer).addListener(result -> {
            byteCount.addAndGet(-capacity);
            if (!result.isSuccess() && channel.isOpen()) {
                channel.pipeline().fireExceptionCaught(result.cause());
            }
        });
    }

    /** Under {@link #MIN_WATER_MARK}, a channel is also unwritable through bytes that the loop has not flushed yet. */
    private static boolean hasBacklog(Channel channel) {
        return channel.bytesBeforeWritable() + channel.config().getWriteBufferLowWaterMark() > WATER_MARK.high();
    }
}
