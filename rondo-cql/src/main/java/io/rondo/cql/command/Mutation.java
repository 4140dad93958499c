package io.rondo.cql.command;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of the writes of a {@link WriteCommand}. */
public sealed interface Mutation {
    int IS_UPDATE = 1;
    int IS_COMPUTED = 2;

    /**
     * Changes cells of the row at {@code rowIndex} of {@link WriteProgram#rows}.
     *
     * @param computedTtl replaces {@code ttlSeconds} if that depends on stored values
     * @param ageMicros dates the cells back by the part of a second by which {@code computedTtl} was rounded up. It is not encoded.
     */
    record Update(
            int rowIndex,
            int ttlSeconds,
            List<Operation> operations,
            @Nullable Operand computedTtl,
            int ageMicros) implements Mutation {
        public Update(int rowIndex, int ttlSeconds, List<Operation> operations) {
            this(rowIndex, ttlSeconds, operations, null, 0);
        }
    }

    /**
     * Deletes the row {@code start}, or with an exclusive {@code end} an interval of rows, without reading.
     *
     * @param locator if not null, selects the rows within that interval
     */
    record Delete(
            byte[] start, byte @Nullable [] end, @Nullable RowLocator locator) implements Mutation {
        public Delete(byte[] start, byte @Nullable [] end) {
            this(start, end, null);
        }
    }

    default void write(ByteWriter writer) {
        switch (this) {
            case Update(int rowIndex, int ttlSeconds, List<Operation> operations, Operand computedTtl, int _) -> {
                writer.writeByte(IS_UPDATE | (computedTtl == null ? 0 : IS_COMPUTED))
                        .writeVarint(rowIndex)
                        .writeVarint(ttlSeconds)
                        .writeList(operations, (output, operation) -> operation.write(output));
                if (computedTtl != null) {
                    computedTtl.write(writer);
                }
            }
            case Delete(byte[] start, byte[] end, RowLocator locator) -> {
                writer.writeByte(locator == null ? 0 : IS_COMPUTED)
                        .writeBytes(start)
                        .writeNullableBytes(end);
                if (locator != null) {
                    locator.write(writer);
                }
            }
        }
    }

    static Mutation read(ByteReader reader) {
        int flags = reader.readByte();
        boolean isComputed = (flags & IS_COMPUTED) != 0;
        return (flags & IS_UPDATE) != 0
                ? new Update(
                        reader.readVarint(),
                        reader.readVarint(),
                        reader.readList(Operation::read),
                        isComputed ? Operand.read(reader) : null,
                        0)
                : new Delete(
                        reader.readBytes(), reader.readNullableBytes(), isComputed ? RowLocator.read(reader) : null);
    }
}
