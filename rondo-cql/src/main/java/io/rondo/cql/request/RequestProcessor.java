package io.rondo.cql.request;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ConsistencyLevel;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.response.Event;
import com.datastax.oss.protocol.internal.response.result.SetKeyspace;
import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.auth.AccessControl;
import io.rondo.cql.auth.Grant;
import io.rondo.cql.driver.DriverTrait;
import io.rondo.cql.history.CoordinatorId;
import io.rondo.cql.metadata.ResponseTracker;
import io.rondo.cql.plan.Plan;
import io.rondo.cql.plan.ReadBudget;
import io.rondo.cql.plan.RequestMode;
import io.rondo.cql.priority.LowPriorityService;
import io.rondo.cql.priority.LowPriorityThread;
import io.rondo.cql.resend.ResendGuard;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.cql.select.StatusPlan;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.ParsedStatement;
import io.rondo.cql.syntax.RoleStatement;
import io.rondo.cql.syntax.SchemaStatement;
import io.rondo.cql.syntax.Statement;
import io.rondo.cql.syntax.StatementParser;
import io.rondo.cql.system.ClusterView;
import io.rondo.cql.system.Describer;
import io.rondo.cql.system.SystemSchema;
import io.rondo.cql.system.SystemTables;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import io.rondo.protocol.host.Clock;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers statements and logins for all connections of a node. Thread-safe and non-blocking: cheap reads and
 * writes run on the calling thread, and expensive requests move to the {@link LowPriorityService}.
 */
public final class RequestProcessor {
    /** Longer text is parsed at low priority. */
    private static final int MAX_INLINE_TEXT_LENGTH = 8192;

    private final Environment environment;
    private final SchemaCommands schemaCommands;
    private final @Nullable RoleCommands roleCommands;
    private final PreparedStatements preparedStatements = new PreparedStatements();
    private final TextStatements textStatements = new TextStatements();
    private final Consumer<Request> dispatcher = this::dispatch;
    private final BiConsumer<Request, CqlException> refusalHandler = this::answerRefusal;

    /**
     * Creates the processor of a node.
     *
     * @param database thread-safe
     * @param executor runs changes of the metadata. It must not reject tasks.
     * @param accessControl null if clients need not log in
     */
    public RequestProcessor(
            Database database,
            Register schemaRegister,
            ClusterView cluster,
            Clock clock,
            Executor executor,
            LowPriorityService lowPriority,
            @Nullable AccessControl accessControl) {
        WriteOrigin localOrigin = cluster.createWriteOrigin(0, 0);
        environment = new Environment(
                database,
                new StoredValue<>(schemaRegister, new SchemaCodec(), executor),
                cluster,
                new SystemTables(cluster, clock),
                clock,
                executor,
                lowPriority,
                ReadBudget.createDefault(executor),
                new ResendGuard(
                        clock,
                        new CoordinatorId(localOrigin.nodeId(), localOrigin.incarnation()),
                        cluster::fetchResponseStatus),
                new ResponseTracker(clock),
                new PreparationTracker(),
                new AtomicLongArray(Failure.values().length),
                accessControl);
        schemaCommands = new SchemaCommands(environment);
        roleCommands = accessControl == null ? null : new RoleCommands(environment, accessControl, schemaCommands);
        // Loading the parser and the system schema would otherwise stall an event loop at the first request.
        executor.execute(() -> new PlannedStatement(
                StatementParser.parse("SELECT * FROM system.local"),
                null,
                environment.schema().getSnapshot()));
    }

    /**
     * Fetches the schema and the roles. A starting node waits for this before it serves clients, because it would otherwise
     * describe the schema from before its stop. The future fails if the metadata is unavailable.
     */
    public CompletableFuture<?> refreshMetadata() {
        AccessControl accessControl = environment.accessControl();
        CompletableFuture<?> schema = environment.schema().refresh();
        return accessControl == null ? schema : CompletableFuture.allOf(schema, accessControl.refreshRoles());
    }

    /** Retries the validations of constraints that a failure has interrupted. Call periodically. */
    public void resumeValidations() {
        schemaCommands.resumeValidations();
    }

    /** Records in the schema that the upgrade from release 0.4.0 is complete, if it is. Call periodically. */
    public CompletableFuture<?> recordUpgrade() {
        return schemaCommands.recordUpgrade();
    }

    /** Empty if clients need not log in. */
    public Optional<RoleCommands> findRoleCommands() {
        return Optional.ofNullable(roleCommands);
    }

    /** What this node knows of its response to the write of {@code origin}. */
    public CompletableFuture<ResponseStatus> fetchResponseStatus(WriteOrigin origin) {
        CompletableFuture<ResponseStatus> status = environment.resendGuard().findResponseStatus(origin);
        return status != null
                ? status
                : CompletableFuture.completedFuture(
                        environment.responseTracker().getStatus(origin));
    }

    /** {@code isDrained} says whether this node has closed the connection of {@code session}, after it answered every request. */
    public void recordClose(Session session, boolean isDrained) {
        environment.resendGuard().recordClose(session.getChannel());
        // If its write fails, the Python driver resends even the requests whose responses it has yet to read.
        if (!isDrained || session.getDriver().has(DriverTrait.RESENDS_ANY_WRITE)) {
            environment.responseTracker().recordAbort(session.getDriver(), session.getConnectionId());
        }
    }

    public long getResendEventCount(ResendGuard.Event event) {
        return environment.resendGuard().getEventCount(event);
    }

    public boolean requiresLogin() {
        return environment.accessControl() != null;
    }

    /** The newest schema that this node knows. */
    public Schema getSchema() {
        return environment.schema().getSnapshot().value();
    }

    /** Passes every later change of the schema or the cluster to {@code listener}, on any thread. */
    public void addEventListener(Consumer<Event> listener) {
        Events.subscribe(environment, listener);
    }

    /** Starts the request in {@code frame}. The session's responder gets exactly one response. */
    public void process(Session session, Session.Snapshot arrival, RequestFrame frame) {
        Request request = new Request(environment, session, arrival, frame, dispatcher, refusalHandler);
        session.getChannel().recordFrame(frame.streamId(), environment.clock().getMonotonicMicros());
        try {
            if (roleCommands != null && !session.isLoggedIn()) {
                roleCommands.logIn(request, frame.message());
            } else {
                dispatch(request);
            }
        } catch (RuntimeException e) {
            request.failWith(e);
        }
    }

    /** The number of Overloaded errors with {@code reason} that clients were sent. */
    public long getRefusalCount(Failure reason) {
        return environment.refusalCounts().get(reason.ordinal());
    }

    /** The response to a request that was refused before {@link #process}. */
    public Message toError(CqlException error) {
        return Responses.toError(error, ConsistencyLevel.QUORUM, environment);
    }

    private void dispatch(Request request) {
        switch (request.getMessage()) {
            case StatementMessage execute
            when execute.id != null && request.isLarge() ->
                request.runAtLowPriority(JobKind.WRITE, () -> executePrepared(request, requireNonNull(execute.id)));
            case StatementMessage execute
            when execute.id != null -> executePrepared(request, requireNonNull(execute.id));
            case StatementMessage query -> runBySize(request, query.text.length(), () -> executeText(request, query));
            case Prepare prepare ->
                request.runAtLowPriority(JobKind.METADATA, () -> prepare(request, prepare.cqlQuery));
            case BatchMessage batch -> runBySize(request, batch.getTextLength(), () -> executeBatch(request, batch));
            default -> throw CqlException.protocol("Unexpected message with opcode " + request.getMessage().opcode);
        }
    }

    private void answerRefusal(Request request, CqlException refusal) {
        if (request.getMessage() instanceof Prepare prepare
                && request.getSession().mayAwaitPreparation(prepare.cqlQuery)) {
            request.runAtLowPriority(JobKind.METADATA, () -> prepareForLookup(request, prepare.cqlQuery, refusal));
        } else if (refusal instanceof MissingFieldException
                && request.getMessage() instanceof StatementMessage execute
                && request.getSession().getDriver().has(DriverTrait.REFRESHES_METADATA_AFTER_UNPREPARED)
                && request.getSession().countMissingField()) {
            // A lagging node may have replaced the driver's metadata since this connection prepared the statement.
            request.respondWithError(new UnpreparedException(requireNonNull(execute.id)));
        } else {
            ResendLookup.answerRefusal(request, refusal, preparedStatements, environment.schema());
        }
    }

    /** A driver resends an execution only if its PREPARE succeeds, and only that execution has the request ID. */
    private void prepareForLookup(Request request, String text, CqlException refusal) {
        PreparedStatement statement = text.length() > PreparedStatements.MAX_TEXT_LENGTH
                ? null
                : preparedStatements.addObsolete(
                        text,
                        new StatementSource(request.parseStatement(text), request.getKeyspace()),
                        getSchema(),
                        candidate -> request.getSession().findAwaitedId(candidate) != null);
        byte[] id = statement == null ? null : request.getSession().findAwaitedId(statement);
        if (statement == null || id == null) {
            request.respondWithError(refusal);
        } else {
            request.respond(statement.getPlanned().toPrepared(id));
        }
    }

    private PreparedStatement getPreparedStatement(Request request, byte[] id) {
        PreparedStatement statement = preparedStatements.find(id);
        if (statement == null) {
            request.getSession().recordUnknownId(id);
            // A concurrent PREPARE either sees that ID, or has added the statement by now.
            statement = preparedStatements.find(id);
        }
        if (statement == null) {
            throw new UnpreparedException(id);
        }
        request.recordPreparedId(id, statement.getPlanned());
        return statement;
    }

    private void executePrepared(Request request, byte[] id) {
        byte[] @Nullable [] values = ((StatementMessage) request.getMessage()).values;
        PreparedStatement statement = getPreparedStatement(request, id);
        long preparedVersion = request.getPreparedVersion(statement);
        request.setPredictor(statement.getPlanned().getCostPredictor());
        if (statement.isObsoleteId(id, request.getSession().getDriver())) {
            // The ID may be from a newer schema, which a refusal fetches.
            request.resolve(
                    schema -> preparedStatements
                            .replan(statement, schema)
                            .checkCurrent(request, id, preparedVersion, values),
                    planned -> execute(request, planned));
        } else if (statement.getPlanned().getSchemaVersion()
                == environment.schema().getVersion()) {
            execute(request, statement.checkCurrent(request, id, preparedVersion, values));
        } else {
            request.resolve(
                    schema -> preparedStatements.replan(statement, schema),
                    current -> execute(request, current.checkCurrent(request, id, preparedVersion, values)));
        }
    }

    private void prepare(Request request, String text) {
        if (text.length() > PreparedStatements.MAX_TEXT_LENGTH) {
            throw CqlException.invalid("The statement has " + text.length()
                    + " characters; the limit for a prepared statement is " + PreparedStatements.MAX_TEXT_LENGTH);
        }
        ParsedStatement parsed = request.parseStatement(text);
        Function<StoredValue.Snapshot<Schema>, PreparedStatement> planner = schema -> preparedStatements.add(
                text, new PlannedStatement(parsed, request.getKeyspace(), schema), schema.value());
        request.resolve(planner, statement -> {
            // Node.js keeps its ID but takes the types of this answer, and other nodes would trust that ID.
            if (request.getSession().mayHaveNewerId(statement)) {
                request.continueAfter(
                        environment.schema().refresh(), schema -> respondPrepared(request, planner.apply(schema)));
            } else {
                respondPrepared(request, statement);
            }
        });
    }

    private void respondPrepared(Request request, PreparedStatement statement) {
        environment
                .preparationTracker()
                .recordPreparation(
                        request.getSession(), statement, environment.clock().getMonotonicMicros());
        request.getSession().recordPreparation(statement);
        request.respond(statement
                .getPlanned()
                .toPrepared(statement.getId(request.getSession().getDriver())));
    }

    private void executeText(Request request, StatementMessage query) {
        String keyspace = request.getKeyspace();
        TextStatements.BoundText bound = textStatements.tryBind(
                query,
                request.hasRequestIdPayload(),
                keyspace,
                environment.schema().getSnapshot());
        request.setBoundValues(bound == null ? StatementMessage.NO_VALUES : bound.values());
        request.setPredictor(
                bound == null
                        ? request.getSession().getCostPredictor()
                        : bound.planned().getCostPredictor());
        if (bound == null) {
            ParsedStatement parsed = request.parseStatement(query.text);
            request.resolve(schema -> planUnprepared(request, parsed, schema), planned -> execute(request, planned));
        } else {
            execute(request, bound.planned());
        }
    }

    private static PlannedStatement planUnprepared(
            Request request, ParsedStatement parsed, StoredValue.Snapshot<Schema> schema) {
        PlannedStatement planned = new PlannedStatement(parsed, request.getKeyspace(), schema);
        request.addWorkingBytes(planned.getDerivedBytes());
        return planned;
    }

    private void execute(Request request, PlannedStatement statement) {
        List<Grant> required = Grant.extendForRequestId(
                statement.getRequiredGrants(), statement.getStatement(), request.hasExplicitRequestId());
        request.setRequiredGrants(required);
        // A DROP revokes the grant that its copies need, so their denial must pass the guard in SchemaCommands.
        if (request.findDenial() == null
                || statement.getStatement() instanceof SchemaStatement.DropTable
                || statement.getStatement() instanceof SchemaStatement.DropKeyspace) {
            executePermitted(request, statement);
        } else {
            authorize(request, required, () -> executePermitted(request, statement));
        }
    }

    /** Asks the cluster before refusing, because this node may lack a recent GRANT. */
    private void authorize(Request request, List<Grant> required, Runnable action) {
        AccessControl accessControl = requireNonNull(environment.accessControl());
        request.continueAfter(
                accessControl.authorize(request.getSession().getIdentity(accessControl), required), _ -> action.run());
    }

    private void executePermitted(Request request, PlannedStatement statement) {
        Plan plan = statement.getPlan();
        if (plan == null) {
            request.runAtLowPriority(
                    JobKind.METADATA, () -> executeCommand(request, statement.getStatement(), statement.getKeyspace()));
        } else if (statement.getGeneratedTable() != null) {
            request.runAtLowPriority(JobKind.METADATA, () -> request.executeStatement(statement, plan));
        } else if (plan instanceof StatusPlan) {
            request.resolve(RequestProcessor::checkOutcomesComplete, _ -> request.executeStatement(statement, plan));
        } else {
            request.executeStatement(statement, plan);
        }
    }

    /** A status is final, so none is given while a restore may still add outcomes. It can start until the first DDL. */
    private static Schema checkOutcomesComplete(StoredValue.Snapshot<Schema> schema) {
        if (schema.version() == 0) {
            throw CqlException.invalid(
                    "No status is known yet, because the cluster has no schema and may still be restored from a backup");
        }
        if (schema.value().isRestoring()) {
            throw CqlException.invalid("No status is known yet, because a restore is running or was interrupted");
        }
        return schema.value();
    }

    private void executeCommand(Request request, Statement statement, @Nullable String keyspace) {
        if (request.hasRequestId()
                && request.getRequestMode() != RequestMode.AUTOMATIC
                && !(statement instanceof Statement.Use || statement instanceof Statement.Describe)) {
            throw CqlException.invalid(
                    "TRUNCATE and statements on the schema or on roles store no outcome; send them without the custom payload '"
                            + RequestFrame.REQUEST_ID_KEY + "'");
        }
        switch (statement) {
            case Statement.Use use ->
                request.resolve(
                        schema -> SystemSchema.createScope(schema.value(), null).getKeyspace(use.keyspace()), found -> {
                            request.getSession().setKeyspace(found.name());
                            request.respond(new SetKeyspace(found.name()));
                        });
            case Statement.Describe describe ->
                request.resolve(
                        schema -> new Describer(schema.value(), keyspace, environment.cluster()).describe(describe),
                        request::complete);
            case Statement.Truncate truncate -> schemaCommands.truncate(request, truncate, keyspace);
            case SchemaStatement change -> schemaCommands.changeSchema(request, change, keyspace);
            case RoleStatement roleStatement -> executeRoleStatement(request, roleStatement, keyspace);
            case DataStatement _ -> throw new IllegalArgumentException("A data statement runs through its plan");
        }
    }

    private void executeRoleStatement(Request request, RoleStatement statement, @Nullable String keyspace) {
        if (roleCommands == null) {
            throw CqlException.unauthorized("Roles and permissions need a login, which is turned off on this node");
        }
        roleCommands.executeStatement(request, statement, keyspace);
    }

    private void executeBatch(Request request, BatchMessage batch) {
        IdentityHashMap<PreparedStatement, PreparedStatement> replanned = new IdentityHashMap<>(1);
        List<Function<StoredValue.Snapshot<Schema>, PlannedStatement>> planners = new ArrayList<>();
        for (BatchMessage.Entry entry : batch.entries) {
            LowPriorityThread.pauseIfDue();
            byte[] id = entry.id();
            if (id != null) {
                PreparedStatement statement = getPreparedStatement(request, id);
                long preparedVersion = request.getPreparedVersion(statement);
                planners.add(schema -> replanned
                        .compute(
                                statement,
                                (_, latest) -> preparedStatements.replan(
                                        Objects.requireNonNullElse(latest, statement), schema))
                        .checkCurrent(request, id, preparedVersion, entry.values()));
            } else {
                ParsedStatement parsed = request.parseStatement(entry.text());
                planners.add(schema -> planUnprepared(request, parsed, schema));
            }
        }
        request.resolve(
                schema ->
                        planners.stream().map(planner -> planner.apply(schema)).toList(),
                statements -> executeBatch(request, batch, statements));
    }

    private void executeBatch(Request request, BatchMessage batch, List<PlannedStatement> statements) {

        PlannedBatch planned = PlannedBatch.combine(batch, statements);
        request.setRequiredGrants(planned.requiredGrants());
        if (request.findDenial() == null) {
            request.executeBatch(planned, batch.concatenateValues());
        } else {
            authorize(
                    request, planned.requiredGrants(), () -> request.executeBatch(planned, batch.concatenateValues()));
        }
    }

    private static void runBySize(Request request, int textLength, Runnable step) {
        if (textLength > MAX_INLINE_TEXT_LENGTH) {
            request.runAtLowPriority(JobKind.LONG_TEXT, step);
        } else if (request.isLarge()) {
            request.runAtLowPriority(JobKind.WRITE, step);
        } else {
            step.run();
        }
    }
}
