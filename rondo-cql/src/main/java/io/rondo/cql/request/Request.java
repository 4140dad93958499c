package io.rondo.cql.request;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ConsistencyLevel;
import com.datastax.oss.protocol.internal.response.error.Unprepared;
import io.rondo.cql.CqlException;
import io.rondo.cql.OverloadedException;
import io.rondo.cql.StaleSchemaException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.UnknownNameException;
import io.rondo.cql.auth.AccessControl;
import io.rondo.cql.auth.Grant;
import io.rondo.cql.auth.Identity;
import io.rondo.cql.command.OutcomeLookup;
import io.rondo.cql.driver.DriverTrait;
import io.rondo.cql.horizon.InheritedHorizon;
import io.rondo.cql.plan.CopyProtection;
import io.rondo.cql.plan.Plan;
import io.rondo.cql.plan.ReadBudget;
import io.rondo.cql.plan.RequestMode;
import io.rondo.cql.plan.Requester;
import io.rondo.cql.plan.Result;
import io.rondo.cql.priority.Costs;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.Table;
import io.rondo.cql.system.SystemTables;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.type.Values;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.ring.Ranges;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request, from its frame to its response. One thread at a time works on it. */
final class Request extends BoundedExecution {
    private static final Logger LOG = LoggerFactory.getLogger(Request.class);

    private static final int UUID_BYTES = 16;
    private static final int MAX_RESTART_COUNT = 8;

    private final Environment environment;

    private final RequestFrame frame;
    private final Session.Snapshot arrival;
    private final Consumer<Request> dispatcher;
    private final BiConsumer<Request, CqlException> refusalHandler;
    private Database database;
    private Ranges ranges;
    private byte[] @Nullable [] values = StatementMessage.NO_VALUES;
    private ResultMetadata.@Nullable Cache metadataCache;
    private boolean omitsColumns;
    private ReadBudget.@Nullable Reservation readReservation;
    private long schemaVersion = Command.ANY_SCHEMA_VERSION;
    private Set<Table> tables = Set.of();
    private List<Grant> requiredGrants = List.of();
    private int restartCount;
    private boolean mayHaveWritten;
    private boolean isWriteSubmitted;
    private boolean isRefused;
    private List<ColumnSpec> resultColumns = List.of();
    private boolean isAnswered;
    private byte @Nullable [] preparedId;
    private @Nullable ResendStage resendStage;

    /**
     * @param dispatcher plans and runs the request, again each time its schema turns out to be stale
     * @param refusalHandler answers a request that was refused before its stored outcome, if it has one, was read
     */
    Request(
            Environment environment,
            Session session,
            Session.Snapshot arrival,
            RequestFrame frame,
            Consumer<Request> dispatcher,
            BiConsumer<Request, CqlException> refusalHandler) {
        super(environment.lowPriority(), session, frame.byteCount());
        this.environment = environment;
        this.frame = frame;
        this.dispatcher = dispatcher;
        this.refusalHandler = refusalHandler;
        this.arrival = arrival;

        database = environment.database();
        ranges = environment.cluster().getRanges();
    }

    Message getMessage() {
        return frame.message();
    }

    /** The session's keyspace when the request arrived. */
    @Nullable
    String getKeyspace() {
        return arrival.keyspace();
    }

    /** {@link Session#getPreparedVersion} when the request arrived. */
    long getPreparedVersion(PreparedStatement prepared) {
        return getSession().getPreparedVersion(prepared, arrival);
    }

    /** Records that the driver can prepare the statement with {@code id} again, unless a {@code USE} has since changed its meaning. */
    void recordPreparedId(byte[] id, PlannedStatement planned) {
        if (planned.getKeyspace() == null || Objects.equals(planned.getKeyspace(), getKeyspace())) {
            preparedId = id;
        }
    }

    byte @Nullable [] findPreparedId() {
        return preparedId;
    }

    int getStreamId() {
        return frame.streamId();
    }

    StoredValue.Guard createMetadataGuard() {
        return getResendStage().createMetadataGuard(null);
    }

    ResendStage getResendStage() {
        if (resendStage == null) {
            resendStage = new ResendStage(environment, this);
        }
        return resendStage;
    }

    /** Whether the size of the frame alone makes the request expensive. */
    boolean isLarge() {
        return Costs.estimateWrite(0, 0, frame.byteCount()) >= Costs.MIN_EXPENSIVE_NANOS;
    }

    /** The Java driver's request ID generator puts a text of another length under the same key. */
    boolean hasRequestId() {
        byte[] payload = frame.requestId();
        return payload != null && payload.length == UUID_BYTES;
    }

    boolean hasRequestIdPayload() {
        return frame.requestId() != null;
    }

    /** Unless {@code boundValues} is empty, {@link #executeStatement} uses it in place of the values of the message. */
    void setBoundValues(byte[] @Nullable [] boundValues) {
        values = boundValues;
    }

    void setRequiredGrants(List<Grant> grants) {
        requiredGrants = grants;
    }

    /** The error for a required grant that the role lacks, under the newest roles that this node knows. */
    @Nullable
    CqlException findDenial() {
        Identity identity = findIdentity();
        return identity == null ? null : identity.findDenial(requiredGrants);
    }

    @Override
    public @Nullable Requester findRequester() {
        Identity identity = findIdentity();
        return identity == null ? null : identity.createRequester(requiredGrants, !mayHaveWritten);
    }

    private @Nullable Identity findIdentity() {
        AccessControl accessControl = environment.accessControl();
        return accessControl == null ? null : getSession().getIdentity(accessControl);
    }

    void executeStatement(PlannedStatement planned, Plan plan) {
        metadataCache = planned.getMetadataCache();
        resultColumns = planned.getResultColumns();
        omitsColumns = skipsMetadata() && planned.hasKnownResultColumns();
        if (values.length == 0) {
            values = BoundValues.bind(plan.getVariables(), (StatementMessage) frame.message());
        }
        Table generatedTable = planned.getGeneratedTable();
        if (generatedTable != null) {
            database = environment
                    .systemTables()
                    .getDatabase(generatedTable, environment.schema().getSnapshot());
            ranges = SystemTables.RANGES;
        } else {
            checkNodeHealth();
            schemaVersion = planned.getSchemaVersion();
            tables = planned.getTables();
        }
        mayHaveWritten = planned.isWrite();
        plan.execute(this);
    }

    void executeBatch(PlannedBatch batch, byte[] @Nullable [] batchValues) {
        checkNodeHealth();
        schemaVersion = batch.schemaVersion();
        metadataCache = batch.metadataCache();
        values = batchValues;
        setPredictor(getSession().getCostPredictor());
        mayHaveWritten = true;
        batch.plan().execute(this);
    }

    /** Sets the inputs of a {@link ResendLookup}. */
    void startLookup(long currentSchemaVersion, byte[] @Nullable [] boundValues, List<ColumnSpec> preparedColumns) {
        resultColumns = preparedColumns;
        schemaVersion = currentSchemaVersion;
        values = boundValues;
        metadataCache = null;
        mayHaveWritten = true;
    }

    private void checkNodeHealth() {
        String impairment = environment.cluster().findImpairment();
        if (impairment != null) {
            throw CqlException.unavailable(
                    "This node sheds its clients, because " + impairment + "; nothing was applied");
        }
    }

    boolean skipsMetadata() {
        return frame.message() instanceof StatementMessage statement && statement.skipsMetadata;
    }

    /** From now on an unexpected exception is reported as a timeout, because drivers resend after a server error. */
    void markWriteStarted() {
        mayHaveWritten = true;
    }

    @Override
    Runnable wrapWithErrorHandler(Runnable step) {
        return () -> {
            try {
                step.run();
            } catch (RuntimeException e) {
                failWith(e);
            }
        };
    }

    /**
     * Passes the result of {@code resolver} to {@code action}. If the resolver finds the statement invalid, this node may
     * lack a recent schema change, so it fetches the schema and tries once more.
     */
    <T> void resolve(Function<StoredValue.Snapshot<Schema>, T> resolver, Consumer<T> action) {
        StoredValue<Schema> schema = environment.schema();
        T result;
        try {
            result = resolver.apply(schema.getSnapshot());
        } catch (CqlException e) {
            continueAfter(schema.refresh(), snapshot -> action.accept(resolver.apply(snapshot)));
            return;
        }
        action.accept(result);
    }

    /** Runs {@code action} once {@code future} succeeds. A failure of either fails this request. */
    <T> void continueAfter(CompletableFuture<T> future, Consumer<T> action) {
        var _ = future.thenAccept(action).whenComplete((_, error) -> {
            if (error != null) {
                failWith(requireNonNull(error.getCause()));
            }
        });
    }

    void failWith(Throwable exception) {
        if (exception instanceof CqlException error) {
            fail(error);
            return;
        }
        LOG.error("Unexpected failure of a request with opcode {}", frame.message().opcode, exception);
        fail(
                mayHaveWritten
                        ? CqlException.ofWriteFailure(Failure.TIMEOUT)
                        : CqlException.serverError(exception.toString()));
    }

    void respond(Message response) {
        respond(response, List.of());
    }

    void respond(Message response, List<String> warnings) {
        if (!isAnswered) {
            isAnswered = true;
            finishMetering();
            if (resendStage != null || response instanceof Unprepared) {
                getResendStage().recordResponse(response);
            }
            getSession().getResponder().respond(frame.streamId(), response, warnings);
            if (resendStage != null) {
                getSession().getResponder().runAfterFlush(resendStage::recordFlush);
            }
            if (holdsWorkingMemory()) {
                getSession().getResponder().runAfterResponses(this::releaseWorkingBytes);
            }
            if (readReservation != null) {
                getSession().getResponder().runAfterResponses(readReservation::release);
            }
        }
    }

    @Override
    public void complete(Result result) {
        if (!isStaleRead()) {
            respondWithResult(result);
            return;
        }
        // A long scan would otherwise never finish while other tables keep changing.
        Result copy = result instanceof Result.Rows rows ? rows.copy() : result;
        long fence = environment.cluster().getSchemaFence();
        continueAfter(environment.schema().refreshIfBelow(fence), schema -> {
            if (schema.version() < fence && ++restartCount < MAX_RESTART_COUNT) {
                complete(copy);
            } else if (schema.version() >= fence
                    && tables.stream().allMatch(schema.value()::hasTable)
                    && findDenial() == null) {
                respondWithResult(copy);
            } else {
                restart();
            }
        });
    }

    private void respondWithResult(Result result) {
        trainPredictor();
        if (!(result instanceof Result.Rows rows)) {
            respond(com.datastax.oss.protocol.internal.response.result.Void.INSTANCE);
            return;
        }
        ResultMetadata metadata = Objects.requireNonNullElseGet(metadataCache, ResultMetadata.Cache::new)
                .getMetadata(rows.columns());
        respond(new RowsMessage(metadata, omitsColumns, rows, mayHaveWritten));
    }

    @Override
    public void fail(CqlException error) {
        if (error instanceof LongComputationException) {
            JobKind kind = mayHaveWritten ? JobKind.COMPUTED_WRITE : JobKind.COMPUTED_READ;
            resetAttempt();
            runInNewJob(kind, () -> dispatcher.accept(this));
        } else if (error instanceof StaleSchemaException || isStaleRead()) {
            restart();
        } else if (mayLackSchemaChange(error)) {
            retryIfSchemaAdvances(error);
        } else {
            finishWithError(error);
        }
    }

    private void finishWithError(CqlException error) {
        boolean precedesOutcome = isWriteSubmitted
                ? OutcomeLookup.precedesOutcome(error)
                : error.isValidationError() || error instanceof UnpreparedException;
        if (precedesOutcome && !isRefused) {
            resetAttempt();
            isRefused = true;
            refusalHandler.accept(this, error);
        } else {
            respondWithError(error);
        }
    }

    /** A value, such as that of INSERT JSON, can name a column or field that this node does not know yet. */
    private boolean mayLackSchemaChange(CqlException error) {
        return error instanceof UnknownNameException
                && schemaVersion != Command.ANY_SCHEMA_VERSION
                && !isWriteSubmitted;
    }

    private void retryIfSchemaAdvances(CqlException error) {
        long plannedVersion = schemaVersion;
        resetAttempt();
        continueAfter(environment.schema().refresh(), schema -> {
            if (schema.version() > plannedVersion && ++restartCount <= MAX_RESTART_COUNT) {
                dispatcher.accept(this);
            } else {
                finishWithError(error);
            }
        });
    }

    /** Replicas refuse a stale write before it commits. A read has no effect, so it is checked after it has run. */
    private boolean isStaleRead() {
        return !mayHaveWritten && schemaVersion < environment.cluster().getSchemaFence();
    }

    /** Fetches the schema of the fence, and runs the request again. Nothing has been applied. */
    private void restart() {
        resetAttempt();
        if (++restartCount > MAX_RESTART_COUNT) {
            respondWithError(new StaleSchemaException());
        } else {
            continueAfter(
                    environment.schema().refreshIfBelow(environment.cluster().getSchemaFence()),
                    _ -> dispatcher.accept(this));
        }
    }

    private void resetAttempt() {
        schemaVersion = Command.ANY_SCHEMA_VERSION;
        mayHaveWritten = false;
        isWriteSubmitted = false;
        isRefused = false;
        values = StatementMessage.NO_VALUES;
        releaseWorkingBytes();
        if (readReservation != null) {
            readReservation.release();
        }
    }

    void respondWithError(CqlException error) {
        int consistency = switch (frame.message()) {
            case StatementMessage statement -> statement.consistency;
            case BatchMessage batch -> batch.consistency;
            default -> ConsistencyLevel.ONE;
        };
        // Drivers cannot decode an error with an unknown consistency level.
        int knownConsistency = consistency <= ConsistencyLevel.LOCAL_ONE ? consistency : ConsistencyLevel.QUORUM;
        respond(Responses.toError(error, knownConsistency, environment));
    }

    @Override
    public byte[] @Nullable [] getValues() {
        return values;
    }

    @Override
    public List<ColumnSpec> getPreparedColumns() {
        return skipsMetadata() && getSession().getDriver().has(DriverTrait.DECODES_BY_PREPARED_COLUMNS)
                ? resultColumns
                : List.of();
    }

    @Override
    public int getPageSize() {
        return frame.message() instanceof StatementMessage statement ? statement.pageSize : Integer.MAX_VALUE;
    }

    @Override
    public byte @Nullable [] getPagingState() {
        return frame.message() instanceof StatementMessage statement ? statement.pagingState : null;
    }

    @Override
    public byte @Nullable [] getRequestId() {
        byte[] requestId = frame.requestId();
        if (requestId != null && requestId.length != UUID_BYTES) {
            throw CqlException.invalid(
                    ("The custom payload '%s' has %d bytes; expected the %d bytes of a UUID. The Java"
                                    + " driver's advanced.request-id.generator overwrites this key, and must be off or use another")
                            .formatted(RequestFrame.REQUEST_ID_KEY, requestId.length, UUID_BYTES));
        }
        return requestId;
    }

    @Override
    public RequestMode getRequestMode() {
        return hasRequestId() ? RequestMode.parse(frame.requestMode()) : RequestMode.EXPLICIT;
    }

    /** Whether the custom payload has an ID that the request must use. */
    boolean hasExplicitRequestId() {
        return hasRequestId() && getRequestMode() == RequestMode.EXPLICIT;
    }

    @Override
    public void checkStatusToken(long[] tokens) {
        byte[] encoded = frame.requestToken();
        if (encoded != null
                && (encoded.length != Long.BYTES || !LongArrayList.wrap(tokens).contains(Values.toLong(encoded)))) {
            throw CqlException.invalid(
                    "The custom payload '" + RequestFrame.REQUEST_TOKEN_KEY
                            + "' is not the token of a partition of the request, so its status would be wrong; correct the routing key");
        }
    }

    @Override
    public @Nullable CopyProtection findCopyProtection() {
        return getResendStage().findCopyProtection();
    }

    @Override
    public boolean resendsAnyWrite() {
        return getSession().getDriver().has(DriverTrait.RESENDS_ANY_WRITE);
    }

    @Override
    public long getSchemaVersion() {
        return schemaVersion;
    }

    @Override
    public FeatureLevel getFeatureLevel() {
        return environment.cluster().getFeatureLevel();
    }

    @Override
    public InheritedHorizon getInheritedHorizon() {
        return getSchema().inheritedHorizon();
    }

    @Override
    public Schema getSchema() {
        return environment.schema().getSnapshot().value();
    }

    @Override
    public CompletableFuture<Boolean> checkSchemaCoverage(long version) {
        return environment.cluster().checkSchemaCoverage(version);
    }

    @Override
    public void reserveReadBytes(long byteCount, Runnable fetch) {
        // Drivers need the system tables to connect.
        if (isOnSystemTable()) {
            fetch.run();
            return;
        }
        continueAfter(getReadReservation().resize(byteCount), isGranted -> {
            if (!isGranted || isCancelled()) {
                throw new OverloadedException(Failure.RESULT_MEMORY);
            }
            recordRowReservation(getReadReservation().getHeldBytes());
            if (isExpensive()) {
                runAtLowPriority(fetch);
            } else {
                fetch.run();
            }
        });
    }

    @Override
    public boolean tryReserveReadBytes(long byteCount) {
        boolean isGranted = isOnSystemTable() || getReadReservation().tryResize(byteCount);
        recordRowReservation(getReadReservation().getHeldBytes());
        return isGranted;
    }

    @Override
    boolean isOnSystemTable() {
        return !database.equals(environment.database());
    }

    private ReadBudget.Reservation getReadReservation() {
        if (readReservation == null) {
            readReservation = environment.readBudget().createReservation();
        }
        return readReservation;
    }

    @Override
    public void runAtLowPriority(Runnable step) {
        runAtLowPriority(mayHaveWritten ? JobKind.WRITE : JobKind.READ, step);
    }

    @Override
    boolean isWrite() {
        return mayHaveWritten;
    }

    @Override
    boolean isWriteSubmitted() {
        return isWriteSubmitted;
    }

    @Override
    public Database getDatabase() {
        isWriteSubmitted = mayHaveWritten;
        return database;
    }

    @Override
    public Ranges getRanges() {
        return ranges;
    }

    @Override
    public Clock getClock() {
        return environment.clock();
    }
}
