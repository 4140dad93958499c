package io.rondo.protocol.execution;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.CommandDecoder;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.txn.Definition;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The decoded commands of a transaction, and the rows that they read on each token. */
public final class Program {
    /** In place of a command index: the rows of the whole transaction. */
    public static final int ALL_COMMANDS = -1;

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
        this.tokens = commands.size() == 1 ? commands.getFirst().getTokens().clone() : collectTokens(commands);
        Arrays.sort(tokens);
        this.spansByToken = createLists(tokens.length);
        // The commands of a hot row repeat their spans, which need not be sorted.
        List<Span> previousReads = List.of();
        for (Command command : commands) {
            List<Span> reads = command.getReads();
            for (int index = 0; index < reads.size(); index++) {
                Span span = reads.get(index);
                if (index >= previousReads.size() || !span.isEquivalentTo(previousReads.get(index))) {
                    spansByToken
                            .get(Arrays.binarySearch(tokens, span.getFirstToken()))
                            .add(span);
                }
            }
            previousReads = reads;
        }
        spansByToken.forEach(Span::sortAndDeduplicate);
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

    public List<Span> getSpans(int tokenIndex) {
        return spansByToken.get(tokenIndex);
    }

    /** The distinct spans of one command, or those of {@link #ALL_COMMANDS}. */
    List<Span> getSpans(int tokenIndex, int commandIndex) {
        if (commandIndex == ALL_COMMANDS) {
            return getSpans(tokenIndex);
        }
        List<Span> spans = new ArrayList<>(commands.get(commandIndex).getReads());
        spans.removeIf(span -> span.getFirstToken() != tokens[tokenIndex]);
        Span.sortAndDeduplicate(spans);
        return spans;
    }

    List<Command> getCommands() {
        return commands;
    }

    private static long[] collectTokens(List<Command> commands) {
        LongSet distinctTokens = new LongOpenHashSet();
        for (Command command : commands) {
            for (long token : command.getTokens()) {
                distinctTokens.add(token);
            }
        }
        return distinctTokens.toLongArray();
    }

    static <T> List<List<T>> createLists(int count) {
        List<List<T>> lists = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            lists.add(new ArrayList<>(1));
        }
        return lists;
    }
}
