package io.rondo.simulator.cql;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.Result;
import io.rondo.cql.reclaim.LocalExpiry;
import io.rondo.cql.system.MemoryExecution;
import io.rondo.cql.type.Values;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.ExpiryBound;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Span;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.core.Environment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs statements through one process. If that ends first, they have no answer. */
record CqlNode(NodeProcess process) implements Database, LocalExpiry.Replicas {
    private static final int INVALID = 0x2200;

    /** The rows of a result, or its error. */
    record Answer(List<byte[] @Nullable []> rows, @Nullable CqlException error) {
        /** Whether another attempt may have another answer. */
        boolean isTransient() {
            return error != null && error.getCode() != INVALID;
        }

        boolean hasError(String messagePart) {
            return error != null && String.valueOf(error.getMessage()).contains(messagePart);
        }

        /** The first four bytes of each row's second value, such as a list's length, by the row's first value. */
        Map<Integer, Integer> toMap() {
            Map<Integer, Integer> values = new TreeMap<>();
            rows.forEach(row -> values.put(
                    ByteBuffer.wrap(requireNonNull(row[0])).getInt(),
                    ByteBuffer.wrap(requireNonNull(row[1])).getInt()));
            return values;
        }
    }

    /** Each of {@code values} is an {@link Integer} or a {@link UUID}. */
    void execute(Query query, List<?> values, @Nullable UUID requestId, Consumer<Answer> receiver) {
        Environment environment = process.getCluster().getEnvironment();
        environment.trace().log(process.getMachine(), "runs", query, values, requestId);
        Consumer<Answer> tracingReceiver = answer -> {
            environment
                    .trace()
                    .log(
                            process.getMachine(),
                            "answers",
                            query,
                            values,
                            "with",
                            answer.rows().size(),
                            "rows and",
                            answer.error());
            receiver.accept(answer);
        };
        query.plan.execute(new MemoryExecution(
                this,
                environment.parameters().ranges(),
                process.getClock(),
                values.stream()
                        .map(value -> value instanceof UUID uuid ? Values.ofUuid(uuid) : Values.ofInt((Integer) value))
                        .toArray(byte[][]::new),
                requestId == null ? null : Values.ofUuid(requestId),
                result -> tracingReceiver.accept(new Answer(
                        result instanceof Result.Rows rows
                                ? rows.rows().decode(rows.columns().size())
                                : List.of(),
                        null)),
                error -> tracingReceiver.accept(new Answer(List.of(), error))));
    }

    @Override
    public void submit(Command command, Callback<byte[]> callback) {
        process.getLoop(command.getTokens()[0]).execute(engine -> engine.submit(command, deferCallback(callback)));
    }

    @Override
    public void read(List<Span> spans, Callback<ReadResult> callback) {
        process.getLoop(spans.getFirst().getFirstToken())
                .execute(engine -> engine.read(spans, deferCallback(callback)));
    }

    @Override
    public boolean holdsRange(int range) {
        return process.getLoops().stream()
                .flatMap(loop -> loop.reportRangeStatuses().stream())
                .anyMatch(status -> status.range() == range);
    }

    @Override
    public void requestBound(Span span, Callback<ExpiryBound> callback) {
        process.getLoop(span.getFirstToken())
                .execute(engine -> engine.requestExpiryBound(span, deferCallback(callback)));
    }

    /** As in a server, a callback never runs inside an engine. */
    private <T> Callback<T> deferCallback(Callback<T> callback) {
        return new Callback<>() {
            @Override
            public void onSuccess(T result) {
                process.schedule(0, () -> callback.onSuccess(result));
            }

            @Override
            public void onFailure(Failure failure) {
                process.schedule(0, () -> callback.onFailure(failure));
            }
        };
    }
}
