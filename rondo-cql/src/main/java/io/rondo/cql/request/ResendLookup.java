package io.rondo.cql.request;

import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.auth.Grant;
import io.rondo.cql.command.Outcome;
import io.rondo.cql.command.OutcomeLookup;
import io.rondo.cql.command.RequestId;
import io.rondo.cql.command.StoredStatusException;
import io.rondo.cql.driver.Driver;
import io.rondo.cql.driver.DriverTrait;
import io.rondo.cql.plan.RequestMode;
import io.rondo.cql.priority.LowPriorityThread;
import io.rondo.cql.request.Transition.Move;
import io.rondo.cql.request.Transition.Offload;
import io.rondo.cql.schema.FormerSchemas;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.write.CommandPlan;
import io.rondo.cql.write.Identification;
import io.rondo.cql.write.OutcomeLocator;
import io.rondo.protocol.ring.FeatureLevel;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Searches for the first answer of a request with an ID that this attempt has refused. It may have been valid under an earlier schema or release, at an
 * earlier time or on smaller rows. The {@link OutcomeLocator} finds its outcome. If a plan under one of the {@link FormerSchemas}
 * has its fingerprint, the request gets the stored result, and otherwise an error with the status.
 */
final class ResendLookup {
    private static final Pattern REQUEST_ID_KEYWORD = Pattern.compile("request_id", Pattern.CASE_INSENSITIVE);

    private final Request request;
    private final CqlException refusal;
    private final List<BatchMessage.Entry> entries;

    /** One for each of {@link #entries}; null for a text. */
    private final List<@Nullable PreparedStatement> prepared = new ArrayList<>();

    private final List<StatementSource> sources = new ArrayList<>();

    private ResendLookup(Request request, CqlException refusal) {
        this.request = request;
        this.refusal = refusal;
        entries = switch (request.getMessage()) {
            case StatementMessage statement ->
                List.of(new BatchMessage.Entry(statement.id, statement.text, statement.values));
            case BatchMessage batch -> batch.entries;
            default -> List.of();
        };
    }

    /** Replaces {@code refusal}, the outcome of the attempt, with the stored result of {@code request} if it has one. */
    static Transition searchOutcome(
            Request request, CqlException refusal, PreparedStatements statements, StoredValue<Schema> schema) {
        ResendLookup lookup = new ResendLookup(request, refusal);
        return lookup.findStatements(statements)
                ? new Offload(JobKind.LONG_TEXT, () -> lookup.startSearch(schema.getSnapshot()))
                : Move.NEXT;
    }

    /** Fills {@link #prepared}, and returns whether the request may have an outcome that only a lookup can reach. */
    private boolean findStatements(PreparedStatements statements) {
        boolean mayHaveRequestId = request.hasRequestId();
        boolean isFinal = !(refusal instanceof UnpreparedException);
        for (BatchMessage.Entry entry : entries) {
            byte[] id = entry.id();
            PreparedStatement statement = id == null ? null : statements.find(id);
            if (id == null) {
                mayHaveRequestId |= mayNameRequestId(entry.text());
            } else if (statement == null) {
                return false;
            } else {
                mayHaveRequestId |= statement.mayNameRequestId();
                isFinal |= statement.isObsoleteId(id, request.getSession().getDriver());
            }
            prepared.add(statement);
        }
        return mayHaveRequestId && isFinal && !entries.isEmpty();
    }

    static boolean mayNameRequestId(String text) {
        return REQUEST_ID_KEYWORD.matcher(text).find();
    }

    private Transition startSearch(StoredValue.Snapshot<Schema> schema) {
        if (request.getRequestMode() != RequestMode.IDENTIFY) {
            checkPreparedColumns();
        }
        try {
            for (int index = 0; index < entries.size(); index++) {
                PreparedStatement statement = prepared.get(index);
                sources.add(
                        statement == null
                                ? request.parseStatement(entries.get(index).text())
                                : statement.getPlanned().getSource());
            }
            if (!schema.value().isRestoring() && tryStartLookup(schema)) {
                return Move.SUSPEND;
            }
        } catch (CqlException e) {
            e.throwUnlessValidationError();
        }
        return request.getAttempt().setError(refusal);
    }

    /** Returns false if no attempt of this request, by this role, can have an outcome. */
    private boolean tryStartLookup(StoredValue.Snapshot<Schema> schema) {
        List<OutcomeLocator.Source> commands = new ArrayList<>();
        Set<Grant> grants = new LinkedHashSet<>();
        for (StatementSource source : sources) {
            OutcomeLocator.Source command = source.findCommandSource();
            if (command == null) {
                return false;
            }
            commands.add(command);
            SchemaScope scope = new SchemaScope(schema.value(), source.keyspace());
            grants.addAll(
                    Grant.extendForRequestId(Grant.getRequired(command.statement(), scope), command.statement(), true));
        }

        OutcomeLocator locator = new OutcomeLocator(commands, schema.value());
        byte[] @Nullable [] values = getValues(
                locator,
                commands.stream().mapToInt(OutcomeLocator.Source::markerCount).sum());
        Attempt attempt = request.getAttempt();
        attempt.setPlanned(new PlannedLookup(schema.version(), List.copyOf(grants)));
        attempt.setValues(values);
        attempt.markRunning();
        RequestId id = request.findDenial() == null ? locator.bindRequestId(attempt) : null;
        if (id == null) {
            return false;
        }
        LongSet tokens = locator.bindTokens(attempt);
        if (request.getRequestMode() == RequestMode.IDENTIFY) {
            return tryIdentify(commands, id, tokens, schema.value());
        }
        OutcomeLookup.findOutcome(attempt, id, tokens, outcome -> {
            if (outcome == null) {
                attempt.fail(createAbsenceError(id, !tokens.isEmpty()));
            } else if (!tryRepeatResult(schema, outcome)) {
                attempt.fail(
                        refusal instanceof StoredStatusException
                                ? refusal
                                : outcome.createError(id, "this attempt is invalid: " + refusal.getMessage()));
            }
        });
        return true;
    }

    /** Returns false unless {@code tokens} cover every partition key under which an attempt may have run. */
    private boolean tryIdentify(List<OutcomeLocator.Source> commands, RequestId id, LongSet tokens, Schema schema) {
        if (tokens.isEmpty() || id.getMillis() <= schema.keyHistory().evictedMillis()) {
            return false;
        }
        Identification.reportTransactionId(request.getAttempt(), commands, id, tokens);
        return true;
    }

    private byte[] @Nullable [] getValues(OutcomeLocator locator, int markerCount) {
        if (request.getMessage() instanceof StatementMessage message && !message.names.isEmpty()) {
            byte[] @Nullable [] values = new byte[markerCount][];
            locator.getMarkerNames().forEach((index, name) -> {
                int valueIndex = message.names.indexOf(name);
                values[index] = valueIndex < 0 ? null : message.values[valueIndex];
            });
            return values;
        }
        return Arrays.copyOf(
                request.getMessage() instanceof BatchMessage batch
                        ? batch.concatenateValues()
                        : entries.getFirst().values(),
                markerCount);
    }

    /** The refusal, unless an earlier attempt may have run although no outcome was found. */
    private CqlException createAbsenceError(RequestId id, boolean hasToken) {
        FeatureLevel level = request.getEnvironment().getFeatureLevel();
        if (id.getMillis() <= request.getEnvironment().getIdCutoffMillis()) {
            return id.createCutoffError();
        }
        if (hasToken) {
            return id.mayBeDeleted(request.getEnvironment().clock()) ? id.createRetentionError() : refusal;
        }
        return !level.supportsRelease07() || id.getMillis() <= level.raisedMicros() / 1000 + RequestId.RETENTION_MILLIS
                ? CqlException.invalid(refusal.getMessage() + ". If release 0.6.0 has accepted request " + id
                        + ", its outcome is unknown")
                : refusal;
    }

    private boolean tryRepeatResult(StoredValue.Snapshot<Schema> schema, Outcome outcome) {
        Set<List<String>> tableNames = new HashSet<>();
        sources.forEach(source -> tableNames.addAll(source.getCommandTableNames()));
        for (Schema candidate : FormerSchemas.findCandidates(schema.value(), tableNames)) {
            try {
                if (!request.isCancelled()
                        && tryCandidate(new StoredValue.Snapshot<>(schema.version(), candidate), outcome)) {
                    return true;
                }
            } catch (CqlException e) {
                e.throwUnlessValidationError();
            }
        }
        return false;
    }

    /** gocql decodes rows by its own preparation, whose columns this node knows only if it has the same ID. */
    private void checkPreparedColumns() {
        PreparedStatement statement = prepared.getFirst();
        byte[] id = entries.getFirst().id();
        Driver driver = request.getSession().getDriver();
        if (statement != null
                && id != null
                && driver.has(DriverTrait.DECODES_BY_PREPARED_COLUMNS)
                && !statement.getPlanned().getResultColumns().isEmpty()
                && !Arrays.equals(id, statement.getId(driver))) {
            request.getSession().recordUnknownId(id);
            throw new UnpreparedException(id);
        }
    }

    private boolean tryCandidate(StoredValue.Snapshot<Schema> candidate, Outcome outcome) {
        IdentityHashMap<StatementSource, PlannedStatement> plans = new IdentityHashMap<>();
        List<PlannedStatement> statements = new ArrayList<>();
        for (StatementSource source : sources) {
            LowPriorityThread.pauseIfDue();
            statements.add(plans.computeIfAbsent(source, _ -> request.planSource(source, candidate)));
        }
        PlannedRequest planned = request.getMessage() instanceof BatchMessage batch
                ? PlannedBatch.combine(batch, statements)
                : statements.getFirst();
        if (!(planned.getPlan() instanceof CommandPlan command)) {
            return false;
        }

        PreparedStatement first = prepared.getFirst();
        Attempt attempt = request.getAttempt();
        attempt.setPlanned(planned);
        attempt.setPreparedColumns(
                first == null ? List.of() : first.getPlanned().getResultColumns());
        attempt.setValues(StatementMessage.NO_VALUES);
        attempt.bindValues(command);
        return request.findDenial() == null && command.tryRepeatResult(attempt, outcome);
    }
}
