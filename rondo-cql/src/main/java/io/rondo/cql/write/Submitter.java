package io.rondo.cql.write;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.Check;
import io.rondo.cql.command.CommandResult;
import io.rondo.cql.command.Fingerprint;
import io.rondo.cql.command.GuardedSubmission;
import io.rondo.cql.command.InputSizeCheck;
import io.rondo.cql.command.RequestGuard;
import io.rondo.cql.command.RequestId;
import io.rondo.cql.command.ResultCallback;
import io.rondo.cql.command.StampedSubmission;
import io.rondo.cql.command.WriteCommand;
import io.rondo.cql.command.WriteProgram;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.Result;
import io.rondo.cql.plan.WriteStamp;
import io.rondo.cql.priority.Costs;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.Term;
import io.rondo.cql.where.WhereClause;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the request ID of a write, and submits its command. */
final class Submitter {
    /** A term of a request that is planned as several statements, each with markers from 0. */
    record OffsetTerm(Term term, int markerOffset) {}

    private final List<OffsetTerm> requestIds;
    private final boolean hasArithmetic;
    private final boolean canOverwrite;
    private final boolean hasVolatilePartitionKey;
    private final RequestHasher hasher;

    Submitter(
            List<WriteStatement> statements,
            List<WhereClause> readClauses,
            List<OffsetTerm> requestIds,
            RequestHasher hasher) {
        this.requestIds = requestIds;
        this.hasher = hasher;
        hasArithmetic = statements.stream().anyMatch(WriteStatement::hasArithmetic);
        canOverwrite = !statements.stream()
                .allMatch(statement -> statement.isOnCounterTable() && statement.kind() == WriteStatement.Kind.UPDATE);
        hasVolatilePartitionKey = Stream.concat(statements.stream().map(WriteStatement::where), readClauses.stream())
                .anyMatch(WhereClause::hasVolatilePartitionKey);
    }

    void submit(Execution execution, long[] tokens, WriteProgram program, Function<CommandResult, Result> formatter) {
        RequestId requestId = bindRequestId(execution);
        execution.checkStatusToken(tokens);
        if (requestId == null && hasArithmetic) {
            throw invalid(
                    "Arithmetic on a column requires USING REQUEST_ID, because a driver may send the request twice");
        }
        if (requestId != null && hasVolatilePartitionKey) {
            throw invalid(
                    "A request with an ID cannot generate its partition key, because a retry would reach another partition");
        }
        for (Check check : program.checks()) {
            if (check.mutationCount() > 0 && !execution.isUpgradeComplete()) {
                throw invalid("Statement " + check.statementIndex()
                        + " tests and changes a number that an earlier statement writes, "
                        + "which is refused until the upgrade of every node from release 0.4.0 is complete");
            }
        }
        long knownNanos = Costs.estimateWrite(tokens.length, program.countRows(), countBytes(execution.getValues()));
        ResultCallback callback = new ResultCallback(execution, CqlException::ofWriteFailure, formatter);
        if (execution.predictExpensive(tokens[0], knownNanos)) {
            execution.runAtLowPriority(
                    () -> submitCommand(execution, tokens, program, requestId, knownNanos, callback));
        } else {
            submitCommand(execution, tokens, program, requestId, knownNanos, callback);
        }
    }

    private static long countBytes(byte[] @Nullable [] values) {
        long byteCount = 0;
        for (byte[] value : values) {
            byteCount += value == null ? 0 : value.length;
        }
        return byteCount;
    }

    private void submitCommand(
            Execution execution,
            long[] tokens,
            WriteProgram program,
            @Nullable RequestId requestId,
            long knownNanos,
            ResultCallback callback) {
        execution.expectCost(knownNanos);
        if (requestId == null) {
            WriteCommand command = createCommand(execution, tokens, null, program, callback);
            WriteStamp stamp = canOverwrite && execution.supportsRelease06() ? execution.findWriteStamp() : null;
            if (stamp == null) {
                InputSizeCheck.submit(execution, command, callback);
            } else {
                new StampedSubmission(execution, command, stamp, callback).start();
            }
        } else {
            GuardedSubmission.submit(
                    execution,
                    requestId,
                    guard -> createCommand(execution, tokens, guard, program, callback),
                    callback);
        }
    }

    private WriteCommand createCommand(
            Execution execution,
            long[] tokens,
            @Nullable RequestGuard guard,
            WriteProgram program,
            ResultCallback callback) {

        boolean isUpgraded = execution.supportsRelease06();
        Fingerprint fingerprint =
                guard == null ? Fingerprint.NONE : hasher.createFingerprint(execution.getValues(), isUpgraded);
        return WriteCommand.create(tokens, guard, fingerprint, program, execution.getSchemaVersion(), isUpgraded)
                .reportCostTo(callback);
    }

    private @Nullable RequestId bindRequestId(Execution execution) {
        byte[] uuid = execution.getRequestId();
        for (OffsetTerm source : requestIds) {
            byte[] value = source.term().evaluateNonNull(new Bindings(execution, source.markerOffset()), "REQUEST_ID");
            if (uuid != null && !Arrays.equals(uuid, value)) {
                throw invalid("The request has two different request IDs");
            }
            uuid = value;
        }
        return uuid == null ? null : RequestId.parse(uuid);
    }
}
