package io.rondo.simulator.application;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.protocol.internal.response.result.Rows;
import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.driver.Call;
import io.rondo.simulator.driver.DriverRequest;
import io.rondo.simulator.driver.DriverSession;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Sends the requests of a {@link FeatureWorkload}, whose values are all of type int. */
final class FeatureClients {
    static final long RETRY_MICROS = 500_000;

    final Cluster cluster;
    final Environment environment;
    final SeededRandom random;
    private final List<DriverSession> sessions;
    private final DriverSession operatorSession;
    private int pendingCount;

    FeatureClients(Cluster cluster, List<DriverSession> sessions, DriverSession operatorSession) {
        this.cluster = cluster;
        this.sessions = sessions;
        this.operatorSession = operatorSession;
        environment = cluster.getEnvironment();
        random = environment.random().split();
    }

    /** Sends a prepared statement through the session of a random application. */
    void send(String text, List<Integer> values, Consumer<DriverRequest> callback) {
        execute(
                random.choose(sessions),
                new Call(text, values, Call.Form.PREPARED, text.startsWith("SELECT")),
                callback);
    }

    void sendAsOperator(String text, Consumer<DriverRequest> callback) {
        execute(operatorSession, Call.ofText(text), callback);
    }

    DriverRequest executeUntilSuccess(String text) {
        return executeUntil(text, DriverRequest::isSuccessful);
    }

    /** Runs the simulation until a repetition of {@code text} satisfies {@code isFinal}. */
    DriverRequest executeUntil(String text, Predicate<DriverRequest> isFinal) {
        long deadlineMicros =
                environment.getNowMicros() + environment.parameters().getProgressTimeoutMicros();
        List<DriverRequest> requests = new ArrayList<>();
        while (true) {
            sendAsOperator(text, requests::add);
            awaitRequests();
            if (isFinal.test(requests.getLast())) {
                return requests.getLast();
            }
            Invariant.PROGRESS.require(
                    environment.getNowMicros() < deadlineMicros, "the healthy cluster fails %s", requests.getLast());
            environment.queue().runFor(RETRY_MICROS);
        }
    }

    void awaitRequests() {
        Invariant.PROGRESS.require(
                environment
                        .queue()
                        .runUntil(
                                () -> pendingCount == 0,
                                environment.parameters().getProgressTimeoutMicros()),
                "%d requests never end",
                pendingCount);
    }

    static boolean hasError(DriverRequest request, String messagePart) {
        return request.findResponse() instanceof com.datastax.oss.protocol.internal.response.Error error
                && error.message.contains(messagePart);
    }

    static List<List<Integer>> decodeRows(DriverRequest read) {
        return ((Rows) requireNonNull(read.findResponse()))
                .getData().stream()
                        .map(row -> row.stream()
                                .map(cell -> cell.getInt(cell.position()))
                                .toList())
                        .toList();
    }

    private void execute(DriverSession session, Call call, Consumer<DriverRequest> callback) {
        pendingCount++;
        session.execute(call, request -> {
            pendingCount--;
            callback.accept(request);
        });
    }
}
