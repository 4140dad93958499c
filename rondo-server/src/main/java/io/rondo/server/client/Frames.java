package io.rondo.server.client;

import static com.datastax.oss.protocol.internal.ProtocolConstants.Version.V4;
import static java.util.Objects.requireNonNull;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.FrameFlag;
import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import com.datastax.oss.protocol.internal.request.AuthResponse;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.AuthSuccess;
import com.datastax.oss.protocol.internal.response.Authenticate;
import com.datastax.oss.protocol.internal.response.Event;
import com.datastax.oss.protocol.internal.response.Ready;
import com.datastax.oss.protocol.internal.response.Result;
import com.datastax.oss.protocol.internal.response.Supported;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rondo.cql.CqlException;
import io.rondo.cql.request.BatchMessage;
import io.rondo.cql.request.ByteBufPrimitives;
import io.rondo.cql.request.RequestFrame;
import io.rondo.cql.request.RowsMessage;
import io.rondo.cql.request.StatementMessage;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/** Decodes request frames and encodes response frames, with optional LZ4 compression of their bodies. */
final class Frames {
    static final int HEADER_LENGTH = 9;
    static final int STREAM_OFFSET = 2;
    static final int BODY_LENGTH_OFFSET = 5;

    private static final int FLAGS_OFFSET = 1;

    /** Each frame says whether it is compressed, and shorter bodies gain too little. */
    private static final int MIN_COMPRESSED_LENGTH = 512;

    /** The pure Java implementation checks bounds, which untrusted input needs. */
    private static final LZ4Factory LZ4 = LZ4Factory.safeInstance();

    private static final int RESPONSE_BIT = 0x80;

    /** The library's codecs, for the messages that are not statements or rows. */
    private static final Map<Integer, Message.Codec> DECODERS = indexByOpcode(
            new Options.Codec(V4),
            new Startup.Codec(V4),
            new AuthResponse.Codec(V4),
            new Register.Codec(V4),
            new Prepare.Codec(V4));

    private static final Map<Integer, Message.Codec> ENCODERS = indexByOpcode(
            new Supported.Codec(V4),
            new Ready.Codec(V4),
            new Authenticate.Codec(V4),
            new AuthSuccess.Codec(V4),
            new Event.Codec(V4),
            new com.datastax.oss.protocol.internal.response.Error.Codec(V4),
            new Result.Codec(V4));

    private Frames() {}

    /** Decodes one whole frame, or throws a {@link CqlException}. */
    static RequestFrame decode(ByteBuf frame, boolean allowsCompression, int maxBodyLength) {
        try {
            boolean isCompressed = (frame.getByte(frame.readerIndex() + FLAGS_OFFSET) & FrameFlag.COMPRESSED) != 0;
            if (isCompressed && !allowsCompression) {
                throw new IllegalArgumentException("it is compressed, but STARTUP chose no compression");
            }
            return readPlainFrame(isCompressed ? decompress(frame, maxBodyLength) : frame);
        } catch (CqlException e) {
            throw e;
        } catch (IndexOutOfBoundsException e) {
            throw CqlException.protocol("Malformed frame: the body ends early");
        } catch (RuntimeException e) {
            throw CqlException.protocol("Malformed frame: " + e.getMessage());
        }
    }

    /** Appends a response frame to {@code output}. */
    static void encode(
            int streamId,
            @Nullable UUID traceId,
            Message response,
            List<String> warnings,
            boolean allowsCompression,
            ByteBuf output) {
        int start = output.writerIndex();
        // Writing the length afterwards saves a pass over the message.
        output.writeByte(V4 | RESPONSE_BIT)
                .writeByte((warnings.isEmpty() ? 0 : FrameFlag.WARNING) | (traceId == null ? 0 : FrameFlag.TRACING))
                .writeShort(streamId)
                .writeByte(response.opcode)
                .writeInt(0);
        if (traceId != null) {
            output.writeLong(traceId.getMostSignificantBits()).writeLong(traceId.getLeastSignificantBits());
        }
        if (!warnings.isEmpty()) {
            ByteBufPrimitives.INSTANCE.writeStringList(warnings, output);
        }
        if (response instanceof RowsMessage rows) {
            rows.writeTo(output);
        } else {
            requireNonNull(ENCODERS.get(response.opcode)).encode(output, response, ByteBufPrimitives.INSTANCE);
        }
        int bodyStart = start + HEADER_LENGTH;
        int bodyLength = output.writerIndex() - bodyStart;
        if (allowsCompression && bodyLength >= MIN_COMPRESSED_LENGTH) {
            byte[] compressed = LZ4.fastCompressor().compress(ByteBufUtil.getBytes(output, bodyStart, bodyLength));
            output.writerIndex(bodyStart).writeInt(bodyLength).writeBytes(compressed);
            output.setByte(start + FLAGS_OFFSET, output.getByte(start + FLAGS_OFFSET) | FrameFlag.COMPRESSED);
        }
        output.setInt(start + BODY_LENGTH_OFFSET, output.writerIndex() - bodyStart);
    }

    static CqlException createTooLargeError(long bodyLength, int maxBodyLength) {
        return CqlException.invalid("The request has " + bodyLength + " bytes; the limit is " + maxBodyLength);
    }

    private static ByteBuf decompress(ByteBuf frame, int maxBodyLength) {
        byte[] header = new byte[HEADER_LENGTH];
        frame.readBytes(header);
        long bodyLength = frame.readUnsignedInt();
        if (bodyLength > maxBodyLength) {
            throw createTooLargeError(bodyLength, maxBodyLength);
        }
        byte[] compressed = ByteBufUtil.getBytes(frame);
        // LZ4 expands a byte at most 255 times, so a short frame cannot force a large allocation.
        byte[] plain = Arrays.copyOf(header, HEADER_LENGTH + (int) Math.min(bodyLength, 255L * compressed.length));
        plain[FLAGS_OFFSET] &= (byte) ~FrameFlag.COMPRESSED;
        if (bodyLength > 0
                && LZ4.safeDecompressor().decompress(compressed, 0, compressed.length, plain, HEADER_LENGTH)
                        != bodyLength) {
            throw new IllegalArgumentException("the body does not decompress to the declared " + bodyLength + " bytes");
        }
        return Unpooled.wrappedBuffer(plain).setInt(BODY_LENGTH_OFFSET, (int) bodyLength);
    }

    private static RequestFrame readPlainFrame(ByteBuf frame) {
        int byteCount = frame.readableBytes();
        int flags = frame.skipBytes(FLAGS_OFFSET).readByte();
        int streamId = frame.readShort();
        int opcode = frame.readByte();
        frame.skipBytes(Integer.BYTES);
        byte[] requestId = null;
        byte[] requestToken = null;
        byte[] requestMode = null;
        for (int count = (flags & FrameFlag.CUSTOM_PAYLOAD) == 0 ? 0 : frame.readUnsignedShort(); count > 0; count--) {
            String key = new String(ByteBufPrimitives.INSTANCE.readShortBytes(frame), StandardCharsets.ISO_8859_1);
            byte[] value = ByteBufPrimitives.readValue(frame);
            requestId = key.equals(RequestFrame.REQUEST_ID_KEY) ? value : requestId;
            requestToken = key.equals(RequestFrame.REQUEST_TOKEN_KEY) ? value : requestToken;
            requestMode = key.equals(RequestFrame.REQUEST_MODE_KEY) ? value : requestMode;
        }
        Message message = switch (opcode) {
            case Opcode.EXECUTE -> StatementMessage.readExecute(frame);
            case Opcode.QUERY -> StatementMessage.readQuery(frame);
            case Opcode.BATCH -> new BatchMessage(frame);
            default -> {
                Message.Codec decoder = DECODERS.get(opcode);
                if (decoder == null) {
                    throw new IllegalArgumentException("Unsupported request opcode: " + opcode);
                }
                yield decoder.decode(frame, ByteBufPrimitives.INSTANCE);
            }
        };
        return new RequestFrame(
                streamId, byteCount, requestId, requestToken, requestMode, (flags & FrameFlag.TRACING) != 0, message);
    }

    private static Map<Integer, Message.Codec> indexByOpcode(Message.Codec... codecs) {
        return Arrays.stream(codecs).collect(Collectors.toMap(codec -> codec.opcode, codec -> codec));
    }
}
