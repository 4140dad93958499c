package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Compressor;
import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.FrameCodec;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.request.Startup;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rondo.cql.request.ByteBufPrimitives;
import io.rondo.server.config.Addresses;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;

/** A native-protocol connection that never resends, and discards the bodies of results. */
final class FrameSocket implements AutoCloseable {
    static final String SUCCESS = "success";

    private static final FrameCodec<ByteBuf> CODEC =
            FrameCodec.defaultClient(ByteBufPrimitives.INSTANCE, Compressor.none());
    private static final int OPCODE_OFFSET = 4;

    private final Socket socket;
    private final DataInputStream input;

    FrameSocket(String host) throws IOException {
        socket = new Socket(host, Addresses.CLIENT_PORT);
        socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        input = new DataInputStream(socket.getInputStream());
        sendRequest(new Startup());
    }

    static byte[] encodeFrame(Message request) {
        ByteBuf frame =
                CODEC.encode(Frame.forRequest(ProtocolConstants.Version.V4, 1, false, Frame.NO_PAYLOAD, request));
        byte[] bytes = ByteBufUtil.getBytes(frame);
        frame.release();
        return bytes;
    }

    /** Returns the {@linkplain #readOutcome outcome} of {@code request}. */
    String sendRequest(Message request) throws IOException {
        writeFrame(encodeFrame(request));
        return readOutcome();
    }

    void writeFrame(byte[] frame) throws IOException {
        socket.getOutputStream().write(frame);
    }

    /** Returns {@link #SUCCESS} or the message of an error, which must not be a server or protocol error. */
    String readOutcome() throws IOException {
        input.skipNBytes(OPCODE_OFFSET);
        boolean isError = input.readByte() == ProtocolConstants.Opcode.ERROR;
        int length = input.readInt();
        if (!isError) {
            input.skipNBytes(length);
            return SUCCESS;
        }
        ByteBuf body = Unpooled.wrappedBuffer(input.readNBytes(length));
        int code = body.readInt();
        String message = ByteBufPrimitives.INSTANCE.readString(body);
        assertThat(code).as(message).isNotIn(ErrorCode.SERVER_ERROR, ErrorCode.PROTOCOL_ERROR);
        return message;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
