package io.rondo.cql.command;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Span;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of the writes of a {@link WriteCommand}. */
public sealed interface Mutation {
    int IS_UPDATE = 1;
    int IS_COMPUTED = 2;

    // Release 0.7.0 ignores the following flags.
    int CONTINUES_STATEMENT = 4;
    int HAS_RULES_OF_RELEASE_0_8 = 8;
    int READS_ROWS = 16;

    /**
     * Changes cells of the row at {@code rowIndex} of {@link WriteProgram#rows}. Without operations, it only locates that row.
     *
     * @param computedTtl replaces {@code ttlSeconds} if that depends on stored values
     * @param hasRulesOfRelease08 whether {@code ttlExcessMicros} shortens the TTL of the cells, and the entries of map literals count as
     *     {@link AssignedElements}. Release 0.7.0 dates the cells back instead, and ignores those entries.
     * @param continuesStatement whether this update and the previous one read the same state, which shows neither of them
     * @param ttlExcessMicros by which {@code ttlSeconds} would extend the lifetime that {@code computedTtl} keeps. It is not encoded.
     */
    record Update(
            int rowIndex,
            int ttlSeconds,
            List<Operation> operations,
            @Nullable Operand computedTtl,
            boolean hasRulesOfRelease08,
            boolean continuesStatement,
            long ttlExcessMicros)
            implements Mutation {
        public Update(int rowIndex, int ttlSeconds, List<Operation> operations) {
            this(rowIndex, ttlSeconds, operations, null, false, false, 0);
        }

        public Update markAsContinuation() {
            return new Update(rowIndex, ttlSeconds, operations, computedTtl, hasRulesOfRelease08, true, 0);
        }
    }

    /**
     * Deletes the row {@code start}, or with an exclusive {@code end} an interval of rows.
     *
     * @param locator if not null, selects the rows within that interval
     * @param readsRows whether the first rows that {@code locator} selects are read, so that their index entries can be deleted
     */
    record Delete(
            byte[] start, byte @Nullable [] end, @Nullable RowLocator locator, boolean readsRows) implements Mutation {
        public Delete(byte[] start, byte @Nullable [] end) {
            this(start, end, null, false);
        }

        /** The declared read of a deletion with a locator. Further rows are read on demand. */
        Span getFirstRowSpan() {
            return new Span(start, end, false, 1, Span.UNLIMITED);
        }
    }

    default void write(ByteWriter writer) {
        switch (this) {
            case Update update -> {
                Operand computedTtl = update.computedTtl();
                writer.writeByte(IS_UPDATE
                                | (computedTtl == null ? 0 : IS_COMPUTED)
                                | (update.hasRulesOfRelease08() ? HAS_RULES_OF_RELEASE_0_8 : 0)
                                | (update.continuesStatement() ? CONTINUES_STATEMENT : 0))
                        .writeVarint(update.rowIndex())
                        .writeVarint(update.ttlSeconds())
                        .writeList(update.operations(), (output, operation) -> operation.write(output));
                if (computedTtl != null) {
                    computedTtl.write(writer);
                }
            }
            case Delete(byte[] start, byte[] end, RowLocator locator, boolean readsRows) -> {
                writer.writeByte((locator == null ? 0 : IS_COMPUTED) | (readsRows ? READS_ROWS : 0))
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
                        (flags & HAS_RULES_OF_RELEASE_0_8) != 0,
                        (flags & CONTINUES_STATEMENT) != 0,
                        0)
                : new Delete(
                        reader.readBytes(),
                        reader.readNullableBytes(),
                        isComputed ? RowLocator.read(reader) : null,
                        (flags & READS_ROWS) != 0);
    }
}
