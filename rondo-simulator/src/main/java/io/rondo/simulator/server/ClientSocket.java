package io.rondo.simulator.server;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import io.rondo.server.client.ClientInitializer;
import io.rondo.server.loop.Loop;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.core.Environment;
import java.net.InetSocketAddress;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** A TCP connection from a client to a {@link SimulatedServer}. Each direction keeps its order, and each side learns of a close by itself. */
public final class ClientSocket {
    /** The client's side. It receives nothing after a close. */
    public interface Listener {
        /** {@code bytes} holds one or more whole frames. */
        void onBytes(byte[] bytes);

        void onClose();
    }

    /** The resolution of the timers of the server's channel. */
    private static final long TICK_MICROS = 50_000;

    private final NodeProcess process;
    private final Environment environment;
    private final Loop loop;
    private final Listener listener;
    private final InetSocketAddress clientAddress;
    private final MockTicker ticker = Ticker.newMockTicker();
    private final Direction requests = new Direction();
    private final Direction responses = new Direction();
    private final ServerChannel channel = new ServerChannel();
    private final NavigableSet<Long> readTimesMicros = new TreeSet<>();
    private long serverCloseMicros = Long.MAX_VALUE;
    private boolean isClientOpen = true;

    ClientSocket(NodeProcess process, Loop loop, ClientInitializer initializer, String clientHost, Listener listener) {
        this.process = process;
        this.environment = process.getCluster().getEnvironment();
        this.loop = loop;
        this.listener = listener;
        clientAddress = InetSocketAddress.createUnresolved(clientHost, 0);
        channel.config().setAllocator(new HeapAllocator());
        var _ = channel.closeFuture().addListener(_ -> {
            serverCloseMicros = environment.getNowMicros();
            responses.transmit(this::closeClientSide);
        });
        loop.execute(() -> channel.pipeline().addLast(initializer));
        scheduleTick();
    }

    /** {@code onRead} gets the longest time for which the server has read nothing from this socket while {@code bytes} were on their way. */
    public void send(byte[] bytes, LongConsumer onRead) {
        long sentMicros = environment.getNowMicros();
        requests.transmit(() -> loop.execute(() -> {
            onRead.accept(recordRead(sentMicros));
            if (channel.isOpen()) {
                channel.writeInbound(Unpooled.buffer(bytes.length).writeBytes(bytes));
            }
        }));
    }

    /** Delays what the client sends from now on until {@code durationMicros} have passed. */
    public void stallRequests(long durationMicros) {
        requests.stallFor(durationMicros);
    }

    /** The same for what the server sends. */
    public void stallResponses(long durationMicros) {
        responses.stallFor(durationMicros);
    }

    /** Closes the client's side. The server still gets what was sent, and learns of the close {@code noticeDelayMicros} after that. */
    public void close(long noticeDelayMicros) {
        closeClientSide();
        requests.transmit(() -> process.schedule(
                noticeDelayMicros,
                () -> loop.execute(() -> {
                    var _ = channel.close();
                })));
    }

    private long recordRead(long sentMicros) {
        readTimesMicros.headSet(sentMicros).clear();
        readTimesMicros.add(environment.getNowMicros());
        long silenceMicros = 0;
        long previousMicros = sentMicros;
        for (long readMicros : readTimesMicros) {
            silenceMicros = Math.max(silenceMicros, readMicros - previousMicros);
            previousMicros = readMicros;
        }
        return silenceMicros;
    }

    /** When the server has closed its side, or {@code Long.MAX_VALUE}. */
    public long getServerCloseMicros() {
        return serverCloseMicros;
    }

    private void closeClientSide() {
        if (isClientOpen) {
            isClientOpen = false;
            listener.onClose();
        }
    }

    private void scheduleTick() {
        environment.queue().schedule(TICK_MICROS, () -> {
            if (!process.isAlive()) {
                serverCloseMicros = Math.min(serverCloseMicros, environment.getNowMicros());
                // A killed process resets its connections at once. A machine without power stays silent.
                environment.queue().schedule(environment.random().nextLogUniform(1, 3_000_000), this::closeClientSide);
            } else if (channel.isOpen()) {
                ticker.advance(TICK_MICROS, TimeUnit.MICROSECONDS);
                loop.execute(channel::runPendingTasks);
                scheduleTick();
            }
        });
    }

    private final class Direction {
        private long lastArrivalMicros;

        void stallFor(long durationMicros) {
            lastArrivalMicros = Math.max(lastArrivalMicros, environment.getNowMicros() + durationMicros);
        }

        void transmit(Runnable delivery) {
            stallFor(environment.random().nextAround(environment.parameters().latencyMicros()));
            environment.queue().schedule(lastArrivalMicros - environment.getNowMicros(), delivery);
        }
    }

    private final class ServerChannel extends EmbeddedChannel {
        ServerChannel() {
            super(EmbeddedChannel.builder().ticker(ticker));
        }

        @Override
        protected InetSocketAddress remoteAddress0() {
            return clientAddress;
        }

        @Override
        protected void handleOutboundMessage(Object buffer) {
            byte[] bytes = ByteBufUtil.getBytes((ByteBuf) buffer);
            responses.transmit(() -> {
                if (isClientOpen) {
                    listener.onBytes(bytes);
                }
            });
        }
    }

    /** A crashed process releases no buffer, so all are left to the garbage collector. */
    private static final class HeapAllocator extends AbstractByteBufAllocator {
        @Override
        protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
            return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity);
        }

        @Override
        protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
            return newHeapBuffer(initialCapacity, maxCapacity);
        }

        @Override
        public boolean isDirectBufferPooled() {
            return false;
        }
    }
}
