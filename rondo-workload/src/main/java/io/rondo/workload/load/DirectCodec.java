package io.rondo.workload.load;

import static com.datastax.oss.protocol.internal.ProtocolConstants.Version.V4;

import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverExecutionProfile;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.ColumnDefinitions;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.internal.core.context.InternalDriverContext;
import com.datastax.oss.driver.internal.core.cql.Conversions;
import com.datastax.oss.driver.internal.core.cql.DefaultRow;
import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.PrimitiveCodec;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.FrameFlag;
import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import com.datastax.oss.protocol.internal.ProtocolConstants.QueryFlag;
import com.datastax.oss.protocol.internal.ProtocolConstants.ResultKind;
import com.datastax.oss.protocol.internal.response.error.ReadTimeout;
import com.datastax.oss.protocol.internal.response.result.ColumnSpec;
import com.datastax.oss.protocol.internal.response.result.RowsMetadata;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes requests and decodes responses of protocol v4 for a {@link DirectClient}. It handles first pages of prepared statements and
 * results itself, and leaves the other messages to the driver's codec. Confined to the session's thread.
 */
final class DirectCodec {
    static final int HEADER_BYTES = 9;
    static final int STREAM_ID_OFFSET = 2;
    static final int BODY_LENGTH_OFFSET = 5;

    private static final int FLAGS_OFFSET = 1;
    private static final int OPCODE_OFFSET = 4;
    private static final int UNSET_LENGTH = -2;

    /** A refusal after which the driver sends the request again, to another node or after it has prepared the statement. */
    static final class NotExecutedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        NotExecutedException(String message) {
            super(message);
        }
    }

    private final InternalDriverContext context;
    private final PrimitiveCodec<ByteBuf> primitives;
    private final DriverExecutionProfile profile;
    private final int consistency;
    private final int defaultPageSize;
    private final Map<List<ColumnSpec>, ColumnDefinitions> columnDefinitions = new HashMap<>();

    DirectCodec(InternalDriverContext context) {
        this.context = context;
        primitives = context.getPrimitiveCodec();
        profile = context.getConfig().getDefaultProfile();
        consistency = context.getConsistencyLevelRegistry()
                .nameToCode(profile.getString(DefaultDriverOption.REQUEST_CONSISTENCY));
        defaultPageSize = profile.getInt(DefaultDriverOption.REQUEST_PAGE_SIZE);
    }

    /** Appends the request frame of {@code statement} to {@code output}. */
    void encodeRequest(int streamId, Statement<?> statement, ByteBuf output) {
        if (statement instanceof BoundStatement bound && bound.getPagingState() == null) {
            encodeExecute(streamId, bound, output);
            return;
        }
        Message message = Conversions.toMessage(statement, profile, context);
        ByteBuf frame = context.getFrameCodec()
                .encode(Frame.forRequest(V4, streamId, false, statement.getCustomPayload(), message));
        output.writeBytes(frame);
        frame.release();
    }

    /** Returns the result in {@code frame}, or throws the driver's exception for the error that {@code node} has sent. */
    Response decodeResponse(Operation operation, Node node, ByteBuf frame) {
        if (frame.getByte(OPCODE_OFFSET) != Opcode.RESULT) {
            throw toException(node, context.getFrameCodec().decode(frame).message);
        }
        frame.skipBytes(HEADER_BYTES);
        if ((frame.getByte(FLAGS_OFFSET) & FrameFlag.WARNING) != 0) {
            primitives.readStringList(frame);
        }
        if (frame.readInt() != ResultKind.ROWS) {
            return new Response(true, List.of(), null);
        }
        RowsMetadata metadata = RowsMetadata.decode(frame, primitives, false, V4);
        List<Row> rows = readRows(getColumns(operation.statement(), metadata), frame);
        boolean applied = operation.type().access() != OperationType.Access.CONDITIONAL_WRITE
                || rows.getFirst().getBoolean(0);
        return new Response(applied, rows, metadata.pagingState);
    }

    private RuntimeException toException(Node node, Message message) {
        if (!(message instanceof com.datastax.oss.protocol.internal.response.Error error)) {
            return new IllegalStateException("Expected a result or an error, but got " + message);
        }
        return error.code == ErrorCode.UNPREPARED
                        || error.code == ErrorCode.IS_BOOTSTRAPPING
                        || error.code == ErrorCode.UNAVAILABLE
                        || (error instanceof ReadTimeout timeout && timeout.received >= timeout.blockFor)
                ? new NotExecutedException(error.message)
                : Conversions.toThrowable(node, error, context);
    }

    private void encodeExecute(int streamId, BoundStatement statement, ByteBuf output) {
        int start = output.writerIndex();
        Map<String, ByteBuffer> payload = statement.getCustomPayload();
        output.writeByte(V4)
                .writeByte(payload.isEmpty() ? 0 : FrameFlag.CUSTOM_PAYLOAD)
                .writeShort(streamId)
                .writeByte(Opcode.EXECUTE)
                .writeInt(0);
        if (!payload.isEmpty()) {
            primitives.writeBytesMap(payload, output);
        }
        ByteBuffer id = statement.getPreparedStatement().getId();
        boolean knowsColumns =
                statement.getPreparedStatement().getResultSetDefinitions().size() > 0;
        output.writeShort(id.remaining())
                .writeBytes(id.duplicate())
                .writeShort(consistency)
                .writeByte(QueryFlag.VALUES
                        | QueryFlag.PAGE_SIZE
                        | QueryFlag.DEFAULT_TIMESTAMP
                        | (knowsColumns ? QueryFlag.SKIP_METADATA : 0))
                .writeShort(statement.size());
        for (int index = 0; index < statement.size(); index++) {
            if (statement.isSet(index)) {
                primitives.writeBytes(statement.getBytesUnsafe(index), output);
            } else {
                output.writeInt(UNSET_LENGTH);
            }
        }
        output.writeInt(statement.getPageSize() > 0 ? statement.getPageSize() : defaultPageSize)
                .writeLong(context.getTimestampGenerator().next());
        output.setInt(start + BODY_LENGTH_OFFSET, output.writerIndex() - start - HEADER_BYTES);
    }

    private ColumnDefinitions getColumns(Statement<?> statement, RowsMetadata metadata) {
        return metadata.columnSpecs.isEmpty() && statement instanceof BoundStatement bound
                ? bound.getPreparedStatement().getResultSetDefinitions()
                : columnDefinitions.computeIfAbsent(
                        metadata.columnSpecs, _ -> Conversions.toColumnDefinitions(metadata, context));
    }

    private List<Row> readRows(ColumnDefinitions columns, ByteBuf frame) {
        int rowCount = frame.readInt();
        int contentStart = frame.readerIndex();
        byte[] content = ByteBufUtil.getBytes(frame);
        List<Row> rows = new ArrayList<>(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            ByteBuffer[] values = new ByteBuffer[columns.size()];
            for (int columnIndex = 0; columnIndex < values.length; columnIndex++) {
                int length = frame.readInt();
                if (length >= 0) {
                    values[columnIndex] = ByteBuffer.wrap(content, frame.readerIndex() - contentStart, length);
                    frame.skipBytes(length);
                }
            }
            rows.add(new DefaultRow(columns, Arrays.asList(values), context));
        }
        return rows;
    }
}
