package io.rondo.cql.request;

import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.auth.Grant;
import io.rondo.cql.driver.Driver;
import io.rondo.cql.driver.DriverTrait;
import io.rondo.cql.plan.Plan;
import io.rondo.cql.priority.LowPriorityThread;
import io.rondo.cql.schema.FormerSchemas;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.write.CommandPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Searches for the first answer of a request with an ID that this attempt has refused. It may have been valid under an earlier schema or release, at an
 * earlier time or on smaller rows. Its token, fingerprint and grants come from a plan under each of the {@link FormerSchemas}.
 */
final class ResendLookup {
    private static final Pattern REQUEST_ID_KEYWORD = Pattern.compile("request_id", Pattern.CASE_INSENSITIVE);

    private final Request request;
    private final CqlException refusal;
    private final List<BatchMessage.Entry> entries;

    /** One for each of {@link #entries}; null for a text. */
    private final List<@Nullable PreparedStatement> prepared = new ArrayList<>();

    private final List<StatementSource> sources = new ArrayList<>();
    private final Set<CommandPlan.LookupKey> triedKeys = new HashSet<>();
    private Iterator<Schema> candidates = Collections.emptyIterator();
    private long schemaVersion;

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

    /** Answers {@code request} with its stored result if it has one, and otherwise with {@code refusal}. */
    static void answerRefusal(
            Request request, CqlException refusal, PreparedStatements statements, StoredValue<Schema> schema) {
        ResendLookup lookup = new ResendLookup(request, refusal);
        if (lookup.findStatements(statements)) {
            request.runAtLowPriority(JobKind.LONG_TEXT, () -> lookup.startSearch(schema.getSnapshot()));
        } else {
            request.respondWithError(refusal);
        }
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

    private void startSearch(StoredValue.Snapshot<Schema> schema) {
        schemaVersion = schema.version();
        checkPreparedColumns();
        try {
            Set<List<String>> tableNames = new HashSet<>();
            for (int index = 0; index < entries.size(); index++) {
                PreparedStatement statement = prepared.get(index);
                sources.add(
                        statement == null
                                ? new StatementSource(
                                        request.parseStatement(
                                                entries.get(index).text()),
                                        request.getKeyspace())
                                : statement.getPlanned().getSource());
                tableNames.addAll(sources.getLast().getCommandTableNames());
            }
            if (!tableNames.isEmpty() && !schema.value().isRestoring()) {
                candidates =
                        FormerSchemas.findCandidates(schema.value(), tableNames).iterator();
            }
        } catch (CqlException e) {
            e.throwUnlessValidationError();
        }
        tryNextCandidate();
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

    private void tryNextCandidate() {
        while (candidates.hasNext() && !request.isCancelled()) {
            try {
                var candidate = new StoredValue.Snapshot<>(schemaVersion, candidates.next());
                if (submitLookup(candidate)) {
                    return;
                }
            } catch (CqlException e) {
                e.throwUnlessValidationError();
            }
        }
        request.respondWithError(refusal);
    }

    private boolean submitLookup(StoredValue.Snapshot<Schema> candidate) {
        IdentityHashMap<StatementSource, PlannedStatement> plans = new IdentityHashMap<>();
        List<PlannedStatement> statements = new ArrayList<>();
        for (StatementSource source : sources) {
            LowPriorityThread.pauseIfDue();
            statements.add(plans.computeIfAbsent(source, _ -> planStatement(source, candidate)));
        }
        Plan plan;
        byte[] @Nullable [] values;
        if (request.getMessage() instanceof BatchMessage batch) {
            PlannedBatch planned = PlannedBatch.combine(batch, statements);
            plan = planned.plan();
            values = batch.concatenateValues();
            request.setRequiredGrants(planned.requiredGrants());
        } else {
            PlannedStatement planned = statements.getFirst();
            plan = planned.getPlan();
            values = BoundValues.bind(planned.getVariables(), (StatementMessage) request.getMessage());
            request.setRequiredGrants(
                    Grant.extendForRequestId(planned.getRequiredGrants(), planned.getStatement(), true));
        }
        PreparedStatement first = prepared.getFirst();
        request.startLookup(
                schemaVersion,
                values,
                first == null ? List.of() : first.getPlanned().getResultColumns());
        return request.findDenial() == null
                && plan instanceof CommandPlan command
                && command.lookUpOutcome(request, triedKeys, () -> request.runAtLowPriority(this::tryNextCandidate));
    }

    private PlannedStatement planStatement(StatementSource source, StoredValue.Snapshot<Schema> candidate) {
        PlannedStatement planned = new PlannedStatement(source.parsed(), source.keyspace(), candidate);
        request.addWorkingBytes(planned.getDerivedBytes());
        return planned;
    }
}
