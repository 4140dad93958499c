package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.PrimitiveCodec;
import com.datastax.oss.protocol.internal.PrimitiveSizes;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.response.Result;
import com.datastax.oss.protocol.internal.response.result.DefaultRows;
import com.datastax.oss.protocol.internal.response.result.RowsMetadata;
import io.rondo.cql.CqlException;
import io.rondo.protocol.api.Failure;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A ROWS result that is encoded straight from arrays. The library's own needs a {@code ByteBuffer} for each value. */
public final class RowsMessage extends Result {
    private final RowsMetadata metadata;
    private final List<byte[] @Nullable []> rows;
    private final boolean isWriteResult;

    RowsMessage(RowsMetadata metadata, List<byte[] @Nullable []> rows, boolean isWriteResult) {
        super(ProtocolConstants.ResultKind.ROWS);
        this.metadata = metadata;
        this.rows = rows;
        this.isWriteResult = isWriteResult;
    }

    /** The encoded size of the rows, without the metadata. */
    public int countValueBytes() {
        return rows.stream()
                .flatMap(Arrays::stream)
                .mapToInt(PrimitiveSizes::sizeOfBytes)
                .sum();
    }

    /** The error for a client that cannot be sent these rows. Only a read may be reported as not applied. */
    public CqlException createOverloadError() {
        return CqlException.ofWriteFailure(isWriteResult ? Failure.TIMEOUT : Failure.OVERLOADED);
    }

    public static final class Codec extends Result.SubCodec {
        public Codec(int protocolVersion) {
            super(ProtocolConstants.ResultKind.ROWS, protocolVersion);
        }

        @Override
        public <B> void encode(B output, Message message, PrimitiveCodec<B> encoder) {
            RowsMessage result = (RowsMessage) message;
            result.metadata.encode(output, encoder, false, protocolVersion);
            encoder.writeInt(result.rows.size(), output);
            for (byte[] @Nullable [] row : result.rows) {
                for (byte[] value : row) {
                    encoder.writeBytes(value, output);
                }
            }
        }

        @Override
        public int encodedSize(Message message) {
            RowsMessage result = (RowsMessage) message;
            return result.metadata.encodedSize(false, protocolVersion) + PrimitiveSizes.INT + result.countValueBytes();
        }

        @Override
        public <B> Message decode(B input, PrimitiveCodec<B> decoder) {
            return new DefaultRows.SubCodec(protocolVersion).decode(input, decoder);
        }
    }
}
