package io.rondo.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.rondo.server.loop.Sockets;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last handler of a peer channel. It receives the peer's handshake, and then passes each frame to a reader. */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    /** A frame is dropped while the socket has this much unsent. The protocols tolerate loss. */
    static final int MAX_UNSENT_BYTES = 8 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);
    private static final int ACKNOWLEDGEMENT_TIMEOUT_MILLIS = 5000;
    private static final long HANDSHAKE_TIMEOUT_MILLIS = 5000;

    private final Channel channel;
    private final CompletableFuture<Handshake> peerHandshake = new CompletableFuture<>();
    private @Nullable Consumer<ByteBuf> frameReader;
    private boolean isIdle;

    /** Appends the handlers to the pipeline of {@code channel}. Call on its event loop. */
    Connection(Channel channel) {
        this.channel = channel;
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_UNSENT_BYTES / 2, MAX_UNSENT_BYTES));
        Sockets.setAcknowledgementTimeout(channel, ACKNOWLEDGEMENT_TIMEOUT_MILLIS);
        channel.pipeline().addLast(new FrameCodec(), this);
        Future<?> timeout = channel.eventLoop().schedule(this::close, HANDSHAKE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        var _ = peerHandshake.whenComplete((_, _) -> timeout.cancel(false));
        addCloseListener(() -> peerHandshake.completeExceptionally(new ClosedChannelException()));
    }

    Channel getChannel() {
        return channel;
    }

    /** Completes on the channel's event loop, before the next frame is read. Fails if the channel closes first. */
    CompletableFuture<Handshake> getPeerHandshake() {
        return peerHandshake;
    }

    /** A payload is valid only during the call of {@code reader}. An exception from it closes the connection. */
    void setFrameReader(Consumer<ByteBuf> reader) {
        frameReader = reader;
    }

    void addCloseListener(Runnable listener) {
        channel.closeFuture().addListener(_ -> listener.run());
    }

    /** Sends or drops {@code frame}, and releases it. */
    void send(ByteBuf frame) {
        isIdle = false;
        if (channel.isWritable()) {
            var _ = channel.writeAndFlush(frame, channel.voidPromise());
        } else {
            frame.release();
        }
    }

    /** Returns whether no frame was sent or received since the previous call. */
    boolean pollIdle() {
        boolean wasIdle = isIdle;
        isIdle = true;
        return wasIdle;
    }

    /** Closes the channel once the socket has taken all frames. */
    void closeAfterFlush() {
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    void close() {
        var _ = channel.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf payload) {
        isIdle = false;
        if (frameReader != null) {
            frameReader.accept(payload);
        } else if (!peerHandshake.isDone()) {
            peerHandshake.complete(Handshake.decode(payload));
        } else {
            close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!channel.isOpen()) {
            return; // Each of thousands of queued frames fails with the channel.
        }
        if (cause instanceof IOException) {
            LOGGER.debug("The connection with {} failed", channel.remoteAddress(), cause);
        } else {
            LOGGER.warn("Closing the connection with {}: {}", channel.remoteAddress(), cause.toString());
        }
        close();
    }
}
