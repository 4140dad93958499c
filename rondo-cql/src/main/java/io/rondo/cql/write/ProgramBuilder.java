package io.rondo.cql.write;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.ThreadCache;
import io.rondo.cql.command.Check;
import io.rondo.cql.command.Mutation;
import io.rondo.cql.command.Operation;
import io.rondo.cql.command.ReadCommand;
import io.rondo.cql.command.RowTarget;
import io.rondo.cql.command.WriteProgram;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.Slice;
import io.rondo.cql.row.TableLayout;
import io.rondo.cql.term.Bindings;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the parts of a {@link WriteProgram} while the statements of a request are bound to their values. */
final class ProgramBuilder implements Bindings.ErrorCollector {
    private static final ThreadCache<ProgramBuilder> CACHE = new ThreadCache<>(ProgramBuilder::new);

    private final LongArrayList tokens = new LongArrayList();
    private final List<RowTarget> rows = new ArrayList<>();
    private final List<Check> checks = new ArrayList<>();
    private final List<Mutation> mutations = new ArrayList<>();
    private ReadCommand selection = ReadCommand.EMPTY;
    private @Nullable CqlException firstError;

    private ProgramBuilder() {}

    /** An empty builder, valid until {@link #build}. */
    static ProgramBuilder take() {
        return CACHE.take();
    }

    @Override
    public void addError(CqlException error) {
        if (firstError == null) {
            firstError = error;
        }
    }

    /** Adds a row to read, and returns its index. */
    int addRow(TableLayout layout, byte[] key, boolean isReturned) {
        addToken(Keys.getToken(key));
        rows.add(new RowTarget(key, layout.droppedColumnIds(), isReturned));

        return rows.size() - 1;
    }

    void addCheck(Check check) {
        checks.add(check);
    }

    int getMutationCount() {
        return mutations.size();
    }

    /** Whether one of the first {@code mutationCount} mutations writes column {@code columnId} of the row at {@code rowIndex}. */
    boolean isWritten(int rowIndex, int columnId, int mutationCount) {
        byte[] key = rows.get(rowIndex).key();
        for (int index = mutationCount - 1; index >= 0; index--) {
            boolean writesCell = switch (mutations.get(index)) {
                case Mutation.Delete delete -> new Slice(delete.start(), delete.end()).contains(key);
                case Mutation.Update update ->
                    Arrays.equals(key, rows.get(update.rowIndex()).key())
                            && update.operations().stream().anyMatch(operation -> operation.columnId() == columnId);
            };
            if (writesCell) {
                return true;
            }
        }
        return false;
    }

    void addUpdate(int rowIndex, int ttlSeconds, List<Operation> operations) {
        addMutation(new Mutation.Update(rowIndex, ttlSeconds, operations));
    }

    void addDelete(Span span) {
        addToken(span.getFirstToken());
        addMutation(new Mutation.Delete(span.start(), span.end()));
    }

    void setSelection(List<Span> spans) {
        spans.forEach(span -> addToken(span.getFirstToken()));
        selection = new ReadCommand(spans);
    }

    /** Makes {@code token} one of the request's. The first one routes the request. */
    void addToken(long token) {
        if (!tokens.contains(token)) {
            tokens.add(token);
            Limits.check("number of partitions in the request", tokens.size(), Limits.MAX_REQUEST_PARTITIONS);
        }
    }

    long[] getTokens() {
        return tokens.toLongArray();
    }

    WriteProgram build(int[] returnedColumnIds, boolean alwaysReturnsRows) {
        if (firstError != null && tokens.isEmpty()) {
            throw firstError;
        }
        WriteProgram program = new WriteProgram(
                drain(rows),
                drain(checks),
                drain(mutations),
                returnedColumnIds,
                alwaysReturnsRows,
                selection,
                firstError);
        firstError = null;
        tokens.clear();
        selection = ReadCommand.EMPTY;
        CACHE.release(this);
        return program;
    }

    private static <T> List<T> drain(List<T> elements) {
        List<T> copy = elements.size() == 1 ? List.of(elements.getFirst()) : List.copyOf(elements);
        elements.clear();
        return copy;
    }

    private void addMutation(Mutation mutation) {
        mutations.add(mutation);
        Limits.check("number of rows that the request writes", mutations.size(), Limits.MAX_REQUEST_ROWS);
    }
}
