package io.rondo.cql.receipt;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.Digest;
import io.rondo.cql.command.ColumnReference;
import io.rondo.cql.command.Mutation;
import io.rondo.cql.command.Operand;
import io.rondo.cql.command.Operation;
import io.rondo.cql.command.WriteProgram;
import io.rondo.cql.history.Volatility;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Elements;
import io.rondo.cql.type.MapType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.SetType;
import io.rondo.cql.type.StructType;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.ring.ClockGaps;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the cells that a {@link WriteProgram} writes. A schema change modifies no stored row, but can bind a copy of a write to other
 * column IDs, TTLs or fields. A change that does not affect those cells leaves the hash equal.
 */
final class BindingDigest {
    /** The tags are below the lengths and column IDs that can take their position. */
    private static final long UPDATE_TAG = Long.MIN_VALUE;

    private static final long DELETE_TAG = UPDATE_TAG + 1;
    private static final long REFERENCE_TAG = UPDATE_TAG + 2;
    private static final long END_TAG = UPDATE_TAG + 3;

    private final WriteProgram program;
    private final Volatility volatility;
    private final Workspace workspace;
    private final Digest digest;
    private final Map<byte[], StoredRow> rowsByKey = new TreeMap<>(Arrays::compare);

    BindingDigest(WriteProgram program, Volatility volatility, Workspace workspace, Digest digest) {
        this.program = program;
        this.volatility = volatility;
        this.workspace = workspace;
        this.digest = digest;
    }

    void addMutations() {
        for (Mutation mutation : program.mutations()) {
            switch (mutation) {
                case Mutation.Update update -> addUpdate(update);
                case Mutation.Delete delete -> {
                    if (!volatility.hasGeneratedValue()) {
                        digest.addLong(DELETE_TAG).addBytes(delete.start()).addBytes(delete.end());
                    }
                }
            }
        }
    }

    private void addUpdate(Mutation.Update update) {
        byte[] rowKey = program.rows().get(update.rowIndex()).key();
        boolean isRowAdded = false;
        for (Operation operation : update.operations()) {
            if (deletesAbsentColumn(operation, rowKey)) {
                continue;
            }
            if (!isRowAdded) {
                digest.addLong(UPDATE_TAG)
                        .addBytes(volatility.hasGeneratedValue() ? null : rowKey)
                        .addLong(update.ttlSeconds());
                isRowAdded = true;
            }
            digest.addLong(operation.columnId()).addLong(operation.kind().ordinal());
            if (!volatility.hasGeneratedValue()) {
                addOperand(operation);
            }
        }
    }

    /** {@code INSERT JSON} has such an operation for each column that it omits. */
    private boolean deletesAbsentColumn(Operation operation, byte[] rowKey) {
        if (operation.kind() != Operation.Kind.SET || !operation.operand().equals(Operand.NULL)) {
            return false;
        }
        try {
            StoredRow row = rowsByKey.computeIfAbsent(
                    rowKey, _ -> new StoredRow(0).load(workspace.get(rowKey), 0, ClockGaps.NONE, new int[0]));
            return row.findCell(operation.columnId()) == null;
        } catch (CqlException e) {
            // The row has an unknown format, which the result of the write reports.
            return false;
        }
    }

    private void addOperand(Operation operation) {
        DataType type = operation.type();
        if (operation.computedKey() != null) {
            // The key follows from stored values.
            return;
        }
        if (operation.kind() == Operation.Kind.SET_ELEMENT) {
            byte[] key = requireNonNull(operation.key());
            addValue(Elements.getKeyType(type), ByteView.of(key));
            type = Elements.getValueType(type, key);
        } else if (operation.kind() == Operation.Kind.SUBTRACT && type instanceof MapType) {
            type = new SetType(Elements.getKeyType(type), true);
        }
        ColumnReference reference = operation.operand().reference();
        if (reference == null) {
            addValue(type, operation.operand().constant());
        } else {
            digest.addLong(REFERENCE_TAG).addLong(reference.rowIndex()).addLong(reference.columnId());
            addValue(Elements.getKeyType(reference.columnType()), ByteView.ofNullable(reference.key()));
        }
    }

    /** Omits null fields, which {@code ALTER TYPE ADD} appends. */
    private void addValue(DataType type, @Nullable ByteView value) {
        if (value == null || value.getLength() == 0 || type instanceof NativeType) {
            digest.addBytes(ByteView.toNullableArray(value));
            return;
        }
        List<DataType> subtypes = type.getSubtypes();
        int offset = type instanceof StructType ? 0 : Integer.BYTES;
        for (int index = 0; offset + Integer.BYTES <= value.getLength(); index++) {
            int length = Math.min(value.getInt(offset), value.getLength() - offset - Integer.BYTES);
            offset += Integer.BYTES;
            if (length >= 0) {
                digest.addLong(index + 1L);
                addValue(
                        type instanceof StructType struct
                                ? struct.getFieldType(index)
                                : subtypes.get(index % subtypes.size()),
                        value.createSlice(offset, length));
                offset += length;
            }
        }
        digest.addLong(END_TAG);
    }
}
