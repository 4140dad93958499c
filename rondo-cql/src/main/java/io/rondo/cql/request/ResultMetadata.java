package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rondo.cql.type.ColumnSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The description of the columns of a ROWS result, encoded once for all results that have them. */
final class ResultMetadata {
    /** The metadata of the results of one plan, which has at most two lists of columns. Thread-safe. */
    static final class Cache {
        private volatile @Nullable ResultMetadata first;
        private volatile @Nullable ResultMetadata second;

        @SuppressWarnings("ReferenceEquality")
        ResultMetadata getMetadata(List<ColumnSpec> columns) {
            ResultMetadata metadata = first;
            if (metadata == null) {
                metadata = new ResultMetadata(columns);
                first = metadata.isSmall() ? metadata : null;
            } else if (metadata.columns != columns) {
                metadata = second;
                if (metadata == null || metadata.columns != columns) {
                    metadata = new ResultMetadata(columns);
                    second = metadata.isSmall() ? metadata : null;
                }
            }
            return metadata;
        }
    }

    private static final int HAS_MORE_PAGES = 2;
    private static final int NO_METADATA = 4;
    private static final int MAX_CACHED_BYTES = 4096;
    private static final int MAX_CACHED_BYTES_PER_COLUMN = 64;

    private final List<ColumnSpec> columns;
    private final int flags;
    private final byte[] encodedColumns;

    private ResultMetadata(List<ColumnSpec> columns) {
        this.columns = columns;
        ByteBuf encoded = Unpooled.buffer();
        Responses.toMetadata(columns, null)
                .encode(encoded, ByteBufPrimitives.INSTANCE, false, ProtocolConstants.Version.V4);
        flags = encoded.readInt();
        encodedColumns = ByteBufUtil.getBytes(encoded.skipBytes(Integer.BYTES));
    }

    int getByteCount() {
        return encodedColumns.length;
    }

    /** Whether the weight of a cached plan allows for the encoding. */
    private boolean isSmall() {
        return encodedColumns.length <= MAX_CACHED_BYTES + MAX_CACHED_BYTES_PER_COLUMN * columns.size();
    }

    void writeTo(ByteBuf output, boolean omitsColumns, byte @Nullable [] pagingState) {
        output.writeInt((omitsColumns ? NO_METADATA : flags) | (pagingState == null ? 0 : HAS_MORE_PAGES))
                .writeInt(columns.size());
        if (pagingState != null) {
            ByteBufPrimitives.INSTANCE.writeBytes(pagingState, output);
        }
        if (!omitsColumns) {
            output.writeBytes(encodedColumns);
        }
    }
}
