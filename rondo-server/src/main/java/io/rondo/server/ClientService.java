package io.rondo.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.SslContext;
import io.rondo.cql.request.RequestProcessor;
import io.rondo.server.client.ClientInitializer;
import io.rondo.server.loop.DeferredFlushHandler;
import io.rondo.server.loop.Sockets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The CQL port. */
final class ClientService {
    private static final long DRAIN_TIMEOUT_SECONDS = 5;

    private final ClientInitializer initializer;
    private final Channel listener;

    /** Blocks until the port is bound. */
    ClientService(
            LoopGroup loops, InetSocketAddress address, @Nullable SslContext sslContext, RequestProcessor processor)
            throws IOException {
        initializer = new ClientInitializer(processor);
        listener = Sockets.listen(loops.getControlLoop(), loops.getEngineLoops(), address, new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                if (sslContext != null) {
                    channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
                }
                channel.pipeline().addLast(new DeferredFlushHandler(), initializer);
            }
        });
    }

    /** Refuses new connections, and closes each open one once its requests are answered. */
    void drain() throws InterruptedException {
        listener.close().await();
        initializer
                .drain()
                .thenApply(_ -> true)
                .completeOnTimeout(false, DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
    }
}
