import com.datastax.oss.driver.api.core.*;
import com.datastax.oss.driver.api.core.config.*;
import com.datastax.oss.driver.api.core.cql.*;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.datastax.oss.driver.api.core.type.DataTypes;
import io.rondo.plugin.ExactlyOnceSession;
import io.rondo.plugin.UnknownOutcomeException;
import module java.base;
import org.jspecify.annotations.Nullable;

/** A session of the stock Java driver. */
final class JavaClient implements AutoCloseable {
    final CqlSession session;
    private final boolean isSpeculative;
    private final Map<String, PreparedStatement> statements = new ConcurrentHashMap<>();

    JavaClient(String host, boolean isSpeculative, boolean hasPlugin) {
        ProgrammaticDriverConfigLoaderBuilder configuration = DriverConfigLoader.programmaticBuilder().withDuration(DefaultDriverOption.RECONNECTION_MAX_DELAY, Duration.ofSeconds(1));
        if (isSpeculative) {
            configuration.withString(DefaultDriverOption.SPECULATIVE_EXECUTION_POLICY_CLASS, "ConstantSpeculativeExecutionPolicy")
                    .withInt(DefaultDriverOption.SPECULATIVE_EXECUTION_MAX, 2).withDuration(DefaultDriverOption.SPECULATIVE_EXECUTION_DELAY, Duration.ofMillis(50));
        }
        CqlSession plainSession = CqlSession.builder().addContactPoint(new InetSocketAddress(host, 9042)).withLocalDatacenter("dc1").withConfigLoader(configuration.build()).build();
        this.session = hasPlugin ? ExactlyOnceSession.wrap(plainSession) : plainSession;
        this.isSpeculative = isSpeculative;
    }

    static Map<String, Long> convertRow(Row row) {
        Map<String, Long> values = new HashMap<>();
        for (int index = 0; index < row.size(); index++) {
            if (!row.isNull(index)) {
                values.put(row.getColumnDefinitions().get(index).getName().asInternal(), row.getObject(index) instanceof Number number ? number.longValue() : row.getBoolean(index) ? 1L : 0L);
            }
        }
        return values;
    }

    /** With {@code id}, half of the executions name a random coordinator. */
    Call.Answer execute(Operation operation, Map<String, Long> arguments, @Nullable UUID id) {
        boolean hasPlugin = session instanceof ExactlyOnceSession;
        boolean isIdempotent = isSpeculative && (hasPlugin || operation.retry.compareTo(Operation.Retry.IDEMPOTENT) <= 0);
        Statement<?> statement;
        try {
            statement = bindArguments(prepareStatement(operation.cql), arguments).setIdempotent(isIdempotent);
        } catch (DriverException e) {
            return e instanceof InvalidQueryException ? Call.Answer.ofInvalidQuery(e.toString()) : new Call.Answer(Call.Outcome.REFUSED, List.of(), e.toString());
        }
        try {
            return Call.Answer.ofRows(session.execute(id == null ? statement : Recorder.addId(statement, id).setNode(Recorder.drawNode(session))).map(JavaClient::convertRow).all());
        } catch (UnknownOutcomeException e) {
            return resolveStatus(e);
        } catch (InvalidQueryException e) {
            return Call.Answer.ofInvalidQuery(e.toString());
        } catch (DriverException e) {
            Attempt.Outcome outcome = Recorder.classifyError(e);
            boolean isRefused = hasPlugin || outcome == Attempt.Outcome.REFUSED && !isIdempotent;
            return new Call.Answer(outcome == Attempt.Outcome.INVALID ? Call.Outcome.INVALID : isRefused ? Call.Outcome.REFUSED : Call.Outcome.UNKNOWN, List.of(), Recorder.getCauses(e).toList().toString());
        }
    }

    Call.Answer queryStatus(UUID id, long key) {
        try {
            return Call.Answer.ofOutcome(Call.Outcome.valueOf(session.execute(prepareStatement("SELECT transaction_status(?) FROM f.plain WHERE id = ?").bind(id, key)).one().getString(0)));
        } catch (DriverException e) {
            return new Call.Answer(Recorder.classifyError(e) == Attempt.Outcome.INVALID ? Call.Outcome.INVALID : Call.Outcome.REFUSED, List.of(), "status: " + e);
        }
    }

    int getReplicaMask(long key) {
        Set<Node> replicas = session.getMetadata().getTokenMap().map(tokenMap -> tokenMap.getReplicas("f", ByteBuffer.allocate(8).putLong(0, key))).orElse(Set.of());
        return replicas.stream().mapToInt(node -> 1 << ((InetSocketAddress) node.getEndPoint().resolve()).getAddress().getAddress()[3]).sum();
    }

    private PreparedStatement prepareStatement(String cql) {
        PreparedStatement statement = statements.get(cql);
        if (statement == null) {
            statement = session.prepare(cql);
            statements.put(cql, statement);
        }
        return statement;
    }

    private static BoundStatement bindArguments(PreparedStatement statement, Map<String, Long> arguments) {
        List<Object> values = new ArrayList<>();
        for (ColumnDefinition marker : statement.getVariableDefinitions()) {
            if (marker.getType().equals(DataTypes.BLOB)) {
                byte[] payload = new byte[4096];
                ThreadLocalRandom.current().nextBytes(payload);
                values.add(ByteBuffer.wrap(payload));
            } else {
                Long value = arguments.get(marker.getName().asInternal());
                values.add(marker.getType().equals(DataTypes.INT) ? (Object) value.intValue() : value);
            }
        }
        return statement.bind(values.toArray());
    }

    private static Call.Answer resolveStatus(UnknownOutcomeException error) {
        for (long deadlineNanos = System.nanoTime() + 60_000_000_000L; System.nanoTime() < deadlineNanos; LockSupport.parkNanos(200_000_000)) {
            try {
                return new Call.Answer(Call.Outcome.valueOf(error.getStatus().name()), List.of(), error.toString());
            } catch (DriverException | IllegalStateException e) {
                // A node of 0.6.0 causes the latter.
                System.err.println("Repeating a status query after " + e);
            }
        }
        return new Call.Answer(Call.Outcome.UNKNOWN, List.of(), error.toString());
    }

    @Override
    public void close() {
        session.close();
    }
}
