package io.rondo.protocol.execution;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.DeltaCodec;
import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.TokenOutcome;
import io.rondo.protocol.txn.TokenRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Runs the commands of a transaction in order. The outcome is the same whether they get their rows together or one by one. */
final class Evaluation {
    /** Bounds an outcome, which travels as one message. The coordinator proposes the commands after this point again. */
    private static final int MAX_RESULT_BYTES = 4 << 20;

    /** The same for the written rows: a short command that changes one column rewrites the whole row. */
    private static final int MAX_WRITTEN_BYTES = 32 << 20;

    /** The same for the time for which one transaction occupies an event loop. */
    private static final int MAX_STEPS = 2_000_000;

    private static final int MAX_WRITTEN_PER_COMMAND_BYTE = 8;

    private final Program program;
    private final Commit commit;
    private final Ring ring;
    private final boolean isDropping;
    private final BatchWorkspace workspace;
    private final List<byte[]> results;
    private long resultBytes;
    private int nextIndex;

    /** @param isDropping whether a range has lost its data, so that no command has a result */
    Evaluation(Program program, Commit commit, Ring ring, boolean isDropping) {
        this.program = program;
        this.commit = commit;
        this.ring = ring;
        this.isDropping = isDropping;
        workspace = new BatchWorkspace(ring, commit.id().getEpoch());
        results = new ArrayList<>(program.getCommands().size());
    }

    /** Runs up to {@code commandCount} further commands on {@code inputs}, which hold at least the rows of those. */
    void runCommands(List<TokenRows> inputs, int commandCount) {
        workspace.setInput(inputs);
        for (int count = 0; count < commandCount && !isComplete(); count++) {
            Command command = program.getCommands().get(nextIndex++);
            if (isDropping) {
                dropOrRunCommand(command);
            } else {
                results.add(command.execute(workspace, commit.micros()));
                resultBytes += results.getLast().length;
            }
        }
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
        results.add(program.getCommands().get(nextIndex++).getOversizedResult());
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
            return createApply(new Effect(tokens[0], inputs.getFirst().label(), workspace.getWrites()), deltaBuffer);
        }
        List<List<Write>> writesByToken = Program.createLists(tokens.length);
        for (Write write : workspace.getWrites()) {
            writesByToken
                    .get(Arrays.binarySearch(tokens, Keys.getToken(write.key())))
                    .add(write);
        }
        List<Effect> effects = new ArrayList<>(tokens.length);
        for (int index = 0; index < tokens.length; index++) {
            effects.add(new Effect(tokens[index], inputs.get(index).label(), writesByToken.get(index)));
        }
        return new StoreOutcome(commit.id(), commit.micros(), tokens, effects, results);
    }

    /** A delta can save no more than the bytes of the commands, so it is left out if the writes are much larger. */
    private Apply createApply(Effect effect, ByteWriter deltaBuffer) {
        TokenOutcome part = new TokenOutcome(commit.id(), commit.micros(), effect, results);
        boolean hasDelta = workspace.getWrittenBytes()
                <= MAX_WRITTEN_PER_COMMAND_BYTE * commit.definition().countBytes();
        return new Apply(part, hasDelta ? DeltaCodec.encodePart(deltaBuffer, part, commit.definition()) : null);
    }
}
