package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import com.datastax.oss.protocol.internal.ProtocolConstants.QueryFlag;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An EXECUTE or QUERY message. The library's own take a dozen objects, and one more for each value. */
public final class StatementMessage extends Message {
    static final byte[] @Nullable [] NO_VALUES = {};
    static final long NO_TIMESTAMP = Long.MIN_VALUE;

    /** The ID of a prepared statement, or null if the message has {@link #text}. */
    final byte @Nullable [] id;

    final String text;
    final int consistency;
    final boolean skipsMetadata;
    final byte[] @Nullable [] values;

    /** The name of each value, or empty if they are positional. */
    final List<String> names;

    /** {@code Integer.MAX_VALUE} if the client does not page. */
    final int pageSize;

    final byte @Nullable [] pagingState;
    final long timestamp;

    private StatementMessage(byte @Nullable [] id, String text, ByteBuf input) {
        super(false, id == null ? Opcode.QUERY : Opcode.EXECUTE);
        this.id = id;
        this.text = text;
        consistency = input.readUnsignedShort();
        int flags = input.readByte();
        skipsMetadata = id != null && (flags & QueryFlag.SKIP_METADATA) != 0;
        List<String> valueNames = (flags & QueryFlag.VALUE_NAMES) == 0 ? null : new ArrayList<>();
        values = (flags & QueryFlag.VALUES) == 0 ? NO_VALUES : readValues(input, valueNames);
        names = valueNames == null ? List.of() : valueNames;
        int requestedPageSize = (flags & QueryFlag.PAGE_SIZE) == 0 ? 0 : input.readInt();
        pageSize = requestedPageSize > 0 ? requestedPageSize : Integer.MAX_VALUE;
        pagingState = (flags & QueryFlag.PAGING_STATE) == 0 ? null : ByteBufPrimitives.readValue(input);
        timestamp = readTimestamp(flags, input);
    }

    public static StatementMessage readExecute(ByteBuf input) {
        return new StatementMessage(ByteBufPrimitives.INSTANCE.readShortBytes(input), "", input);
    }

    public static StatementMessage readQuery(ByteBuf input) {
        return new StatementMessage(null, ByteBufPrimitives.INSTANCE.readLongString(input), input);
    }

    /** Reads a count and that many values. Unless {@code names} is null, each has a name, which is added to it. */
    static byte[] @Nullable [] readValues(ByteBuf input, @Nullable List<String> names) {
        int count = input.readUnsignedShort();
        Objects.checkFromIndexSize(0, count * Integer.BYTES, input.readableBytes());
        byte[] @Nullable [] values = new byte[count][];
        for (int index = 0; index < count; index++) {
            if (names != null) {
                names.add(ByteBufPrimitives.INSTANCE.readString(input));
            }
            values[index] = ByteBufPrimitives.readValue(input);
        }
        return values;
    }

    /** Skips the serial consistency, because every request is linearizable, and returns the driver's timestamp. */
    static long readTimestamp(int flags, ByteBuf input) {
        input.skipBytes((flags & QueryFlag.SERIAL_CONSISTENCY) == 0 ? 0 : Short.BYTES);
        return (flags & QueryFlag.DEFAULT_TIMESTAMP) == 0 ? NO_TIMESTAMP : input.readLong();
    }
}
