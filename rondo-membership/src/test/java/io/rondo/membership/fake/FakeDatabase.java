package io.rondo.membership.fake;

import io.rondo.membership.Membership;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.CommandDecoder;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.MapWorkspace;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The metadata partition: one linearizable map, reached after a delay. */
public final class FakeDatabase {
    private static final long DELAY_MICROS = 1000;
    private static final long TIMEOUT_MICROS = 1_500_000;
    private static final CommandDecoder DECODER = Membership.extendDecoder(encoded -> {
        throw new AssertionError("not a register command");
    });

    public final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
    public final List<Integer> commandLengths = new ArrayList<>();
    /** The share of writes that time out, and are applied before or after that. */
    public double timeoutProbability;

    public boolean isAvailable = true;

    private final EventQueue events;
    private final RandomGenerator random;

    FakeDatabase(EventQueue events, RandomGenerator random) {
        this.events = events;
        this.random = random;
    }

    Database connect(BooleanSupplier isConnected) {
        return new Database() {
            @Override
            public void submit(Command command, Callback<byte[]> callback) {
                byte[] encoded = command.encode();
                commandLengths.add(encoded.length);
                if (random.nextDouble() < timeoutProbability) {
                    events.schedule(random.nextLong(2 * TIMEOUT_MICROS), () -> execute(encoded));
                    events.schedule(TIMEOUT_MICROS, () -> callback.onFailure(Failure.TIMEOUT));
                } else {
                    respond(() -> execute(encoded), callback);
                }
            }

            @Override
            public void read(List<Span> spans, Callback<ReadResult> callback) {
                respond(
                        () -> new ReadResult(
                                spans.stream().map(span -> span.readFrom(rows)).toList(), 0, 0),
                        callback);
            }

            private <T> void respond(Supplier<T> operation, Callback<T> callback) {
                events.schedule(DELAY_MICROS, () -> {
                    if (isAvailable && isConnected.getAsBoolean()) {
                        T result = operation.get();
                        events.schedule(DELAY_MICROS, () -> callback.onSuccess(result));
                    } else {
                        callback.onFailure(Failure.UNAVAILABLE);
                    }
                });
            }
        };
    }

    private byte[] execute(byte[] encoded) {
        return DECODER.decode(encoded).execute(new MapWorkspace(rows), events.getNowMicros());
    }
}
