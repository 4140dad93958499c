package io.rondo.cql.command;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of the writes of a {@link WriteCommand}. */
public sealed interface Mutation {
    /** Changes cells of the row at {@code rowIndex} of {@link WriteProgram#rows}. */
    record Update(int rowIndex, int ttlSeconds, List<Operation> operations) implements Mutation {}

    /** Deletes the row {@code start}, or with an exclusive {@code end} an interval of rows, without reading. */
    record Delete(byte[] start, byte @Nullable [] end) implements Mutation {}

    default void write(ByteWriter writer) {
        writer.writeBoolean(this instanceof Update);
        switch (this) {
            case Update update ->
                writer.writeVarint(update.rowIndex())
                        .writeVarint(update.ttlSeconds())
                        .writeList(update.operations(), (output, operation) -> operation.write(output));
            case Delete delete -> writer.writeBytes(delete.start()).writeNullableBytes(delete.end());
        }
    }

    static Mutation read(ByteReader reader) {
        return reader.readBoolean()
                ? new Update(reader.readVarint(), reader.readVarint(), reader.readList(Operation::read))
                : new Delete(reader.readBytes(), reader.readNullableBytes());
    }
}
