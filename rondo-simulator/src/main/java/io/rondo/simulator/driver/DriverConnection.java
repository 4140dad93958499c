package io.rondo.simulator.driver;

import com.datastax.oss.protocol.internal.Compressor;
import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.FrameCodec;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.Ready;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rondo.cql.request.ByteBufPrimitives;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.server.ClientSocket;
import io.rondo.simulator.server.SimulatedServer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A driver's connection to one node: its handshake, stream IDs and preparations. */
final class DriverConnection implements ClientSocket.Listener {
    /** Receives the response to a frame, or null if the connection has closed first. */
    interface ResponseHandler extends Consumer<@Nullable Message> {}

    private static final FrameCodec<ByteBuf> CODEC =
            FrameCodec.defaultClient(ByteBufPrimitives.INSTANCE, Compressor.none());

    private final DriverSession session;
    private final Machine machine;
    private final ClientSocket socket;
    private final StreamIds streamIds;
    private final Map<Integer, ResponseHandler> handlersByStreamId = new LinkedHashMap<>();
    private final Map<String, List<ResponseHandler>> sharedPreparations = new HashMap<>();
    private boolean isReady;
    private boolean isClosed;

    DriverConnection(DriverSession session, Machine machine, SimulatedServer server) {
        this.session = session;
        this.machine = machine;
        streamIds = new StreamIds(session.getOptions().kind());
        socket = server.connect(session.getOptions().host(), this);
    }

    void startHandshake(Map<String, String> startupOptions, Runnable onReady) {
        sendFrame(
                Options.INSTANCE,
                _ -> sendFrame(new Startup(startupOptions), response -> {
                    isReady = response instanceof Ready;
                    if (isReady) {
                        onReady.run();
                    }
                }));
    }

    Machine getMachine() {
        return machine;
    }

    ClientSocket getSocket() {
        return socket;
    }

    boolean isUsable() {
        return isReady && !isClosed;
    }

    boolean isClosed() {
        return isClosed;
    }

    boolean hasUnansweredFrames() {
        return !handlersByStreamId.isEmpty();
    }

    private void sendFrame(Message message, ResponseHandler handler) {
        sendFrame(message, Map.of(), _ -> {}, handler);
    }

    /** @param onRead see {@link ClientSocket#send} */
    void sendFrame(Message message, Map<String, ByteBuffer> payload, LongConsumer onRead, ResponseHandler handler) {
        if (isClosed) {
            handler.accept(null);
            return;
        }
        int streamId = streamIds.acquireId();
        handlersByStreamId.put(streamId, handler);
        session.getTrace().log(this, "sends stream, opcode:", streamId, message.opcode);
        socket.send(
                ByteBufUtil.getBytes(CODEC.encode(
                        Frame.forRequest(ProtocolConstants.Version.V4, streamId, false, payload, message))),
                onRead);
    }

    void prepareStatement(String text, ResponseHandler handler) {
        List<ResponseHandler> handlers = session.getOptions().kind().sharesPreparations()
                ? sharedPreparations.computeIfAbsent(text, _ -> new ArrayList<>())
                : new ArrayList<>();
        handlers.add(handler);
        if (handlers.size() == 1) {
            sendFrame(new Prepare(text), response -> {
                sharedPreparations.remove(text);
                if (response instanceof Prepared prepared) {
                    session.setPreparedId(machine, text, prepared.preparedQueryId);
                }
                handlers.forEach(waiting -> waiting.accept(response));
            });
        }
    }

    @Override
    public void onBytes(byte[] bytes) {
        ByteBuf input = Unpooled.wrappedBuffer(bytes);
        while (input.isReadable() && !isClosed) {
            Frame frame = CODEC.decode(
                    input.readSlice(FrameCodec.V3_ENCODED_HEADER_SIZE + CODEC.decodeBodySize(input.slice())));
            ResponseHandler handler = handlersByStreamId.remove(frame.streamId);
            if (handler == null) {
                throw Invariant.SINGLE_CALLBACK.createViolation(
                        "%s receives %s on the unused stream %d", this, frame.message, frame.streamId);
            }
            session.getTrace().log(this, "receives stream, opcode:", frame.streamId, frame.message.opcode);
            streamIds.releaseId(frame.streamId);
            handler.accept(frame.message);
        }
    }

    @Override
    public void onClose() {
        session.getTrace().log(this, "is closed");
        isClosed = true;
        List<ResponseHandler> handlers = List.copyOf(handlersByStreamId.values());
        handlersByStreamId.clear();
        handlers.forEach(handler -> handler.accept(null));
    }

    @Override
    public String toString() {
        return session + "-" + machine;
    }
}
