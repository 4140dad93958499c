package io.rondo.cql.request;

import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.driver.Driver;
import io.rondo.cql.driver.DriverTrait;
import io.rondo.cql.priority.LowPriorityThread;
import io.rondo.cql.request.Transition.Move;
import io.rondo.cql.request.Transition.Offload;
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
        schemaVersion = schema.version();
        checkPreparedColumns();
        try {
            Set<List<String>> tableNames = new HashSet<>();
            for (int index = 0; index < entries.size(); index++) {
                PreparedStatement statement = prepared.get(index);
                sources.add(
                        statement == null
                                ? request.parseStatement(entries.get(index).text())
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
        return tryNextCandidate();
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

    private Transition tryNextCandidate() {
        while (candidates.hasNext() && !request.isCancelled()) {
            try {
                var candidate = new StoredValue.Snapshot<>(schemaVersion, candidates.next());
                if (submitLookup(candidate)) {
                    return Move.SUSPEND;
                }
            } catch (CqlException e) {
                e.throwUnlessValidationError();
            }
        }
        return request.getAttempt().setError(refusal);
    }

    private boolean submitLookup(StoredValue.Snapshot<Schema> candidate) {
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
        attempt.markRunning();
        return request.findDenial() == null
                && command.lookUpOutcome(
                        attempt,
                        triedKeys,
                        () -> request.resumeStage(() -> new Offload(JobKind.LONG_TEXT, this::tryNextCandidate)));
    }
}
