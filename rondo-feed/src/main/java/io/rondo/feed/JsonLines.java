package io.rondo.feed;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.rondo.cql.schema.Column;
import io.rondo.cql.type.JsonWriter;
import io.rondo.cql.type.Values;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Writes each event as one line of JSON. */
public final class JsonLines {
    private static final JsonFactory FACTORY = new JsonFactory();
    private static final int TRANSACTIONS_PER_TASK = 64;

    private final JsonGenerator json;

    private JsonLines(Writer output) throws IOException {
        json = FACTORY.createGenerator(output).setRootValueSeparator(null);
    }

    /** Formats {@code transactions} on all processors, and writes and flushes them. */
    public static void writeBatch(List<Transaction> transactions, Writer output) throws IOException {
        List<String> texts =
                transactions.stream().gather(Gatherers.windowFixed(TRANSACTIONS_PER_TASK)).toList().parallelStream()
                        .map(JsonLines::formatTransactions)
                        .toList();
        for (String text : texts) {
            output.write(text);
        }
        output.flush();
    }

    private static String formatTransactions(List<Transaction> transactions) {
        StringWriter text = new StringWriter();
        try {
            new JsonLines(text).writeTransactions(transactions);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }

    private void writeTransactions(List<Transaction> transactions) throws IOException {
        for (Transaction transaction : transactions) {
            String commitTime = transaction.commitTime().toString();
            String requestId = Objects.toString(transaction.requestId(), null);
            for (int index = 0; index < transaction.events().size(); index++) {
                json.writeStartObject();
                writeEvent(transaction.events().get(index));
                json.writeStringField("transaction", transaction.id());
                json.writeStringField("request_id", requestId);
                json.writeStringField("commit_time", commitTime);
                json.writeNumberField("event_count", transaction.totalEventCount());
                json.writeBooleanField("last", index == transaction.events().size() - 1);
                json.writeEndObject();
                json.writeRaw('\n');
            }
        }
        json.close();
    }

    private void writeEvent(ChangeEvent event) throws IOException {
        json.writeStringField("table", event.table().toString());
        switch (event) {
            case ChangeEvent.RowChange row ->
                writeRows(
                        row.after() == null ? "delete" : "upsert",
                        row.key(),
                        row.before(),
                        row.after(),
                        row.isObsolete());
            case ChangeEvent.RangeDeletion range -> {
                writeRows(
                        range.isWholePartition() ? "delete_partition" : "delete_range",
                        range.key(),
                        null,
                        null,
                        range.isObsolete());
                if (!range.isWholePartition()) {
                    writeBound("start", range.start());
                    writeBound("end", range.end());
                }
            }
            case ChangeEvent.SchemaChange change -> {
                writeRows(change.kind().name().toLowerCase(Locale.ROOT), null, null, null, false);
                json.writeBooleanField("cdc", change.table().hasChangeFeed());
                json.writeObjectFieldStart("columns");
                for (Column column : change.table().columns()) {
                    json.writeStringField(column.name(), column.type().toString());
                }
                json.writeEndObject();
            }
        }
    }

    private void writeRows(
            String operation,
            @Nullable ColumnValues key,
            @Nullable ColumnValues before,
            @Nullable ColumnValues after,
            boolean isObsolete)
            throws IOException {
        json.writeStringField("operation", operation);
        writeValues("key", key);
        writeValues("before", before);
        writeValues("after", after);
        if (after != null && !after.getExpiryTimes().isEmpty()) {
            json.writeObjectFieldStart("expires");
            for (Map.Entry<String, Instant> expiry : after.getExpiryTimes().entrySet()) {
                json.writeStringField(expiry.getKey(), expiry.getValue().toString());
            }
            json.writeEndObject();
        }
        if (isObsolete) {
            json.writeBooleanField("obsolete", true);
        }
    }

    private void writeBound(String fieldName, ClusteringBound bound) throws IOException {
        writeValues(fieldName, bound.prefix());
        json.writeBooleanField(fieldName + "_inclusive", bound.isInclusive());
    }

    private void writeValues(String fieldName, @Nullable ColumnValues values) throws IOException {
        if (values == null) {
            json.writeNullField(fieldName);
            return;
        }
        json.writeObjectFieldStart(fieldName);
        for (int index = 0; index < values.getColumns().size(); index++) {
            Column column = values.getColumns().get(index);
            json.writeFieldName(column.name());
            json.writeRawValue(Values.toText(new JsonWriter(_ -> {})
                    .writeValue(column.type(), values.getValue(index))
                    .toArray()));
        }
        json.writeEndObject();
    }
}
