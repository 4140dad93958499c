package io.rondo.cql.write;

import io.rondo.cql.CqlException;
import io.rondo.cql.Features;
import io.rondo.cql.command.CommandResult;
import io.rondo.cql.command.OutcomeLookup;
import io.rondo.cql.command.RequestId;
import io.rondo.cql.command.ResultCallback;
import io.rondo.cql.command.Status;
import io.rondo.cql.command.WriteProgram;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.Plan;
import io.rondo.cql.plan.RequestMode;
import io.rondo.cql.plan.Result;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.cql.term.VolatileValues;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.protocol.host.Clock;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A write, batch or transaction: a plan that commits one command, whose result a resend gets again. */
public abstract sealed class CommandPlan implements Plan permits WritePlan, TransactionPlan {
    record BoundWrite(long[] tokens, WriteProgram program, Function<CommandResult, Result> formatter) {}

    /** Equal for two lookups of one request that find the same outcome. */
    public record LookupKey(long token, @Nullable ByteBuffer digest) {}

    private volatile byte @Nullable [] encodedDefinitions;
    private volatile @Nullable List<CommandPlan> formerPlans;

    abstract Submitter getSubmitter();

    abstract PlanSource getSource();

    abstract BoundWrite bind(Execution execution, ProgramBuilder builder, VolatileValues volatileValues);

    /** Whether any answer can show stored rows. */
    abstract boolean returnsRows();

    /** The answer for {@code result} if it shows no stored rows, otherwise null. */
    abstract @Nullable Result formatWithoutRows(CommandResult result);

    @Override
    public final void execute(Execution execution) {
        String newFeature = execution.getCluster().getFeatureLevel().supportsRelease07()
                ? null
                : getSource().newFeature();
        if (newFeature != null) {
            Features.checkAvailable(execution.getCluster().getFeatureLevel(), newFeature);
        }
        VolatileValues volatileValues = new VolatileValues(List.of());
        BoundWrite bound = bindOrReport(execution, volatileValues);
        if (execution.getCaller().getRequestMode() == RequestMode.IDENTIFY) {
            throw createIdentification(bound.tokens(), getSubmitter().bindRequestId(execution));
        }
        if (bound.tokens().length == 0) {
            execution.getCaller().checkStatusToken(bound.tokens());
            execution.complete(bound.formatter().apply(new CommandResult(Status.APPLIED, 0, List.of(), null, null)));
            return;
        }
        RequestId requestId = getSubmitter().bindRequestId(execution);
        byte[] context = requestId != null && returnsRows()
                ? new ResultContext(getEncodedDefinitions(), volatileValues.getValues()).encode()
                : null;
        Runnable submission = () -> getSubmitter()
                .submit(
                        execution,
                        requestId,
                        bound.tokens(),
                        context == null ? bound.program() : bound.program().withResultContext(context),
                        !volatileValues.getValues().isEmpty(),
                        result -> result.context() == null || Arrays.equals(result.context(), context)
                                ? bound.formatter().apply(result)
                                : formatFirstAnswer(execution, result));

        if (requestId != null
                && FormerKeyLookup.mayPrecedeKeyChange(requestId, execution)
                && !getFormerPlans(execution.getCluster().getSchema()).isEmpty()) {
            new FormerKeyLookup(execution, submission)
                    .start(getFormerPlans(execution.getCluster().getSchema()), bound.tokens());
        } else {
            submission.run();
        }
    }

    /** An error, because drivers decode the rows of a prepared statement by its own columns. The plug-ins match this text. */
    private static CqlException createIdentification(long[] tokens, @Nullable RequestId requestId) {
        return CqlException.configuration(
                "Transaction ID: " + (requestId == null || tokens.length == 0 ? "none" : tokens[0] + ":" + requestId));
    }

    /**
     * Answers {@code execution} from the stored outcome of its request ID, or else runs {@code onAbsent}, unless the ID is past
     * its retention. The request is never applied.
     *
     * @param triedKeys those of the earlier lookups for {@code execution}, to which this one is added
     * @return false if there is nothing new to look up; {@code onAbsent} then does not run
     */
    public final boolean lookUpOutcome(Execution execution, Set<LookupKey> triedKeys, Runnable onAbsent) {

        RequestId requestId = getSubmitter().bindRequestId(execution);
        if (requestId == null) {
            return false;
        }
        LookupKey key = bindLookupKey(execution);
        if (key == null || !triedKeys.add(key)) {
            return false;
        }
        CqlException bindError = findBindError(execution);
        ResultCallback callback = new ResultCallback(
                execution, CqlException::ofWriteFailure, result -> formatFirstAnswer(execution, result));
        Clock clock = execution.getClock();
        // The request's current token cannot tell that the sweep has deleted its outcome from this one.
        Runnable checkedOnAbsent = () -> {
            if (requestId.isPastRetention(Math.min(clock.getClusterMicros(), clock.getCalendarMicros()))) {
                execution.fail(requestId.createRetentionError());
            } else {
                onAbsent.run();
            }
        };
        new OutcomeLookup(requestId, callback, checkedOnAbsent)
                .submit(execution, key.token(), getSubmitter().createFingerprint(execution), bindError);
        return true;
    }

    public final boolean hasRequestIdClause() {
        return getSubmitter().hasRequestIdClause();
    }

    /** Null if the request names no partition. Throws if its partition keys are invalid. */
    final @Nullable LookupKey bindLookupKey(Execution execution) {
        long[] tokens = getSubmitter().bindTokens(execution, error -> {
            throw error;
        });
        byte[] digest = getSubmitter().createFingerprint(execution).digest();
        return tokens.length == 0 ? null : new LookupKey(tokens[0], digest == null ? null : ByteBuffer.wrap(digest));
    }

    /** After a reported error, a term has a placeholder value, which a later check may refuse. The reported error then stands. */
    final BoundWrite bindOrReport(Execution execution, VolatileValues volatileValues) {
        ProgramBuilder builder = ProgramBuilder.take(execution);
        try {
            return bind(execution, builder, volatileValues);
        } catch (CqlException e) {
            CqlException reported = builder.getFirstError();
            if (reported == null || !e.isValidationError()) {
                throw e;
            }
            long[] tokens = getSubmitter().bindTokens(execution, _ -> {});
            if (tokens.length == 0) {
                throw reported;
            }
            return new BoundWrite(
                    tokens, WriteProgram.ofBindError(reported), result -> formatFirstAnswer(execution, result));
        }
    }

    private @Nullable CqlException findBindError(Execution execution) {
        try {
            return bindOrReport(execution, new VolatileValues(List.of()))
                    .program()
                    .bindError();
        } catch (CqlException e) {
            e.throwUnlessValidationError();
            return null;
        }
    }

    /** Binds the request as its first attempt did. An outcome from before release 0.6.0 has no context, so this plan formats it. */
    private Result formatFirstAnswer(Execution execution, CommandResult result) {
        Result plain = formatWithoutRows(result);
        if (plain != null) {
            return plain;
        }
        ResultContext context = result.context() == null ? null : ResultContext.decode(result.context());
        CommandPlan plan = context == null ? this : getSource().planner().apply(context.decodeSchema());
        VolatileValues volatileValues = new VolatileValues(context == null ? List.of() : context.volatileValues());
        Result answer = plan.bind(execution, ProgramBuilder.take(execution), volatileValues)
                .formatter()
                .apply(result);
        List<ColumnSpec> preparedColumns = execution.getCaller().getPreparedColumns();
        return answer instanceof Result.Rows rows && !preparedColumns.isEmpty()
                ? rows.projectColumns(preparedColumns, plan.findPrimaryKeyNames(), findPrimaryKeyNames())
                : answer;
    }

    private Set<String> findPrimaryKeyNames() {
        return getSource().tables().stream()
                .flatMap(table -> table.columns().stream())
                .filter(Column::isPrimaryKey)
                .map(Column::name)
                .collect(Collectors.toSet());
    }

    private List<CommandPlan> getFormerPlans(Schema schema) {
        List<CommandPlan> plans = formerPlans;
        if (plans == null) {
            plans = FormerKeyLookup.planUnderFormerKeys(getSource(), schema);
            formerPlans = plans;
        }
        return plans;
    }

    private byte[] getEncodedDefinitions() {
        byte[] encoded = encodedDefinitions;
        if (encoded == null) {
            encoded = new SchemaCodec()
                    .encode(Schema.ofDefinitions(
                            getSource().tables(), getSource().types()));
            encodedDefinitions = encoded;
        }
        return encoded;
    }
}
