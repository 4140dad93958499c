package io.rondo.cql.activity;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rondo.cql.type.Uuids;
import io.rondo.cql.type.Values;
import io.rondo.protocol.codec.Wire;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The finished trace of one request, which has no values. The addresses are IP addresses. */
public record RequestTrace(
        UUID id, String coordinator, String client, String role, String statement, long startMicros, List<Step> steps) {
    /** One event, at {@code elapsedMicros} after the request's arrival. */
    record Step(String activity, int elapsedMicros, String threadName) {}

    /** The rows of this trace in the table {@code tableName} of {@code system_traces}. */
    public Stream<Map<String, Object>> streamRows(String tableName) {
        if (tableName.equals("events")) {
            return IntStream.range(0, steps.size()).mapToObj(this::describeStep);
        }
        return Stream.of(Map.of(
                "session_id",
                id,
                "client",
                client,
                "command",
                "QUERY",
                "coordinator",
                coordinator,
                "duration",
                steps.getLast().elapsedMicros,
                "parameters",
                Map.of("query", statement),
                "request",
                "Execute CQL3 query",
                "started_at",
                startMicros / 1000));
    }

    private Map<String, Object> describeStep(int index) {
        Step step = steps.get(index);
        // The index orders the steps of one microsecond.
        UUID eventId = createTimeUuid(startMicros + step.elapsedMicros + index, id.getLeastSignificantBits());
        return Map.of(
                "session_id",
                id,
                "event_id",
                eventId,
                "activity",
                step.activity,
                "source",
                coordinator,
                "source_elapsed",
                step.elapsedMicros,
                "thread",
                step.threadName);
    }

    static UUID createTimeUuid(long calendarMicros, long lowBits) {
        return Values.toUuid(Uuids.createTimeBased(calendarMicros * (Uuids.TICKS_PER_MILLI / 1000), lowBits));
    }

    byte[] encode() {
        ByteBuf buffer = Unpooled.buffer();
        List.of(coordinator, client, role, statement).forEach(text -> writeText(buffer, text));
        Wire.writeList(buffer.writeLong(startMicros), steps, (output, step) -> {
            writeText(output, step.activity);
            writeText(output.writeInt(step.elapsedMicros), step.threadName);
        });
        return ByteBufUtil.getBytes(buffer);
    }

    static RequestTrace decode(UUID id, byte[] bytes) {
        ByteBuf buffer = Unpooled.wrappedBuffer(bytes);
        return new RequestTrace(
                id,
                readText(buffer),
                readText(buffer),
                readText(buffer),
                readText(buffer),
                buffer.readLong(),
                Wire.readList(buffer, input -> new Step(readText(input), input.readInt(), readText(input))));
    }

    private static void writeText(ByteBuf buffer, String text) {
        Wire.writeBytes(buffer, text.getBytes(UTF_8));
    }

    private static String readText(ByteBuf buffer) {
        return new String(Wire.readBytes(buffer), UTF_8);
    }
}
