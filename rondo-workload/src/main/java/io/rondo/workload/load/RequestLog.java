package io.rondo.workload.load;

import com.datastax.oss.driver.internal.core.metadata.token.Murmur3TokenFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** A CSV file with a line for each request, from which the latency of any set of ranges can be computed. Thread-safe. */
public final class RequestLog implements AutoCloseable {
    private static final Murmur3TokenFactory TOKEN_FACTORY = new Murmur3TokenFactory();

    private final long epochOffsetMicros =
            ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000;
    private final Writer writer;

    public RequestLog(Path file) throws IOException {
        writer = Files.newBufferedWriter(file);
        writer.write("due_epoch_micros,operation,token,latency_micros,error\n");
    }

    /** The times are values of {@link System#nanoTime()}. */
    public void writeRequest(Operation operation, long dueNanos, long completionNanos, @Nullable String errorKind) {
        ByteBuffer key = operation.statement().getRoutingKey();
        String line = (epochOffsetMicros + dueNanos / 1000) + ","
                + operation.type().name() + ","
                + (key == null ? "" : TOKEN_FACTORY.format(TOKEN_FACTORY.hash(key))) + ","
                + (completionNanos - dueNanos) / 1000 + ","
                + (errorKind == null ? "" : errorKind) + "\n";
        try {
            writer.write(line);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }
}
