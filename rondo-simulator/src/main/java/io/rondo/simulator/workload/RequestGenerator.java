package io.rondo.simulator.workload;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.SeededRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Draws requests from a mix that is itself random, so that runs differ in their shares of reads and conflicts. */
public final class RequestGenerator {
    private final History history;
    private final SeededRandom random;
    private final Ranges ranges;
    private final List<Long> tokens;
    private final double readShare;
    private final double multiTokenShare;
    private final List<Statement.Kind> kinds = new ArrayList<>(List.of(Statement.Kind.APPEND));
    private final Map<List<Long>, Integer> lastWriterIdsByRow = new HashMap<>();

    public RequestGenerator(Environment environment, History history) {
        this.history = history;
        this.random = environment.random().split();
        this.ranges = environment.parameters().ranges();
        this.tokens = environment.parameters().tokens();
        this.readShare = random.choose(List.of(0.05, 0.3, 0.6));
        this.multiTokenShare = random.choose(List.of(0.0, 0.1, 0.4, 0.7));
        for (Statement.Kind kind : Statement.Kind.values()) {
            kinds.addAll(Collections.nCopies(random.nextInt(4), kind));
        }
    }

    public Operation startOperation() {
        if (random.nextChance(readShare)) {
            return history.startRead(random.nextChance(0.2) ? List.of(createScan()) : createTokenRead());
        }
        List<Statement> statements = new ArrayList<>(List.of(createStatement(random.choose(tokens))));
        while (statements.size() < 4 && random.nextChance(multiTokenShare)) {
            statements.add(createStatement(random.choose(tokens)));
        }
        return history.startCommand(statements);
    }

    /** Starts a command on the first token and on one or more others, of which there are at least two. */
    public Operation startPurchase() {
        List<Statement> statements = new ArrayList<>(List.of(createStatement(tokens.getFirst())));
        do {
            statements.add(createStatement(random.choose(tokens.subList(1, tokens.size()))));
        } while (statements.size() < 4 && random.nextChance(0.1));
        return history.startCommand(statements);
    }

    private Statement createStatement(long token) {
        Statement.Kind kind = random.choose(kinds);
        int rowIndex = (int) random.nextLogUniform(1, TestRows.ROW_COUNT - 1);
        // Expecting the last command that was sent makes about half of the conditions hold.
        Integer lastWriterId = lastWriterIdsByRow.put(
                List.of(token, (long) rowIndex), history.getOperations().size() + 1);
        int argument = switch (kind) {
            case COMPARE_AND_SET -> lastWriterId == null || random.nextChance(0.3) ? TestRows.NO_WRITER : lastWriterId;
            case PUT -> (int) random.nextLogUniform(1, 300);
            case DELETE_INTERVAL, SCAN, POP, FOLLOW -> random.nextInt(4);
            case APPEND, DELETE, GET -> 0;
        };
        return new Statement(kind, token, rowIndex, argument);
    }

    private List<Span> createTokenRead() {
        long token = random.choose(tokens);
        if (random.nextBoolean()) {
            return List.of(TestRows.getTokenSpan(token));
        }
        Statement scan = new Statement(Statement.Kind.SCAN, token, random.nextInt(1, 3), random.nextInt(4));
        return List.of(Span.ofKey(TestRows.getKey(token, TestRows.VERSION_ROW)), requireNonNull(scan.getRead()));
    }

    private Span createScan() {
        int range = ranges.getRange(random.choose(tokens));
        return new Span(
                Keys.getTokenStart(ranges.getFirstToken(range)),
                Keys.getTokenEnd(ranges.getLastToken(range)),
                false,
                random.nextBoolean() ? Span.UNLIMITED : random.nextInt(1, 10),
                Span.UNLIMITED);
    }
}
