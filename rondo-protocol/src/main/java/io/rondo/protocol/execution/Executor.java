package io.rondo.protocol.execution;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.ReadCommandRows;
import io.rondo.protocol.message.ReadRows;
import io.rondo.protocol.message.Rows;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.runtime.Context;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TxnState;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TokenRows;
import io.rondo.protocol.txn.TxnId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the input of committed transactions and executes them. The coordinator normally does so alone, on rows that it
 * read during the vote. When it has to wait for dependencies it sends {@link Commit}, and each replica of a single-token
 * transaction then executes too if that is faster than a message, so that a chain of small conflicting transactions costs
 * no message delay per link. See journal/hot-tokens.md.
 */
public final class Executor {
    private enum Role {
        COORDINATOR,
        SUBSTITUTE,
        /** A substitute that drops the commands, because one of their ranges has lost its data. */
        DROPPER,
        /** A replica that executes on its own rows, and sends nothing if the coordinator is a replica too. */
        REPLICA
    }

    /** The approximate time in which a replica decodes a command, reads its rows and executes it. */
    private static final long REPLICA_MICROS_PER_COMMAND = 10;

    /** The approximate delay of a message between the event loops of two nodes without network distance. */
    private static final long MIN_HOP_MICROS = 200;

    private final Context context;
    private final ReplicaState state;
    private final RowSource rowSource;
    private final OutcomeReplicator replicator;
    private final Map<TxnId, Execution> executions = new HashMap<>();

    public Executor(Context context, ReplicaState state, RowSource rowSource, OutcomeReplicator replicator) {
        this.context = context;
        this.state = state;
        this.rowSource = rowSource;
        this.replicator = replicator;
    }

    /**
     * Starts to read the input of a transaction that this engine is proposing.
     *
     * @return for each token, the node that should send its rows with its vote, or 0
     */
    public long[] prepare(TxnId id, Program program, Shards[] shards) {
        Execution execution = new Execution(id, program, Role.COORDINATOR);
        executions.put(id, execution);
        long[] tokens = program.getTokens();
        long[] readerNodeIds = new long[tokens.length];
        for (int index = 0; index < tokens.length; index++) {
            if (rowSource.startPrefetch(id, tokens[index], program.getSpans(index))) {
                execution.hasPrefetch = true;
            } else if (rowSource.findReadableRange(tokens[index]) != null) {
                rowSource.readEarly(
                        id,
                        tokens[index],
                        program.getSpans(index),
                        rows -> execution.offerRows(rows, Program.ALL_COMMANDS, false));
            } else {
                int nodeId = selectReader(tokens[index], shards[index], 0);
                readerNodeIds[index] = nodeId;
                // If its rows do not come, it is probably catching up, and another replica is the better second choice.
                execution.triedMasks[index] = shards[index].getBit(nodeId);
            }
        }
        return readerNodeIds;
    }

    public void onCommit(Commit commit) {
        Execution execution = executions.get(commit.id());
        if (execution != null) {
            execution.start(commit);
        } else if (commit.tokens().length == 1
                && rowSource.findReadableRange(commit.tokens()[0]) != null
                && isFasterThanAwaitingOutcome(commit)) {
            execute(commit, Role.REPLICA);
        }
    }

    /**
     * Executes {@code commit} in place of a coordinator that has not sent the outcome. The caller sets the pace: each
     * further call requests the missing rows again.
     */
    public void execute(Commit commit) {
        Execution execution = executions.get(commit.id());
        if (execution == null) {
            execute(commit, Role.SUBSTITUTE);
        } else if (execution.role == Role.SUBSTITUTE || execution.role == Role.DROPPER) {
            execution.requestMissingRows();
        }
    }

    /** Like {@link #execute}, but the commands only {@linkplain Command#recordLoss record their loss}. */
    public void dropCommands(Commit commit) {
        Execution execution = executions.get(commit.id());
        TxnState txn = state.findTxn(commit.id());
        if (execution != null && execution.role == Role.DROPPER) {
            execution.requestMissingRows();
        } else if (txn != null && !txn.hasOutcome()) {
            cancel(commit.id());
            execute(commit, Role.DROPPER);
        }
    }

    public void onRows(Rows message, int commandIndex) {
        Execution execution = executions.get(message.id());
        if (execution != null) {
            execution.offerRows(
                    new TokenRows(message.token(), message.label(), message.rows()), commandIndex, message.isExact());
        }
    }

    public void onRowsTooLarge(TxnId id) {
        Execution execution = executions.get(id);
        if (execution != null && execution.commandIndex == Program.ALL_COMMANDS) {
            execution.gatherRowsOfCommand(0);
        }
    }

    public boolean isExecuting(TxnId id) {
        return executions.containsKey(id);
    }

    public void cancel(TxnId id) {
        Execution execution = executions.remove(id);
        if (execution != null) {
            execution.isFinished = true;
            execution.retry.cancel();
            if (execution.hasPrefetch) {
                for (long token : execution.program.getTokens()) {
                    rowSource.cancelPrefetch(id, token);
                }
            }
        }
    }

    private boolean isFasterThanAwaitingOutcome(Commit commit) {
        Shards shards = context.getRing().getShards(context.getRing().getRange(commit.tokens()[0]));
        long hopMicros = Math.max(MIN_HOP_MICROS, context.getPeers().getMinRoundTripMicros(shards) / 2);
        return commit.definition().commands().size() * REPLICA_MICROS_PER_COMMAND <= hopMicros;
    }

    private void execute(Commit commit, Role role) {
        TxnState txn = state.findTxn(commit.id());
        if (txn != null && !txn.hasOutcome() && !executions.containsKey(commit.id())) {
            Program program =
                    Program.decode(commit.definition(), context.getHost().commandDecoder());
            Execution execution = new Execution(commit.id(), program, role);
            executions.put(commit.id(), execution);
            execution.start(commit);
        }
    }

    /** Another event loop of this node if it has the token, or else the nearest replica not in {@code triedMask}. */
    private int selectReader(long token, Shards shards, int triedMask) {
        boolean isOwnLoop = context.ownsRange(context.getRing().getRange(token));
        int untried = shards.getFullMask() & ~triedMask & ~(isOwnLoop ? shards.getBit(context.getNodeId()) : 0);
        int live = untried & context.getPeers().getLiveMask(shards);
        return live == 0 ? 0 : context.getPeers().selectNearest(shards, live);
    }

    private final class Execution {
        final TxnId id;
        final Program program;
        final Role role;
        /** Before the commit, early rows that may prove outdated; after it, exact rows. */
        final @Nullable TokenRows[] inputs;

        final boolean[] isReadingLocally;
        final int[] triedMasks;

        @Nullable
        Commit commit;

        Scheduler.Timer retry = Scheduler.Timer.NONE;

        @Nullable
        Evaluation evaluation;

        /** The command whose rows {@link #inputs} holds, once those of all commands have proved too large. */
        int commandIndex = Program.ALL_COMMANDS;

        long inputBytes;
        int missingCount;
        int retryCount;
        boolean hasPrefetch;
        boolean isFinished;

        Execution(TxnId id, Program program, Role role) {
            this.id = id;
            this.program = program;
            this.role = role;
            this.inputs = new TokenRows[program.getTokens().length];
            this.isReadingLocally = new boolean[inputs.length];
            this.triedMasks = new int[inputs.length];
        }

        void start(Commit decision) {
            if (commit != null) {
                return;
            }
            commit = decision;
            for (int index = 0; index < inputs.length; index++) {
                TokenRows early = inputs[index];
                long token = program.getTokens()[index];
                if (isDropped(token)) {
                    inputs[index] = new TokenRows(token, Timestamp.ZERO, List.of());
                } else if (early == null || !isUpToDate(early.label(), decision, index)) {
                    inputs[index] = null;
                    missingCount++;
                }
            }
            if (missingCount == 0) {
                context.count(Event.ROWS_READ_EARLY);
                evaluate(decision);
            } else {
                requestMissingRows();
            }
        }

        void offerRows(TokenRows rows, int rowsCommandIndex, boolean isExact) {
            int index = Arrays.binarySearch(program.getTokens(), rows.token());
            if (isFinished
                    || rowsCommandIndex != commandIndex
                    || (commit != null
                            && (inputs[index] != null || !(isExact || isUpToDate(rows.label(), commit, index))))) {
                return;
            }
            inputs[index] = rows;
            inputBytes += Row.countBytes(rows.rows());
            if (commandIndex == Program.ALL_COMMANDS
                    && (rows.isTooLarge() || inputBytes > context.getSettings().maxInputBytes())) {
                gatherRowsOfCommand(0);
            } else if (commit != null && --missingCount == 0) {
                evaluate(commit);
            }
        }

        /** Discards the input. The first command also reads the tokens that it has no rows of, for their labels. */
        void gatherRowsOfCommand(int nextIndex) {
            commandIndex = nextIndex;
            retry.cancel();
            retryCount = 0;
            Arrays.fill(isReadingLocally, false);
            Arrays.fill(triedMasks, 0);
            Commit decision = commit;
            if (decision == null) {
                Arrays.fill(inputs, null);
                return;
            }
            missingCount = 0;
            for (int index = 0; index < inputs.length; index++) {
                TokenRows previous = inputs[index];
                if (previous != null
                        && (isDropped(previous.token())
                                || (nextIndex > 0
                                        && program.getSpans(index, nextIndex).isEmpty()))) {
                    inputs[index] = new TokenRows(previous.token(), previous.label(), List.of());
                } else {
                    inputs[index] = null;
                    missingCount++;
                }
            }
            context.getScheduler().defer(() -> {
                if (isFinished || commandIndex != nextIndex) {
                    return;
                }
                if (missingCount == 0) {
                    evaluate(decision);
                } else {
                    requestMissingRows();
                }
            });
        }

        private boolean isDropped(long token) {
            return role == Role.DROPPER && context.getRing().predatesLoss(id, token);
        }

        /** Whether each dependency is the label, or is known to be invalid, below the label or above the transaction. */
        private boolean isUpToDate(Timestamp label, Commit decision, int tokenIndex) {
            Dependencies dependencies = decision.dependencies().get(tokenIndex);
            Timestamp timestamp = decision.getTimestamp();
            if (dependencies.frontier().isAfter(label) || !timestamp.isAfter(label)) {
                return false;
            }
            for (TxnId dependency : dependencies.pending()) {
                TxnState txn = state.findTxn(dependency);
                boolean isIrrelevant = txn != null
                        && txn.isDecided()
                        && (txn.isInvalid()
                                || label.isAfter(txn.getTimestamp())
                                || txn.getTimestamp().isAfter(timestamp));
                if (!isIrrelevant && !label.belongsTo(dependency)) {
                    return false;
                }
            }
            return true;
        }

        /** The proposal cancels a coordinator's execution. Any other ends a request timeout after its last request. */
        void requestMissingRows() {
            int requestedIndex = commandIndex;
            for (int index = 0; index < inputs.length && !isFinished; index++) {
                if (inputs[index] == null) {
                    requestRows(requireNonNull(commit), index);
                }
                if (commandIndex != requestedIndex) {
                    return;
                }
            }
            retry.cancel();
            if (!isFinished && role != Role.COORDINATOR) {
                retry = context.getScheduler().schedule(context.getSettings().requestTimeoutMicros(), () -> cancel(id));
            } else if (!isFinished) {
                long timeoutMicros = context.getPeers()
                        .getTimeoutMicros(context.getRing().getShards(program.getTokens(), id.getEpoch()));
                retry = context.getScheduler()
                        .schedule(
                                context.getPeers().getBackoffMicros(timeoutMicros, retryCount / 2),
                                this::requestMissingRows);
            }
            retryCount++;
        }

        /** Reads locally if possible. Once that has taken a timeout, other replicas are asked too, in turn. */
        private void requestRows(Commit decision, int index) {
            long token = program.getTokens()[index];
            int requestedIndex = commandIndex;
            ReadRows request = new ReadRows(
                    id,
                    decision.micros(),
                    token,
                    decision.dependencies().get(index),
                    program.getSpans(index, requestedIndex));
            boolean isReadable = rowSource.findReadableRange(token) != null;
            if (isReadable && !isReadingLocally[index]) {
                isReadingLocally[index] = true;
                rowSource.readExactly(request, requestedIndex, rows -> {
                    isReadingLocally[index] &= commandIndex != requestedIndex;
                    if (rows != null) {
                        offerRows(rows, requestedIndex, true);
                    }
                });
            }
            if (role != Role.REPLICA
                    && inputs[index] == null
                    && (!isReadable || (retryCount > 0 && !rowSource.isAdvancing(token)))) {
                Shards shards = context.getRing().getShards(context.getRing().getRange(token));
                if (selectReader(token, shards, triedMasks[index]) == 0) {
                    triedMasks[index] = 0;
                }
                int nodeId = selectReader(token, shards, triedMasks[index]);
                triedMasks[index] |= shards.getBit(nodeId);
                if (nodeId != 0) {
                    context.count(Event.ROWS_REQUESTED);
                    context.getOutbox()
                            .send(
                                    nodeId,
                                    requestedIndex == Program.ALL_COMMANDS
                                            ? request
                                            : new ReadCommandRows(requestedIndex, request));
                }
            }
        }

        private void evaluate(Commit decision) {
            if (role != Role.DROPPER && context.getRing().predatesLoss(id, decision.tokens())) {
                cancel(id);
                return; // This engine may have answered an OutcomeQuery since it read the rows.
            }
            List<TokenRows> rows = new ArrayList<>(inputs.length);
            for (TokenRows input : inputs) {
                rows.add(requireNonNull(input));
            }
            if (evaluation == null) {
                evaluation = new Evaluation(program, decision, context.getRing(), role == Role.DROPPER);
            }
            evaluation.runCommands(rows, commandIndex == Program.ALL_COMMANDS ? Integer.MAX_VALUE : 1);
            if (evaluation.isComplete()) {
                finish(decision, evaluation.createOutcome(rows));
            } else {
                gatherRowsOfCommand(commandIndex + 1);
            }
        }

        private void finish(Commit decision, Apply outcome) {
            cancel(id);
            context.getObserver().onExecuted(id, outcome.effects(), outcome.results());
            if (!outcome.isReplicated()) {
                replicator.replicate(outcome);
                return;
            }
            context.deliverLocally(outcome);
            // A coordinator without the rows could not get them any more, and the outcome may be evicted before it
            // asks.
            if (role != Role.REPLICA || !decision.definition().isMember()[0]) {
                context.broadcast(outcome);
            }
        }
    }
}
