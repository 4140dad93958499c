package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.Prepare;
import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.priority.LowPriorityThread;
import io.rondo.cql.request.Transition.Await;
import io.rondo.cql.request.Transition.Move;
import io.rondo.cql.request.Transition.Respond;
import io.rondo.cql.schema.Schema;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** {@link Stage#PLAN}: gives an attempt its plan, from a prepared statement, a text or a batch of both. */
final class PlanningStage {
    private final Environment environment;
    private final PreparedStatements preparedStatements;
    private final TextStatements textStatements = new TextStatements();

    PlanningStage(Environment environment, PreparedStatements preparedStatements) {
        this.environment = environment;
        this.preparedStatements = preparedStatements;
    }

    Transition planRequest(Request request) {
        Message message = request.getMessage();
        if (message instanceof StatementMessage statement) {
            return statement.id == null
                    ? planText(request, statement)
                    : planPrepared(request, statement.id, statement.values);
        }
        return switch (message) {
            case BatchMessage batch -> planBatch(request, batch);
            case Prepare prepare -> prepareStatement(request, prepare.cqlQuery);
            default -> throw CqlException.protocol("Unexpected message with opcode " + message.opcode);
        };
    }

    private static Transition assignPlan(Request request, PlannedRequest planned) {
        request.getAttempt().setPlanned(planned);
        return Move.NEXT;
    }

    private Transition planPrepared(Request request, byte[] id, byte[] @Nullable [] values) {
        PreparedStatement statement = getPreparedStatement(request, id);
        long preparedVersion = request.getPreparedVersion(statement);
        request.getCostMeter().setPredictor(statement.getPlanned().getCostPredictor());
        if (statement.isObsoleteId(id, request.getSession().getDriver())) {
            // The ID may be from a newer schema, which a refusal fetches.
            return environment.resolveInSchema(
                    schema -> preparedStatements
                            .replan(statement, schema)
                            .checkCurrent(request, id, preparedVersion, values),
                    planned -> assignPlan(request, planned));
        }
        if (statement.getPlanned().getSchemaVersion() == environment.schema().getVersion()) {
            return assignPlan(request, statement.checkCurrent(request, id, preparedVersion, values));
        }
        return environment.resolveInSchema(
                schema -> preparedStatements.replan(statement, schema),
                current -> assignPlan(request, current.checkCurrent(request, id, preparedVersion, values)));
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

    private Transition planText(Request request, StatementMessage query) {
        TextStatements.BoundText bound = textStatements.tryBind(
                query,
                request.hasRequestIdPayload(),
                request.getKeyspace(),
                environment.schema().getSnapshot());
        if (bound != null) {
            request.getCostMeter().setPredictor(bound.planned().getCostPredictor());
            request.getAttempt().setValues(bound.values());
            return assignPlan(request, bound.planned());
        }
        request.getCostMeter().setPredictor(request.getSession().getCostPredictor());
        StatementSource source = request.parseStatement(query.text);
        return environment.resolveInSchema(
                schema -> request.planSource(source, schema), planned -> assignPlan(request, planned));
    }

    private Transition planBatch(Request request, BatchMessage batch) {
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
                StatementSource source = request.parseStatement(entry.text());
                planners.add(schema -> request.planSource(source, schema));
            }
        }
        request.getCostMeter().setPredictor(request.getSession().getCostPredictor());
        return environment.resolveInSchema(
                schema ->
                        planners.stream().map(planner -> planner.apply(schema)).toList(),
                statements -> assignPlan(request, PlannedBatch.combine(batch, statements)));
    }

    private Transition prepareStatement(Request request, String text) {
        if (text.length() > PreparedStatements.MAX_TEXT_LENGTH) {
            throw CqlException.invalid("The statement has " + text.length()
                    + " characters; the limit for a prepared statement is " + PreparedStatements.MAX_TEXT_LENGTH);
        }
        StatementSource source = request.parseStatement(text);
        Function<StoredValue.Snapshot<Schema>, PreparedStatement> planner = schema -> preparedStatements.add(
                text, new PlannedStatement(source.parsed(), source.keyspace(), schema), schema.value());
        // Node.js keeps its ID but takes the types of this response, and other nodes would trust that ID.
        return environment.resolveInSchema(
                planner,
                statement -> request.getSession().mayHaveNewerId(statement)
                        ? new Await<>(
                                environment.schema().refresh(),
                                schema -> respondPrepared(request, planner.apply(schema)))
                        : respondPrepared(request, statement));
    }

    private Transition respondPrepared(Request request, PreparedStatement statement) {
        Session session = request.getSession();
        environment
                .preparationTracker()
                .recordPreparation(session, statement, environment.clock().getMonotonicMicros());
        session.recordPreparation(statement);
        return new Respond(statement.getPlanned().toPrepared(statement.getId(session.getDriver())));
    }
}
