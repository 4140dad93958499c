package io.rondo.protocol.execution;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.ChangeCodec;
import io.rondo.protocol.codec.DeltaCodec;
import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.row.Change;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.TokenOutcome;
import io.rondo.protocol.txn.TokenRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the commands of a transaction in order. The outcome is the same whether they get their rows together or one by one. */
final class Evaluation {
    /** Bounds an outcome, which travels as one message. The coordinator proposes the commands after this point again. */
    private static final int MAX_RESULT_BYTES = 4 << 20;

    /** The same for the written rows: a short command that changes one column rewrites the whole row. */
    private static final int MAX_WRITTEN_BYTES = 32 << 20;

    /** The same for the time for which one transaction occupies an event loop. */
    private static final int MAX_STEPS = 2_000_000;

    private static final int MAX_WRITTEN_PER_COMMAND_BYTE = 8;

    /** For one interval of an {@link OnDemandRead}. */
    private static final int MAX_INTERVAL_BYTES = 256 << 10;

    private final Program program;
    private final long maxReadAheadBytes;
    private final Commit commit;
    private final Ring ring;
    private final boolean isDropping;
    private final BatchWorkspace workspace;
    private final List<byte[]> results;
    private long resultBytes;
    private int nextIndex;
    private int endIndex;
    private int readTag;
    private long onDemandBytes;

    /** @param isDropping whether a range has lost its data, so that no command has a result */
    Evaluation(Program program, Commit commit, Ring ring, long maxReadAheadBytes, boolean isDropping) {
        this.maxReadAheadBytes = maxReadAheadBytes;
        this.program = program;
        this.commit = commit;
        this.ring = ring;
        this.isDropping = isDropping;
        workspace = new BatchWorkspace(ring, commit.id().getEpoch());
        results = new ArrayList<>(program.getCommands().size());
    }

    /**
     * Runs up to {@code commandCount} further commands on {@code inputs}, which hold at least the declared rows of those. Returns the
     * read that they need before {@link #resumeCommands}, or null if they have finished.
     */
    @Nullable
    OnDemandRead runCommands(List<TokenRows> inputs, int commandCount) {
        List<Command> commands = program.getCommands();
        boolean runsAll = commandCount > commands.size();
        endIndex = runsAll ? commands.size() : nextIndex + commandCount;
        readTag = runsAll ? Program.ALL_COMMANDS : nextIndex;
        onDemandBytes = 0;
        workspace.setInput(inputs, runsAll ? commands : commands.subList(nextIndex, endIndex));
        return runUntilRowsAreMissing(commands.size(), true);
    }

    /** As {@link #runCommands}, once {@code results} has the rows of {@code read} at the index of each of its tokens. */
    @Nullable
    OnDemandRead resumeCommands(OnDemandRead read, List<TokenRows> results) {
        boolean isTooLarge = false;
        for (int index = 0; index < results.size(); index++) {
            List<Span> spans = read.spansByToken().get(index);
            if (!spans.isEmpty() && results.get(index).isTooLarge()) {
                isTooLarge = true;
            } else if (!spans.isEmpty()) {
                onDemandBytes +=
                        workspace.addRowsReadOnDemand(spans, results.get(index).rows());
            }
        }
        workspace.mergeWrites();
        return runUntilRowsAreMissing(0, !isTooLarge);
    }

    /**
     * After a command that lacks rows, further ones run too, only to find their missing rows for the same read. Their number follows
     * the progress of this round, so that the discarded work stays linear in the size of the batch.
     */
    private @Nullable OnDemandRead runUntilRowsAreMissing(int minSpeculatedCount, boolean mayReadAhead) {
        int startIndex = nextIndex;
        while (nextIndex < endIndex && !isComplete()) {
            byte[] result = runCommand(nextIndex);
            if (workspace.lacksRows()) {
                int speculatedCount = Math.max(minSpeculatedCount, 2 * (nextIndex - startIndex));
                int lastIndex = Math.min(endIndex - 1, nextIndex + speculatedCount);
                for (int index = nextIndex + 1; index <= lastIndex && !isComplete(); index++) {
                    runCommand(index);
                }
                return createRead(workspace.rollBack(), mayReadAhead && onDemandBytes <= maxReadAheadBytes);
            }
            nextIndex++;
            if (result != null) {
                results.add(result);
                resultBytes += result.length;
            }
            if (onDemandBytes > maxReadAheadBytes) {
                onDemandBytes = 0;
                workspace.discardRowsReadOnDemand();
            }
        }
        return null;
    }

    private byte @Nullable [] runCommand(int index) {
        Command command = program.getCommands().get(index);
        workspace.setCommandIndex(index);
        if (isDropping) {
            dropOrRunCommand(command);
            return null;
        }
        return command.execute(workspace, commit.micros());
    }

    /** Only the first of {@code missingSpans} is certain to be needed, and its size is bounded. */
    private OnDemandRead createRead(List<Span> missingSpans, boolean readsAhead) {
        long[] tokens = program.getTokens();
        List<List<Span>> spansByToken = Program.createLists(tokens.length);
        for (Span span : readsAhead ? missingSpans : missingSpans.subList(0, 1)) {
            // Each earlier write and each later command may remove one row of the interval.
            long rowLimit = (long) span.rowLimit() + workspace.countKeyWrites() + endIndex - nextIndex;
            spansByToken
                    .get(Arrays.binarySearch(tokens, span.getFirstToken()))
                    .add(
                            span.end() == null
                                    ? span
                                    : new Span(
                                            span.start(),
                                            span.end(),
                                            span.isReversed(),
                                            (int) Math.min(rowLimit, Span.UNLIMITED),
                                            MAX_INTERVAL_BYTES));
        }
        spansByToken.forEach(Span::sortAndDeduplicate);
        long tokenCount =
                spansByToken.stream().filter(spans -> !spans.isEmpty()).count();
        readTag += program.getCommands().size() + 1;
        return new OnDemandRead(
                readTag, spansByToken, readsAhead ? maxReadAheadBytes / tokenCount : Command.UNLIMITED_INPUT);
    }

    /** Records the loss of {@code command} on its tokens that have kept their data, unless it is independent of the lost range. */
    private void dropOrRunCommand(Command command) {
        long[] retainedTokens = ring.getRetainedTokens(commit.id(), command.getTokens());
        if (commit.definition().hasMixedReplicaSets() && retainedTokens.length == command.getTokens().length) {
            command.execute(workspace, commit.micros());
        } else {
            for (long token : retainedTokens) {
                command.recordLoss(workspace, token, commit.micros());
            }
        }
    }

    /** Passes over the next command, whose input exceeds its limit. */
    void refuseCommand() {
        results.add(program.getCommands().get(nextIndex++).getOversizedResult(workspace, commit.micros()));
    }

    boolean isComplete() {
        return nextIndex == program.getCommands().size()
                || resultBytes >= MAX_RESULT_BYTES
                || workspace.getWrittenBytes() >= MAX_WRITTEN_BYTES
                || workspace.getStepCount() >= MAX_STEPS;
    }

    /** @param inputs an element for each token, of which only the label is used */
    Outcome createOutcome(List<TokenRows> inputs, ByteWriter deltaBuffer) {
        long[] tokens = program.getTokens();
        if (tokens.length == 1) {
            return createApply(
                    createEffect(
                            tokens[0], inputs.getFirst(), workspace.getWrites(), workspace.getChanges(), deltaBuffer),
                    deltaBuffer);
        }
        List<List<Write>> writesByToken = workspace.listWritesByToken(tokens);
        Map<Long, List<Change.Indexed>> changesByToken = workspace.getChanges().isEmpty()
                ? Map.of()
                : workspace.getChanges().stream()
                        .collect(Collectors.groupingBy(indexed ->
                                Keys.getToken(indexed.change().write().key())));
        List<Effect> effects = new ArrayList<>(tokens.length);
        for (int index = 0; index < tokens.length; index++) {
            effects.add(createEffect(
                    tokens[index],
                    inputs.get(index),
                    writesByToken.get(index),
                    changesByToken.getOrDefault(tokens[index], List.of()),
                    deltaBuffer));
        }
        return new StoreOutcome(commit.id(), commit.micros(), tokens, effects, results);
    }

    private static Effect createEffect(
            long token, TokenRows input, List<Write> writes, List<Change.Indexed> changes, ByteWriter buffer) {
        return new Effect(token, input.label(), writes, ChangeCodec.encodeChanges(buffer, changes, writes));
    }

    /** A delta can save no more than the bytes of the commands, so it is left out if the writes are much larger. */
    private Apply createApply(Effect effect, ByteWriter deltaBuffer) {
        TokenOutcome part = new TokenOutcome(commit.id(), commit.micros(), effect, results);
        boolean hasDelta = workspace.getWrittenBytes()
                <= MAX_WRITTEN_PER_COMMAND_BYTE * commit.definition().countBytes();
        return new Apply(part, hasDelta ? DeltaCodec.encodePart(deltaBuffer, part, commit.definition()) : null);
    }
}
