package io.rondo.protocol.execution;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.CommandDecoder;
import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.TokenRows;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The decoded commands of a transaction, and the rows that they read on each token. */
public final class Program {
    /** Bounds an outcome, which travels as one message. The coordinator proposes the commands after this point again. */
    private static final int MAX_RESULT_BYTES = 4 << 20;

    /** The same for the written rows: a short command that changes one column rewrites the whole row. */
    private static final int MAX_WRITTEN_BYTES = 32 << 20;

    private final List<Command> commands;
    private final long[] tokens;
    private final List<List<Span>> spansByToken;

    public Program(List<Command> commands) {
        this.commands = commands;
        if (commands.size() == 1 && commands.getFirst().getTokens().length == 1) {
            this.tokens = commands.getFirst().getTokens();
            this.spansByToken = List.of(commands.getFirst().getReads());
            return;
        }
        LongSet distinctTokens = new LongOpenHashSet();
        for (Command command : commands) {
            for (long token : command.getTokens()) {
                distinctTokens.add(token);
            }
        }
        this.tokens = distinctTokens.toLongArray();
        Arrays.sort(tokens);
        this.spansByToken = createLists(tokens.length);
        for (Command command : commands) {
            for (Span span : command.getReads()) {
                spansByToken
                        .get(Arrays.binarySearch(tokens, span.getFirstToken()))
                        .add(span);
            }
        }
        spansByToken.forEach(Program::sortAndDeduplicate);
    }

    static Program decode(Definition definition, CommandDecoder decoder) {
        List<Command> commands = new ArrayList<>(definition.commands().size());
        for (byte[] encoded : definition.commands()) {
            commands.add(decoder.decode(encoded));
        }
        return new Program(commands);
    }

    /** In ascending order. */
    public long[] getTokens() {
        return tokens;
    }

    List<Span> getSpans(int tokenIndex) {
        return spansByToken.get(tokenIndex);
    }

    /** Runs the commands in order on {@code inputs}, which has an element for each token. */
    Apply execute(Commit commit, List<TokenRows> inputs, Ring ring) {
        BatchWorkspace workspace = new BatchWorkspace(inputs, ring);
        List<byte[]> results = new ArrayList<>(commands.size());
        for (long resultBytes = 0;
                results.size() < commands.size()
                        && resultBytes < MAX_RESULT_BYTES
                        && workspace.getWrittenBytes() < MAX_WRITTEN_BYTES; ) {
            results.add(commands.get(results.size()).execute(workspace, commit.micros()));
            resultBytes += results.getLast().length;
        }
        return createOutcome(commit, inputs, workspace, results);
    }

    /** Lets the commands record that they were dropped, on the tokens that have not lost data. There are no results. */
    Apply recordLoss(Commit commit, List<TokenRows> inputs, Ring ring) {
        BatchWorkspace workspace = new BatchWorkspace(inputs, ring);
        for (Command command : commands) {
            for (long token : ring.getRetainedTokens(commit.id(), command.getTokens())) {
                command.recordLoss(workspace, token, commit.micros());
            }
        }
        return createOutcome(commit, inputs, workspace, List.of());
    }

    private Apply createOutcome(Commit commit, List<TokenRows> inputs, BatchWorkspace workspace, List<byte[]> results) {
        List<List<Write>> writesByToken = createLists(tokens.length);
        workspace.forEachWrite(write -> writesByToken
                .get(Arrays.binarySearch(tokens, Keys.getToken(write.key())))
                .add(write));
        List<Effect> effects = new ArrayList<>(tokens.length);
        for (int index = 0; index < tokens.length; index++) {
            effects.add(new Effect(tokens[index], inputs.get(index).label(), writesByToken.get(index)));
        }
        return new Apply(commit.id(), commit.micros(), tokens, effects, results, tokens.length == 1);
    }

    private static void sortAndDeduplicate(List<Span> spans) {
        spans.sort(Program::compareSpans);
        int distinctCount = 0;
        for (int index = 0; index < spans.size(); index++) {
            if (distinctCount == 0 || compareSpans(spans.get(distinctCount - 1), spans.get(index)) != 0) {
                spans.set(distinctCount++, spans.get(index));
            }
        }
        spans.subList(distinctCount, spans.size()).clear();
    }

    private static int compareSpans(Span first, Span second) {
        int order = Arrays.compareUnsigned(first.start(), second.start());
        return order != 0 || (first.end() == null && second.end() == null)
                ? order
                : Span.EXTENT_ORDER.compare(first, second);
    }

    private static <T> List<List<T>> createLists(int count) {
        List<List<T>> lists = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            lists.add(new ArrayList<>(1));
        }
        return lists;
    }
}
