package io.rondo.cql.command;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Write;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The RETURNING clause of a {@link WriteProgram}.
 *
 * @param readsInitialRows whether the values are those before the mutations, as for deleted rows
 */
public record ReturnedRows(List<ReturnedRow> rows, boolean readsInitialRows) {
    /** The operands of the result row for the table row at {@code rowIndex}. */
    public record ReturnedRow(int rowIndex, List<Operand> values) {}

    /**
     * Computes {@link CommandResult#rows}: for each row, an entry that is null unless it exists, and then its values. Afterwards,
     * {@code state} may show the rows after {@code writes}.
     */
    List<byte @Nullable []> evaluateValues(InitialRows state, List<Write> writes) {
        if (!readsInitialRows) {
            state.advanceTo(writes);
        }
        List<byte @Nullable []> values = new ArrayList<>();
        for (ReturnedRow row : rows) {
            boolean isLive = state.getRow(row.rowIndex()).isLive();
            values.add(isLive ? new byte[0] : null);
            for (Operand operand : row.values()) {
                // Every expression on an absent row is null, even a call of coalesce.
                byte[] value = isLive || !operand.isComputed()
                        ? ByteView.toNullableArray(state.evaluateResult(operand))
                        : null;
                state.addComputedBytes(value == null ? 0 : value.length);
                values.add(value);
            }
        }
        return values;
    }

    void write(ByteWriter writer) {
        writer.writeList(rows, (output, row) -> Operand.writeAll(row.values(), output.writeVarint(row.rowIndex())))
                .writeBoolean(readsInitialRows);
    }

    static ReturnedRows read(ByteReader reader) {
        return new ReturnedRows(
                reader.readList(input -> new ReturnedRow(input.readVarint(), input.readList(Operand::read))),
                reader.readBoolean());
    }
}
