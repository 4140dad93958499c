package io.rondo.workload.load;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.connection.ClosedConnectionException;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.internal.core.channel.ChannelFactory;
import com.datastax.oss.driver.internal.core.channel.DriverChannel;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One connection of a {@link DirectClient}. The requests of consecutive tasks share a buffer and a write. Confined to its thread. */
final class DirectChannel extends ByteToMessageDecoder {
    private static final int MAX_STREAM_COUNT = 1 << 15;
    private static final int INITIAL_OUTPUT_BYTES = 4096;

    private record Request(Operation operation, long sendNanos, CompletableFuture<Response> response) {}

    /** A stream stays in use until its response arrives, even after a timeout. */
    private static final class Stream {
        final int id;

        @Nullable
        Request request;

        Stream(int id) {
            this.id = id;
        }
    }

    private final Channel channel;
    private final Node node;
    private final DirectCodec codec;
    private final List<Stream> streams = new ArrayList<>();
    private final Deque<Stream> freeStreams = new ArrayDeque<>();
    private @Nullable ByteBuf output;

    /** Takes over {@code driverChannel}, on which the driver has completed the TLS handshake, STARTUP and the login. */
    DirectChannel(DriverChannel driverChannel, Node node, DirectCodec codec) {
        this.node = node;
        this.codec = codec;
        channel = driverChannel.closeFuture().channel();
        channel.pipeline().remove(ChannelFactory.HEARTBEAT_HANDLER_NAME);
        channel.pipeline().remove(ChannelFactory.INFLIGHT_HANDLER_NAME);
        channel.pipeline().remove(ChannelFactory.FRAME_TO_BYTES_ENCODER_NAME);
        channel.pipeline().replace(ChannelFactory.BYTES_TO_FRAME_DECODER_NAME, "direct", this);
    }

    boolean isOpen() {
        return channel.isOpen();
    }

    boolean canSend() {
        return isOpen() && getInFlightCount() < MAX_STREAM_COUNT;
    }

    int getInFlightCount() {
        return streams.size() - freeStreams.size();
    }

    /** Sends {@code statement}, which is that of {@code operation}, perhaps with a request ID. */
    CompletableFuture<Response> send(Operation operation, Statement<?> statement) {
        if (freeStreams.isEmpty()) {
            streams.add(new Stream(streams.size()));
            freeStreams.push(streams.getLast());
        }
        if (output == null) {
            output = channel.alloc().ioBuffer(INITIAL_OUTPUT_BYTES);
            channel.eventLoop().execute(this::flush);
        }
        Stream stream = freeStreams.pop();
        codec.encodeRequest(stream.id, statement, output);
        stream.request = new Request(operation, System.nanoTime(), new CompletableFuture<>());
        return stream.request.response();
    }

    void failExpiredRequests(Duration timeout) {
        long cutoffNanos = System.nanoTime() - timeout.toNanos();
        for (Stream stream : streams) {
            Request request = stream.request;
            if (request != null
                    && request.sendNanos() - cutoffNanos < 0
                    && !request.response().isDone()) {
                request.response()
                        .completeExceptionally(new DriverTimeoutException("Query timed out after " + timeout));
            }
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) {
        while (input.isReadable(DirectCodec.HEADER_BYTES)) {
            int frameLength =
                    DirectCodec.HEADER_BYTES + input.getInt(input.readerIndex() + DirectCodec.BODY_LENGTH_OFFSET);
            if (!input.isReadable(frameLength)) {
                return;
            }
            completeRequest(input.readSlice(frameLength));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        for (Stream stream : streams) {
            if (stream.request != null) {
                stream.request
                        .response()
                        .completeExceptionally(
                                new ClosedConnectionException("Lost the connection to " + node.getEndPoint()));
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = channel.close();
    }

    private void completeRequest(ByteBuf frame) {
        Stream stream = streams.get(frame.getShort(DirectCodec.STREAM_ID_OFFSET));
        Request request = requireNonNull(stream.request);
        stream.request = null;
        freeStreams.push(stream);
        try {
            request.response().complete(codec.decodeResponse(request.operation(), node, frame));
        } catch (RuntimeException e) {
            request.response().completeExceptionally(e);
        }
    }

    private void flush() {
        ByteBuf requests = output;
        output = null;
        var _ = channel.writeAndFlush(requests, channel.voidPromise());
    }
}
