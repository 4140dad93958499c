package io.rondo.server.client;

import com.datastax.oss.protocol.internal.Compressor;
import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.FrameCodec;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rondo.cql.request.ByteBufPrimitives;
import io.rondo.cql.request.RequestFrame;
import io.rondo.cql.type.Values;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.UUID;

/** A blocking connection that sends exactly the frames or bytes that a test gives it. */
final class RawClient implements AutoCloseable {
    private static final FrameCodec<ByteBuf> CODEC =
            FrameCodec.defaultClient(ByteBufPrimitives.INSTANCE, Compressor.none());

    private final Socket socket;
    private final DataInputStream input;

    RawClient(InetSocketAddress address) throws IOException {
        socket = new Socket(address.getAddress(), address.getPort());
        socket.setSoTimeout(30_000);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(socket.getInputStream());
    }

    static RawClient start(InetSocketAddress address) throws IOException {
        RawClient client = new RawClient(address);
        client.call(new Startup());
        return client;
    }

    static byte[] encode(int streamId, Message request) {
        return ByteBufUtil.getBytes(CODEC.encode(Frame.forRequest(4, streamId, false, Frame.NO_PAYLOAD, request)));
    }

    void send(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    Frame receive() throws IOException {
        byte[] header = new byte[Frames.HEADER_LENGTH];
        input.readFully(header);
        byte[] body = input.readNBytes(ByteBuffer.wrap(header).getInt(Frames.BODY_LENGTH_OFFSET));
        return CODEC.decode(Unpooled.wrappedBuffer(header, body));
    }

    Message call(Message request) throws IOException {
        send(encode(1, request));
        return receive().message;
    }

    Message query(String text) throws IOException {
        return call(new Query(text));
    }

    Message query(String text, UUID requestId) throws IOException {
        return queryWithPayload(text, Map.of(RequestFrame.REQUEST_ID_KEY, ByteBuffer.wrap(Values.ofUuid(requestId))));
    }

    Message queryWithPayload(String text, Map<String, ByteBuffer> payload) throws IOException {
        send(ByteBufUtil.getBytes(CODEC.encode(Frame.forRequest(4, 1, false, payload, new Query(text)))));
        return receive().message;
    }

    void createTestTable() throws IOException {
        query("CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy'}");
        query("CREATE TABLE ks.t (k int PRIMARY KEY, v text)");
    }

    boolean isClosedByServer() throws IOException {
        return input.read() < 0;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
