package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import io.netty.buffer.ByteBuf;
import io.rondo.cql.CqlException;
import io.rondo.cql.syntax.DataStatement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A BATCH message, with values as a {@link StatementMessage} has them. */
public final class BatchMessage extends Message {
    /**
     * One statement of the batch.
     *
     * @param id the ID of a prepared statement, or null if the entry has {@code text}
     */
    record Entry(byte @Nullable [] id, String text, byte[] @Nullable [] values) {}

    private static final List<DataStatement.Batch.Kind> KINDS = List.of(DataStatement.Batch.Kind.values());

    final DataStatement.Batch.Kind kind;
    final List<Entry> entries = new ArrayList<>();
    final int consistency;
    final long timestamp;

    public BatchMessage(ByteBuf input) {
        super(false, Opcode.BATCH);
        int type = input.readByte();
        if (type < 0 || type >= KINDS.size()) {
            throw CqlException.protocol("Unknown batch type " + type);
        }
        kind = KINDS.get(type);
        for (int count = input.readUnsignedShort(); count > 0; count--) {
            boolean isPrepared = input.readBoolean();
            entries.add(new Entry(
                    isPrepared ? ByteBufPrimitives.INSTANCE.readShortBytes(input) : null,
                    isPrepared ? "" : ByteBufPrimitives.INSTANCE.readLongString(input),
                    StatementMessage.readValues(input, null)));
        }
        consistency = input.readUnsignedShort();
        timestamp = StatementMessage.readTimestamp(input.readByte(), input);
    }

    int getTextLength() {
        int length = 0;
        for (Entry entry : entries) {
            length += entry.text().length();
        }
        return length;
    }

    /** The values of all entries, in order. */
    byte[] @Nullable [] concatenateValues() {
        List<byte @Nullable []> values = new ArrayList<>();
        entries.forEach(entry -> Collections.addAll(values, entry.values()));
        return values.toArray(new byte[0][]);
    }
}
