package io.rondo.server.security;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;

/** Limits the input that {@link SslHandler} buffers while a step of the handshake waits in its executor. */
public final class BoundedSslHandler extends SslHandler {
    /** A client sends far less before it needs a response. */
    private static final int MAX_BUFFERED_BYTES = 128 << 10;

    public BoundedSslHandler(SSLEngine engine, Executor handshakeExecutor) {
        super(engine, handshakeExecutor);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) throws Exception {
        if (actualReadableBytes() >= MAX_BUFFERED_BYTES) {
            ((ByteBuf) input).release();
            var _ = context.close();
        } else {
            super.channelRead(context, input);
        }
    }
}
