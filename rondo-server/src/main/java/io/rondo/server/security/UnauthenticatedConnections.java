package io.rondo.server.security;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerAdapter;
import io.netty.channel.ChannelHandlerContext;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the memory that clients without credentials can hold on one port. A connection counts while this handler is in
 * its pipeline. Past the limit the oldest is closed, so that idle connections cannot lock out a client that has credentials.
 */
@ChannelHandler.Sharable
public final class UnauthenticatedConnections extends ChannelHandlerAdapter {
    /** Several times what one can hold: TLS buffers, and an unfinished request or an unread response. */
    private static final int HEAP_BYTES_PER_CONNECTION = 512 << 10;

    private final long maxCount = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION;
    private final SequencedSet<Channel> channels = new LinkedHashSet<>();

    /** Stops counting {@code channel}, if it is counted. Call on its event loop. */
    public static void markAuthenticated(Channel channel) {
        if (channel.pipeline().get(UnauthenticatedConnections.class) != null) {
            channel.pipeline().remove(UnauthenticatedConnections.class);
        }
    }

    @Override
    public synchronized void handlerAdded(ChannelHandlerContext context) {
        channels.add(context.channel());
        if (channels.size() > maxCount) {
            Channel oldest = channels.removeFirst();
            // Closing from the head skips the TLS handler, which would keep its buffers until the client has read them.
            ChannelHandlerContext head = oldest.pipeline().firstContext();
            var _ = head == null ? oldest.close() : head.close();
        }
    }

    @Override
    public synchronized void handlerRemoved(ChannelHandlerContext context) {
        channels.remove(context.channel());
    }
}
