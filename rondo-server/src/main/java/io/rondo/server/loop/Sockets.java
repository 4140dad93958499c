package io.rondo.server.loop;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultithreadEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.NotYetConnectedException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;

/** Creates channels on epoll where it is available, and on NIO elsewhere. */
public final class Sockets {
    private static final boolean HAS_EPOLL = Epoll.isAvailable();

    private Sockets() {}

    static IoHandlerFactory createIoHandlerFactory() {
        return HAS_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    public static Bootstrap createBootstrap(EventLoop loop) {
        return new Bootstrap()
                .group(loop.getIo())
                .channel(HAS_EPOLL ? EpollSocketChannel.class : NioSocketChannel.class);
    }

    /** Binds {@code address}. Accepted channels go to {@code childLoops} in rotation, with {@code handler}. */
    public static Channel listen(
            EventLoop loop, List<EventLoop> childLoops, InetSocketAddress address, ChannelHandler handler)
            throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(loop.getIo(), new ExistingLoopGroup(childLoops))
                .channel(HAS_EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(handler)
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw createListenError(address, binding.cause());
        }
        return binding.channel();
    }

    /** Throws what {@link #listen} would, without accepting a connection. */
    public static void checkCanListen(InetSocketAddress address) throws IOException {
        try (Socket socket = new Socket()) {
            socket.setReuseAddress(true);
            socket.bind(address);
        } catch (IOException e) {
            throw createListenError(address, e);
        }
    }

    private static IOException createListenError(InetSocketAddress address, Throwable cause) {
        return new IOException(
                "cannot listen on %s:%d: %s".formatted(address.getHostString(), address.getPort(), cause.getMessage()),
                cause);
    }

    /**
     * Closes {@code channel} when sent bytes stay unacknowledged. Without this, TCP's retransmission backoff keeps a
     * connection silent for minutes after a partition ends.
     */
    public static void setAcknowledgementTimeout(Channel channel, int timeoutMillis) {
        if (HAS_EPOLL) {
            channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, timeoutMillis);
        }
    }

    /** Disconnects the peer of {@code channel} from any thread, if it runs on epoll. Its loop later closes the channel. */
    public static void shutDownSocket(Channel channel) {
        if (channel instanceof EpollSocketChannel epollChannel
                && epollChannel.fd() instanceof io.netty.channel.unix.Socket socket) {
            try {
                socket.shutdown();
            } catch (IOException | NotYetConnectedException _) {
                // The connection has already ended.
            }
        }
    }

    /** Moves {@code channel} to {@code target}, where {@code continuation} then runs before the next read. */
    public static void moveChannel(Channel channel, EventLoop target, Runnable continuation) {
        channel.config().setAutoRead(false);
        channel.deregister()
                .addListener(_ -> target.getIo().register(channel).addListener(registration -> {
                    if (registration.isSuccess()) {
                        continuation.run();
                        channel.config().setAutoRead(true);
                    }
                }));
    }

    private static final class ExistingLoopGroup extends MultithreadEventLoopGroup {
        ExistingLoopGroup(List<EventLoop> loops) {
            super(loops.size(), (Executor) Runnable::run, loops.iterator());
        }

        @Override
        protected IoEventLoop newChild(Executor executor, Object... arguments) {
            return ((EventLoop) ((Iterator<?>) arguments[0]).next()).getIo();
        }
    }
}
