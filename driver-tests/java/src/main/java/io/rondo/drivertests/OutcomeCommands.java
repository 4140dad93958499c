package io.rondo.drivertests;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BatchableStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import io.rondo.plugin.UnknownOutcomeException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The Java agent's commands for resends/outcomes.py, which describes them. */
final class OutcomeCommands {
    private final CqlSession session;
    private final Map<Integer, ByteBuffer> buffers = new ConcurrentHashMap<>();
    private final Map<Integer, Supplier<Object>> reports = new ConcurrentHashMap<>();

    OutcomeCommands(CqlSession session) {
        this.session = session;
    }

    String runCommand(String line) {
        String[] fields = line.split(" ", 5);
        int key = Integer.parseInt(fields[3]);
        if (fields[0].equals("overwrite")) {
            ByteBuffer buffer = requireNonNull(buffers.get(key));
            buffer.putInt(0, buffer.getInt(0) + 1);
            return "ok";
        }
        if (fields[0].equals("inspect")) {
            return requireNonNull(reports.get(key)).get().toString();
        }
        ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES).putInt(0, key);
        buffers.put(key, buffer);
        Statement<?> statement = createStatement(fields[4].split(";", -1), fields[1].equals("prepared"), buffer);
        try {
            List<Row> rows = session.execute(
                            statement.setIdempotent(fields[2].equals("1")).setPageSize(2))
                    .all();
            reports.put(key, rows::size);
            return fields[0].equals("read")
                    ? rows.stream().map(row -> String.valueOf(row.getInt(0))).collect(joining(","))
                    : "ok";
        } catch (UnknownOutcomeException e) {
            reports.put(key, e::getStatus);
            return "unknown";
        }
    }

    private Statement<?> createStatement(String[] texts, boolean isPrepared, ByteBuffer buffer) {
        String text = texts[texts.length - 1];
        BatchableStatement<?> last =
                isPrepared ? session.prepare(text).bind(buffer) : SimpleStatement.newInstance(text, buffer);
        return texts.length == 1
                ? last
                : BatchStatement.newInstance(BatchType.LOGGED, SimpleStatement.newInstance(texts[0]), last);
    }
}
