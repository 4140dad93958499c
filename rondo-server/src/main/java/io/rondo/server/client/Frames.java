package io.rondo.server.client;

import static com.datastax.oss.protocol.internal.ProtocolConstants.Version.V4;

import com.datastax.oss.protocol.internal.Compressor;
import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.FrameCodec;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.FrameFlag;
import com.datastax.oss.protocol.internal.request.AuthResponse;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.AuthSuccess;
import com.datastax.oss.protocol.internal.response.Authenticate;
import com.datastax.oss.protocol.internal.response.Event;
import com.datastax.oss.protocol.internal.response.Ready;
import com.datastax.oss.protocol.internal.response.Result;
import com.datastax.oss.protocol.internal.response.Supported;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.SchemaChange;
import com.datastax.oss.protocol.internal.response.result.SetKeyspace;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rondo.cql.CqlException;
import io.rondo.cql.request.RowsMessage;
import java.util.Arrays;
import java.util.List;
import net.jpountz.lz4.LZ4Factory;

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

    private static final FrameCodec<ByteBuf> CODEC =
            new FrameCodec<>(new ByteBufPrimitives(), Compressor.none(), Frames::registerCodecs);

    private Frames() {}

    /** Decodes one whole frame, or throws a {@link CqlException}. */
    static Frame decode(ByteBuf frame, boolean allowsCompression, int maxBodyLength) {
        try {
            boolean isCompressed = (frame.getByte(frame.readerIndex() + FLAGS_OFFSET) & FrameFlag.COMPRESSED) != 0;
            if (isCompressed && !allowsCompression) {
                throw new IllegalArgumentException("it is compressed, but STARTUP chose no compression");
            }
            return CODEC.decode(isCompressed ? decompress(frame, maxBodyLength) : frame);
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
            int streamId, Message response, List<String> warnings, boolean allowsCompression, ByteBuf output) {
        int start = output.writerIndex();
        // Writing the length afterwards saves a pass over the message.
        CODEC.encodeInto(Frame.forResponse(V4, streamId, null, Frame.NO_PAYLOAD, warnings, response), 0, output);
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

    private static void registerCodecs(FrameCodec.CodecGroup.Registry registry) {
        registry.addDecoder(new Options.Codec(V4))
                .addDecoder(new Startup.Codec(V4))
                .addDecoder(new AuthResponse.Codec(V4))
                .addDecoder(new Register.Codec(V4))
                .addDecoder(new Query.Codec(V4))
                .addDecoder(new Prepare.Codec(V4))
                .addDecoder(new Execute.Codec(V4))
                .addDecoder(new Batch.Codec(V4))
                .addEncoder(new Supported.Codec(V4))
                .addEncoder(new Ready.Codec(V4))
                .addEncoder(new Authenticate.Codec(V4))
                .addEncoder(new AuthSuccess.Codec(V4))
                .addEncoder(new Event.Codec(V4))
                .addEncoder(new com.datastax.oss.protocol.internal.response.Error.Codec(V4))
                .addEncoder(new Result.Codec(
                        V4,
                        new com.datastax.oss.protocol.internal.response.result.Void.SubCodec(V4),
                        new RowsMessage.Codec(V4),
                        new SetKeyspace.SubCodec(V4),
                        new Prepared.SubCodec(V4),
                        new SchemaChange.SubCodec(V4)));
    }
}
