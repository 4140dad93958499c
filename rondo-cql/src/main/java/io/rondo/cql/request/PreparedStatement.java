package io.rondo.cql.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rondo.cql.StoredValue;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.FormerColumn;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaHistory;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.Identifiers;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.UserType;
import io.rondo.protocol.bytes.ByteReader;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A prepared statement under one version of the schema. Immutable.
 *
 * <p>Every node and release computes the same ID, because drivers fail if it changes. It has a suffix only if a column
 * that the statement may bind has had another type, so that values of that type are refused. See journal/stale-prepared-statements.md.
 */
final class PreparedStatement {
    /** The start of the ID: a hash of the text and the keyspace. */
    record Key(long high, long low) {
        static final int BYTE_COUNT = 2 * Long.BYTES;

        static Key of(byte[] id) {
            ByteReader reader = new ByteReader(id);
            return new Key(reader.readLong(), reader.readLong());
        }
    }

    private static final int SUFFIX_BYTE_COUNT = 8;

    private final String text;
    private final PlannedStatement planned;
    private final byte[] id;
    private final long metadataVersion;

    /** @param findPrevious returns the same statement under another version of the schema */
    PreparedStatement(
            String text,
            PlannedStatement planned,
            Schema schema,
            Function<Key, @Nullable PreparedStatement> findPrevious) {
        this.text = text;
        this.planned = planned;
        id = computeId(text, planned, schema);
        PreparedStatement previous = findPrevious.apply(Key.of(id));
        metadataVersion = previous != null && previous.planned.getTables().equals(planned.getTables())
                ? Math.min(previous.metadataVersion, planned.getSchemaVersion())
                : planned.getSchemaVersion();
    }

    PreparedStatement replan(StoredValue.Snapshot<Schema> schema) {
        return new PreparedStatement(text, planned.replan(schema), schema.value(), _ -> this);
    }

    PlannedStatement getPlanned() {
        return planned;
    }

    byte[] getId() {
        return id;
    }

    boolean hasId(byte[] otherId) {
        return Arrays.equals(id, otherId);
    }

    boolean hasRetypedColumn() {
        return id.length > Key.BYTE_COUNT;
    }

    Key getKey() {
        return Key.of(id);
    }

    int getTextLength() {
        return text.length();
    }

    /** A client that prepared the statement under this version of the schema, or a later one, has its current metadata. */
    long getMetadataVersion() {
        return metadataVersion;
    }

    private static byte[] computeId(String text, PlannedStatement planned, Schema schema) {
        byte[] key = computeHash(Objects.requireNonNullElse(planned.getKeyspace(), "") + '\0' + text, Key.BYTE_COUNT);
        String retypedColumns = planned.getTables().stream()
                .filter(_ -> planned.hasMarkers())
                .flatMap(table -> schema.history()
                        .findConflicts(table)
                        .filter(former -> containsName(text, former.column().name()))
                        .map(former -> describeConflict(former, table, schema.history())))
                .sorted()
                .collect(Collectors.joining(","));
        return retypedColumns.isEmpty()
                ? key
                : ByteBuffer.allocate(key.length + SUFFIX_BYTE_COUNT)
                        .put(key)
                        .put(computeHash(retypedColumns, SUFFIX_BYTE_COUNT))
                        .array();
    }

    /**
     * A user-defined type can be replaced under the same name. Its fields are described only if the former column's statements had
     * a suffix too, so that all other IDs are those of release 0.5.0.
     */
    private static String describeConflict(FormerColumn former, Table table, SchemaHistory history) {
        DataType formerType = former.column().type();
        Column column = table.getColumn(former.column().name());
        boolean isAmbiguous = formerType.toString().equals(column.type().toString()) && history.wasRetyped(former);
        return column.name() + " " + column.type() + (isAmbiguous ? " after " + describeStructure(formerType) : "");
    }

    private static String describeStructure(DataType type) {
        List<String> fieldNames = type instanceof UserType userType ? userType.fieldNames() : List.of();
        return (type instanceof NativeType ? type.toString() : Integer.toString(type.toRawType().id))
                + fieldNames.stream().map(Identifiers::quoteString).toList()
                + type.getSubtypes().stream()
                        .map(PreparedStatement::describeStructure)
                        .toList();
    }

    private static boolean containsName(String text, String name) {
        String regex = "(?<!\\w)" + Pattern.quote(name.replace("\"", "\"\"")) + "(?!\\w)";
        return Pattern.compile(regex, Pattern.CASE_INSENSITIVE).matcher(text).find();
    }

    private static byte[] computeHash(String input, int byteCount) {
        try {
            return Arrays.copyOf(MessageDigest.getInstance("SHA-256").digest(input.getBytes(UTF_8)), byteCount);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
