package io.rondo.server.loop;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/** Merges all flushes of a channel in one iteration of its {@link EventLoop} into one system call. */
public final class DeferredFlushHandler extends ChannelOutboundHandlerAdapter {
    private boolean isFlushScheduled;

    @Override
    public void flush(ChannelHandlerContext context) {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            EventLoop.getCurrent().runAtFlush(() -> {
                isFlushScheduled = false;
                context.flush();
            });
        }
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        var _ = context.flush().close(promise);
    }
}
