package io.rondo.server.client;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.rondo.cql.CqlException;
import io.rondo.cql.OverloadedException;
import io.rondo.protocol.api.Failure;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the bytes of one connection into frames. Unlike Netty's frame decoders, it leaves them buffered until the
 * connection can take more requests, and skips a refused frame without buffering it.
 */
final class FrameReader {
    /** A connection may always buffer a body of this length. Longer ones draw on a budget of the whole node. */
    static final int SMALL_BODY_LENGTH = 64 << 10;

    interface Listener {
        /** {@code frame} is valid during the call. */
        void onFrame(int streamId, ByteBuf frame);

        void onRefusedFrame(int streamId, CqlException error);

        /** The bytes are not protocol v4, so no later frame can be found. */
        void onUnsupportedVersion(int streamId, int version);
    }

    /** The share of the node's budget that the frame at the start of the input holds, and the timer that ends it. */
    private record Reservation(int bodyLength, Future<?> timer) {}

    private final Listener listener;
    private final Semaphore largeFrameBytes;
    private final EventExecutor executor;
    private final Duration frameTimeout;
    private ByteBuf input = Unpooled.EMPTY_BUFFER;

    /** Shares the content of {@link #input}. Its indexes mark the current frame, which saves a slice for each. */
    private ByteBuf frameView = Unpooled.EMPTY_BUFFER;

    private long bytesToSkip;
    private @Nullable Reservation reservation;

    /** @param executor the connection's thread */
    FrameReader(Listener listener, Semaphore largeFrameBytes, EventExecutor executor, Duration frameTimeout) {
        this.listener = listener;
        this.largeFrameBytes = largeFrameBytes;
        this.executor = executor;
        this.frameTimeout = frameTimeout;
    }

    /** Takes ownership of {@code bytes}. */
    void append(ByteBufAllocator allocator, ByteBuf bytes) {
        input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, input, bytes);
        frameView = input.duplicate();
    }

    /** Passes the next frame to the listener, and returns whether there may be another. */
    boolean readFrame(int maxBodyLength) {
        skipRefusedBytes();
        if (input.readableBytes() < Frames.HEADER_LENGTH) {
            return false;
        }
        int start = input.readerIndex();
        int version = input.getUnsignedByte(start);
        int streamId = input.getShort(start + Frames.STREAM_OFFSET);
        if (version != ProtocolConstants.Version.V4) {
            bytesToSkip = Long.MAX_VALUE;
            listener.onUnsupportedVersion(streamId, version);
            return false;
        }
        long bodyLength = input.getUnsignedInt(start + Frames.BODY_LENGTH_OFFSET);
        if (bodyLength > maxBodyLength || !reserve(streamId, (int) bodyLength)) {
            bytesToSkip = Frames.HEADER_LENGTH + bodyLength;
            listener.onRefusedFrame(
                    streamId,
                    bodyLength > maxBodyLength
                            ? Frames.createTooLargeError(bodyLength, maxBodyLength)
                            : CqlException.ofWriteFailure(Failure.REQUEST_MEMORY));
            return true;
        }
        int frameLength = Frames.HEADER_LENGTH + (int) bodyLength;
        if (input.readableBytes() < frameLength) {
            return false;
        }
        releaseReservation();
        input.skipBytes(frameLength);
        listener.onFrame(streamId, frameView.setIndex(start, start + frameLength));
        return true;
    }

    /** Frees the bytes of the frames read so far. */
    void compact() {
        if (input.isReadable()) {
            input.discardSomeReadBytes();
        } else {
            input.release();
            input = Unpooled.EMPTY_BUFFER;
            frameView = input;
        }
    }

    void close() {
        input.clear();
        compact();
        releaseReservation();
    }

    private void skipRefusedBytes() {
        if (bytesToSkip > 0) {
            int skipped = (int) Math.min(bytesToSkip, input.readableBytes());
            input.skipBytes(skipped);
            bytesToSkip -= skipped;
        }
    }

    private boolean reserve(int streamId, int bodyLength) {
        if (bodyLength <= SMALL_BODY_LENGTH || reservation != null) {
            return true;
        }
        if (!largeFrameBytes.tryAcquire(bodyLength)) {
            return false;
        }
        reservation = new Reservation(
                bodyLength,
                executor.schedule(
                        () -> refuseLateFrame(streamId, bodyLength), frameTimeout.toNanos(), TimeUnit.NANOSECONDS));
        return true;
    }

    /** The connection stays usable, since its client may only have been paused. */
    private void refuseLateFrame(int streamId, long bodyLength) {
        releaseReservation();
        bytesToSkip = Frames.HEADER_LENGTH + bodyLength;
        skipRefusedBytes();
        compact();
        listener.onRefusedFrame(
                streamId,
                new OverloadedException(
                        Failure.SLOW_UPLOAD,
                        "the request of %d bytes did not arrive within %d ms"
                                .formatted(bodyLength, frameTimeout.toMillis())));
    }

    private void releaseReservation() {
        if (reservation != null) {
            reservation.timer().cancel(false);
            largeFrameBytes.release(reservation.bodyLength());
            reservation = null;
        }
    }
}
