package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.row.Write;
import java.util.List;

/** The answer to a {@link RepairRequest} whose span includes the sender's own {@code damage}, which is in ascending order. */
public record RepairRefusal(long requestId, List<Write.DeleteInterval> damage) implements Message.Reply {

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeLong(requestId).writeList(damage, RowCodec::writeWrite);
    }

    static RepairRefusal readFrom(ByteReader buffer) {
        return new RepairRefusal(
                buffer.readLong(), buffer.readList(input -> (Write.DeleteInterval) RowCodec.readWrite(input)));
    }
}
