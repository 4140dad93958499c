package io.rondo.cql.command;

import io.rondo.cql.history.CheckableWrite;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.NativeType;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Span;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Classifies the program of a {@link WriteCommand} for the check for copies. */
public final class ProgramProperties implements CheckableWrite {
    private final WriteCommand command;
    private List<Span> deletedSpans = List.of();
    private boolean isIdempotent;
    private boolean updatesCounter;
    private boolean replacesCells = true;
    private int cellsHash;

    public ProgramProperties(WriteCommand command) {
        this.command = command;
        isIdempotent = command.getProgram().logic() == null;
        List<Mutation> mutations = command.getProgram().mutations();
        for (int index = 0; index < mutations.size(); index++) {
            switch (mutations.get(index)) {
                case Mutation.Update update -> addUpdate(update);
                case Mutation.Delete delete -> addDelete(delete);
            }
        }
    }

    private void addUpdate(Mutation.Update update) {
        // The rows of two writes are compared as a set, so an index identifies a row only if there is one.
        List<RowTarget> rows = command.getProgram().rows();
        addToHash(
                rows.size() == 1
                        ? 0
                        : Arrays.hashCode(rows.get(update.rowIndex()).key()));
        for (int index = 0; index < update.operations().size(); index++) {
            Operation operation = update.operations().get(index);
            boolean isAssignment = operation.kind() == Operation.Kind.SET;
            isIdempotent &= operation.operand().reference() == null
                    && (isAssignment || (operation.type().isMultiCell() && !(operation.type() instanceof ListType)));
            updatesCounter |= operation.type() == NativeType.COUNTER && !isAssignment;
            replacesCells &= isAssignment;
            addToHash(operation.columnId());
        }
    }

    private void addDelete(Mutation.Delete delete) {
        deletedSpans = deletedSpans.isEmpty() ? new ArrayList<>(1) : deletedSpans;
        deletedSpans.add(
                delete.end() == null
                        ? Span.ofKey(delete.start())
                        : new Span(delete.start(), delete.end(), false, 1, 1));
        addToHash(Arrays.hashCode(delete.start()));
        addToHash(Arrays.hashCode(delete.end()));
    }

    private void addToHash(int value) {
        cellsHash = HashCommon.murmurHash3(cellsHash + value) + 1;
    }

    public WriteProgram getProgram() {
        return command.getProgram();
    }

    @Override
    public Command getCommand() {
        return command;
    }

    @Override
    public void writeCommand(ByteWriter writer) {
        command.writeTo(writer);
    }

    @Override
    public boolean hasConditions() {
        ProgramLogic logic = command.getProgram().logic();
        return !command.getProgram().checks().isEmpty()
                || (logic != null && logic.branches().getFirst().condition().isComputed());
    }

    @Override
    public boolean isIdempotent() {
        return isIdempotent;
    }

    @Override
    public boolean updatesCounter() {
        return updatesCounter;
    }

    @Override
    public boolean returnsRows() {
        return command.getProgram().alwaysReturnsRows();
    }

    @Override
    public List<Span> getDeletedSpans() {
        return deletedSpans;
    }

    @Override
    public int hashReplacedCells() {
        return isIdempotent && replacesCells && !hasConditions() && !returnsRows() ? cellsHash : NO_REPLACED_CELLS;
    }

    @Override
    public boolean isApplied(byte[] result) {
        return CommandResult.isApplied(result);
    }
}
