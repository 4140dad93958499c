package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import io.netty.buffer.ByteBuf;
import io.rondo.cql.CqlException;
import io.rondo.cql.plan.Result;
import io.rondo.protocol.api.Failure;

/** A ROWS result. Its rows are valid only during the call that receives it; see {@link #copy}. */
public final class RowsMessage extends Message {
    private final ResultMetadata metadata;
    private final boolean omitsColumns;
    private final Result.Rows page;
    private final boolean isWriteResult;

    RowsMessage(ResultMetadata metadata, boolean omitsColumns, Result.Rows page, boolean isWriteResult) {
        super(true, ProtocolConstants.Opcode.RESULT);
        this.metadata = metadata;
        this.omitsColumns = omitsColumns;
        this.page = page;
        this.isWriteResult = isWriteResult;
    }

    /** The encoded size of the rows and of their metadata. */
    public int countValueBytes() {
        return page.rows().getByteCount() + (omitsColumns ? 0 : metadata.getByteCount());
    }

    /** The error for a client that cannot be sent these rows. Only a read may be reported as not applied. */
    public CqlException createOverloadError() {
        return CqlException.ofWriteFailure(isWriteResult ? Failure.TIMEOUT : Failure.RESULT_MEMORY);
    }

    /** A message that stays valid. */
    public RowsMessage copy() {
        return new RowsMessage(metadata, omitsColumns, page.copy(), isWriteResult);
    }

    /** Appends the body of the frame. */
    public void writeTo(ByteBuf output) {
        metadata.writeTo(output.writeInt(ProtocolConstants.ResultKind.ROWS), omitsColumns, page.pagingState());
        page.rows().writeTo(output);
    }
}
