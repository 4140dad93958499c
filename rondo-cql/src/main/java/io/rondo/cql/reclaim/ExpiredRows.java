package io.rondo.cql.reclaim;

import io.rondo.cql.command.ReclaimCommand;
import io.rondo.cql.plan.Execution;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** Deletes the expired rows that a query has had to skip, so that the next one need not wait for a compaction. */
public final class ExpiredRows {
    /** A command reads its rows again, and blocks their token and an event loop meanwhile. */
    private static final int MAX_SLICE_BYTES = 256 << 10;

    private ExpiredRows() {}

    /** The commands that delete the expired rows of each page of {@code result} that has at least {@code minRowCount}. */
    public static List<ReclaimCommand> createCommands(
            List<Span> spans, ReadResult result, int minRowCount, Execution execution) {
        Garbage garbage =
                new Garbage(result.observedMicros(), execution.getClock().getGaps(), 0, _ -> false);
        List<ReclaimCommand> commands = new ArrayList<>();
        for (int index = 0; index < result.pages().size(); index++) {
            Page page = result.pages().get(index);
            List<Row> rows = page.rows();
            if (rows.size() >= minRowCount
                    && rows.stream()
                                    .filter(garbage::contains)
                                    .limit(minRowCount)
                                    .count()
                            == minRowCount) {
                addCommands(garbage, spans.get(index), rows, commands);
            }
        }
        return commands;
    }

    /** Each slice starts where the last one has ended, so that their deleted intervals merge. */
    private static void addCommands(Garbage garbage, Span span, List<Row> rows, List<ReclaimCommand> commands) {
        Span remainingSpan = span;
        int startIndex = 0;
        long byteCount = 0;
        for (int index = 0; index < rows.size() - 1; index++) {
            Row row = rows.get(index);
            byteCount += row.key().length + row.value().length;
            if (byteCount >= MAX_SLICE_BYTES && index - startIndex >= ReclaimCommand.MIN_INTERVAL_ROWS) {
                commands.addAll(
                        garbage.createCommands(remainingSpan, new Page(rows.subList(startIndex, index + 1), true), 0));
                remainingSpan = new Span(
                        span.isReversed() ? span.start() : Keys.getSuccessor(row.key()),
                        span.isReversed() ? row.key() : span.end(),
                        span.isReversed(),
                        span.rowLimit(),
                        span.byteLimit());
                startIndex = index + 1;
                byteCount = 0;
            }
        }
        commands.addAll(
                garbage.createCommands(remainingSpan, new Page(rows.subList(startIndex, rows.size()), true), 0));
    }

    /** Submits one command at a time, and tells {@code continuation} whether all have succeeded. */
    public static void submitInTurn(
            Database database, Iterator<? extends Command> commands, Consumer<Boolean> continuation) {
        if (!commands.hasNext()) {
            continuation.accept(true);
            return;
        }
        database.submit(commands.next(), new Callback<>() {
            @Override
            public void onSuccess(byte[] result) {
                submitInTurn(database, commands, continuation);
            }

            @Override
            public void onFailure(Failure failure) {
                continuation.accept(false);
            }
        });
    }
}
