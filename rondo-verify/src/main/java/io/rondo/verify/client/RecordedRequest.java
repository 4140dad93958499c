package io.rondo.verify.client;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import io.rondo.client.Write;
import io.rondo.client.WriteResult;
import io.rondo.plugin.internal.RequestIds;
import io.rondo.verify.history.Attempt;
import io.rondo.verify.history.Request;
import io.rondo.verify.history.Result;
import io.rondo.verify.history.Timeline;
import io.rondo.verify.workload.Answer;
import io.rondo.verify.workload.Call;
import io.rondo.verify.workload.Keyspace;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Sends one call in each possible way, and records the attempts. Several attempts may run at once. */
final class RecordedRequest {
    /** What the requests of one recording share. */
    record Context(Connection connection, Keyspace keyspace, Timeline timeline) {}

    private static final String REQUEST_ID_MARKER = "request_id";

    private final Context context;
    private final Call call;
    private final Request.Phase phase;
    private final @Nullable Write write;
    private final List<Attempt> attempts = new CopyOnWriteArrayList<>();

    RecordedRequest(Context context, Call call, Request.Phase phase, boolean withRequestId) {
        this.context = context;
        this.call = call;
        this.phase = phase;
        write = withRequestId ? context.connection().getLibrary().newWrite(getRoutedStatement()) : null;
    }

    boolean hasRequestId() {
        return write != null;
    }

    boolean isIdempotent() {
        return call.isIdempotent();
    }

    boolean hasFinalResult() {
        return attempts.stream().anyMatch(attempt -> attempt.result().isFinal());
    }

    boolean hasFailedAttempt() {
        return attempts.stream().anyMatch(attempt -> !attempt.result().isFinal());
    }

    /** The library passes the ID in the custom payload, so it does not fit a statement with a marker for the ID. */
    boolean fitsLibrary() {
        return (write != null || call.written().isEmpty()) && !hasRequestIdMarker();
    }

    Result sendWithDriver(int node) {
        return recordAttempt(
                Attempt.Type.DRIVER,
                node,
                call.isIdempotent() ? ErrorClassifier::classifyErrorOfLastCopy : ErrorClassifier::classifyDriverError,
                () -> parseRows(call.parser(), context.connection().executeAt(node, attachRequestId())));
    }

    void sendWithLibrary() {
        recordAttempt(Attempt.Type.LIBRARY, Attempt.ANY_NODE, ErrorClassifier::classifyLibraryError, () -> {
            if (write == null) {
                return parseRows(
                        call.parser(), context.connection().getLibrary().read(getRoutedStatement()));
            }
            WriteResult result = context.connection().getLibrary().write(write);
            return result.rows().isEmpty()
                    ? Answer.createWrite(result.applied(), Map.of())
                    : parseRows(call.parser(), result.rows());
        });
    }

    /** Reads the keyspace {@code copyName}, and records that as a read of the original in the given interval. */
    void readCopy(int node, String copyName, long startMicros, long endMicros) {
        Answer answer = parseRows(
                call.parser(),
                context.connection().executeAt(node, context.keyspace().bindToCopy(call.statement(), copyName)));
        attempts.add(new Attempt(
                Attempt.Type.RESTORE,
                Attempt.ANY_NODE,
                startMicros,
                endMicros,
                answer.result(),
                answer.observed(),
                answer.error()));
    }

    Result queryStatus(int node, RandomGenerator random) {
        BoundStatement query = context.keyspace()
                .bindStatusQuery(call, requireNonNull(write).id().requestId(), random);
        return recordAttempt(
                Attempt.Type.STATUS,
                node,
                ErrorClassifier::classifyDriverError,
                () -> parseRows(
                        RecordedRequest::parseStatus, context.connection().executeAt(node, query)));
    }

    Request toRequest() {
        return new Request(
                call.id(),
                call.model(),
                phase,
                call.action(),
                write == null ? null : write.id().requestId(),
                call.partitions(),
                call.expected(),
                call.written(),
                attempts.stream()
                        .sorted(Comparator.comparingLong(Attempt::startMicros))
                        .toList());
    }

    private Result recordAttempt(
            Attempt.Type type, int node, Function<RuntimeException, Answer> classifier, Supplier<Answer> action) {
        long startMicros = context.timeline().getMicros();
        Answer answer;
        try {
            answer = action.get();
        } catch (RuntimeException e) {
            answer = classifier.apply(e);
        }
        attempts.add(new Attempt(
                type,
                node,
                startMicros,
                context.timeline().getMicros(),
                answer.result(),
                answer.observed(),
                answer.error()));
        return answer.result();
    }

    private Statement<?> attachRequestId() {
        if (write == null) {
            return call.statement();
        }
        UUID requestId = write.id().requestId();
        return hasRequestIdMarker()
                ? call.statement().setUuid(REQUEST_ID_MARKER, requestId)
                : RequestIds.attachId(call.statement(), requestId);
    }

    private boolean hasRequestIdMarker() {
        return call.statement().getPreparedStatement().getVariableDefinitions().contains(REQUEST_ID_MARKER);
    }

    private BoundStatement getRoutedStatement() {
        return call.statement()
                .setRoutingKey(context.keyspace().encodeKey(call.partitions().getFirst()))
                .setTimeout(null);
    }

    private static Answer parseStatus(List<Row> rows) {
        return Answer.createWithoutRows(
                Result.valueOf(requireNonNull(rows.getFirst().getString(0))), "");
    }

    private static Answer parseRows(Function<List<Row>, Answer> parser, List<Row> rows) {
        try {
            return parser.apply(rows);
        } catch (RuntimeException e) {
            List<String> contents = rows.stream().map(Row::getFormattedContents).toList();
            return Answer.createWithoutRows(Result.MALFORMED, "unexpected rows " + contents + ": " + e);
        }
    }
}
