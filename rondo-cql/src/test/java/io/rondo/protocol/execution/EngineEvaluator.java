package io.rondo.protocol.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.ChangeCodec;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Topology;
import io.rondo.protocol.row.Change;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.RowFilter;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TokenRows;
import io.rondo.protocol.txn.TxnId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Runs commands through the engine's {@link Evaluation}, with its reads on demand and its rollbacks, and collects their changes. */
public final class EngineEvaluator {
    private static final long MAX_READ_AHEAD_BYTES = 4 << 20;

    private final Ring ring =
            new Ring(new Topology(1, new Ranges(2), Collections.nCopies(3, Placement.createStable(1, NodeSet.of(1)))));
    private final List<Change> changes = new ArrayList<>();
    private long onDemandBytes;

    /** Applies the writes of {@code command} to {@code rows}, which it reads through {@code filter}, and returns its result. */
    public byte[] executeCommand(
            Command command, NavigableMap<byte[], byte[]> rows, RowFilter filter, long timestampMicros) {
        Program program = new Program(List.of(command));
        long[] tokens = program.getTokens();
        Definition definition = new Definition(
                TxnId.create(timestampMicros, 1, 1, 1, 0),
                tokens,
                new boolean[tokens.length],
                List.of(command.encode()));
        Evaluation evaluation = new Evaluation(
                program, new Commit(definition, timestampMicros, List.of()), ring, MAX_READ_AHEAD_BYTES, false);
        List<TokenRows> inputs = readRows(rows, filter, tokens, program::getSpans, Command.UNLIMITED_INPUT);
        OnDemandRead read = evaluation.runCommands(inputs, Integer.MAX_VALUE);
        while (read != null) {
            List<TokenRows> results = readRows(rows, filter, tokens, read.spansByToken()::get, read.maxBytes());
            onDemandBytes += results.stream()
                    .mapToLong(result -> Row.countBytes(result.rows()))
                    .sum();
            read = evaluation.resumeCommands(read, results);
        }
        Outcome outcome = evaluation.createOutcome(inputs, new ByteWriter());
        assertThat(outcome.results()).as("the results of the transaction").hasSize(1);
        for (long token : tokens) {
            Effect effect = outcome.findPart(token).effect();
            effect.writes().forEach(write -> write.applyTo(rows));
            ChangeCodec.decodeChanges(effect.changes(), effect.writes())
                    .forEach(indexed -> changes.add(indexed.change()));
        }
        return outcome.results().getFirst();
    }

    /** The changes since the last call. */
    public List<Change> takeChanges() {
        List<Change> taken = List.copyOf(changes);
        changes.clear();
        return taken;
    }

    /** The size of all rows that have been read on demand. */
    public long getOnDemandBytes() {
        return onDemandBytes;
    }

    private static List<TokenRows> readRows(
            NavigableMap<byte[], byte[]> rows,
            RowFilter filter,
            long[] tokens,
            IntFunction<List<Span>> spans,
            long maxBytes) {
        return IntStream.range(0, tokens.length)
                .mapToObj(index -> {
                    List<Row> result = new ArrayList<>();
                    for (Span span : spans.apply(index)) {
                        NavigableMap<byte[], byte[]> liveRows = new TreeMap<>(Keys.ORDER);
                        span.selectFrom(rows)
                                .forEach((key, value) ->
                                        liveRows.compute(key, (_, _) -> filter.filterValue(key, value)));
                        result.addAll(span.readFrom(liveRows).rows());
                    }
                    boolean isTooLarge = Row.countBytes(result) > maxBytes;
                    return new TokenRows(tokens[index], Timestamp.ZERO, isTooLarge ? List.of() : result, isTooLarge);
                })
                .toList();
    }
}
