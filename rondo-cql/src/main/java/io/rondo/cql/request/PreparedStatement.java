package io.rondo.cql.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.driver.Driver;
import io.rondo.cql.driver.DriverTrait;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.FormerColumn;
import io.rondo.cql.schema.FormerColumn.RenamedField;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaHistory;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.Identifiers;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.UserType;
import io.rondo.cql.write.TransactionPlan;
import io.rondo.protocol.bytes.ByteReader;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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
    static final int MAX_ID_BYTE_COUNT = Key.BYTE_COUNT + 3 * SUFFIX_BYTE_COUNT;

    private final String text;
    private final PlannedStatement planned;
    private final byte[] id;
    /** {@link #id}, followed by a hash of the variables and result columns if those may have changed. */
    private final byte[] metadataId;

    /** {@link #id}, followed by a hash of {@link #renamedFields} if there are any. */
    private final byte[] pythonId;

    /** {@link #id}, followed by a hash of the widened types if there are any. Node.js silently truncates a value to the old type. */
    private final byte[] widenedId;

    /** As {@link #pythonId}, but starts with {@link #widenedId}. */
    private final byte[] nodeJsId;

    /** The fields of the variables that an earlier preparation may have had under another name. */
    private final Set<RenamedField> renamedFields;

    private final long metadataVersion;
    private final boolean mayNameRequestId;

    /** Whether an earlier preparation may have had variables of a user-defined type with other fields. */
    private final boolean mayHaveChangedFields;

    /** @param findPrevious returns the same statement under another version of the schema */
    PreparedStatement(
            String text,
            PlannedStatement planned,
            Schema schema,
            Function<Key, @Nullable PreparedStatement> findPrevious) {
        this.text = text;
        this.planned = planned;
        mayNameRequestId = ResendLookup.mayNameRequestId(text);
        mayHaveChangedFields =
                planned.getVariables().stream().map(ColumnSpec::type).anyMatch(PlannedStatement::containsUserType)
                        && planned.getTables().stream()
                                .anyMatch(table ->
                                        schema.history().mayHaveChangedType(table, name -> containsName(text, name)));
        id = computeId(text, planned, schema);
        EncoderChanges changes =
                EncoderChanges.findChanges(planned, schema.history(), name -> containsName(text, name));
        renamedFields = Set.copyOf(changes.renamedFields());
        pythonId = appendHash(id, changes.describeRenames());
        widenedId = appendHash(id, changes.widenings());
        nodeJsId = appendHash(widenedId, changes.describeRenames());
        metadataId = mayHaveChangedMetadata()
                ? appendHash(
                        id,
                        describeColumns(planned.getVariables())
                                + describeColumns(
                                        requireNonNull(planned.getPlan()).getResultColumns()))
                : id;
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

    byte[] getId(Driver driver) {
        if (usesMetadataId(driver)) {
            return metadataId;
        }
        if (!driver.has(DriverTrait.BINDS_FIELDS_BY_NAME)) {
            return id;
        }
        return driver.has(DriverTrait.REFRESHES_METADATA_AFTER_UNPREPARED) ? nodeJsId : pythonId;
    }

    /** Whether {@code requestedId} is from another schema, and {@code driver} does not replace it after UNPREPARED. */
    boolean isObsoleteId(byte[] requestedId, Driver driver) {
        return !Arrays.equals(requestedId, getId(driver)) && !driver.has(DriverTrait.PREPARES_ON_DEMAND);
    }

    boolean mayNameRequestId() {
        return mayNameRequestId;
    }

    /** Whether an earlier preparation of the statement may have had other variables or result columns. */
    boolean mayHaveChangedMetadata() {
        // Release 0.6.0 described the columns of a transaction with an IF, without [applied].
        return widenedId.length > Key.BYTE_COUNT
                || planned.mayHaveChangedResultColumns()
                || mayHaveChangedFields
                || (planned.getPlan() instanceof TransactionPlan transaction && transaction.isConditional());
    }

    /**
     * Refuses a client that has encoded {@code values}, or would decode the rows, by outdated metadata.
     *
     * @param preparedVersion that of {@link Request#getPreparedVersion}
     */
    PlannedStatement checkCurrent(
            Request request, byte[] requestedId, long preparedVersion, byte[] @Nullable [] values) {
        Driver driver = request.getSession().getDriver();
        // Node.js prepares on a restarted node in the background, and takes new metadata only after UNPREPARED.
        if (mayHaveChangedFields
                && driver.has(DriverTrait.REFRESHES_METADATA_AFTER_UNPREPARED)
                && request.getSession().discardInitialPreparation(this)) {
            throw createUnpreparedError(request.getSession(), requestedId);
        }
        boolean precedesRename = precedesRename(requestedId, driver);
        // After UNPREPARED, Python reports a changed ID as an error but sends the write again, so it must never be
        // applied.
        if (precedesRename && driver.has(DriverTrait.REQUIRES_SAME_PREPARED_ID)) {
            throw CqlException.invalid(
                    "A field of a bound type has been renamed since the statement was prepared; prepare it again");
        }
        boolean hasCurrentId = precedesRename || Arrays.equals(requestedId, getId(driver));
        boolean dependsOnMetadata =
                mayHaveChangedFields || (planned.mayHaveChangedResultColumns() && request.skipsMetadata());
        if (usesMetadataId(driver)
                ? !hasCurrentId
                : preparedVersion < metadataVersion && (!hasCurrentId || dependsOnMetadata)) {
            throw createUnpreparedError(request.getSession(), requestedId);
        }
        if (!hasCurrentId) {
            throw CqlException.invalid(
                    "A column has changed its type since the statement was prepared; prepare it again in a new session");
        }
        if (mayHaveChangedFields && driver.has(DriverTrait.BINDS_FIELDS_BY_NAME)) {
            BoundValues.checkHasAllFields(planned.getVariables(), values, precedesRename ? renamedFields : Set.of());
        }
        return planned;
    }

    private UnpreparedException createUnpreparedError(Session session, byte[] requestedId) {
        if (isObsoleteId(requestedId, session.getDriver())) {
            session.recordUnknownId(requestedId);
        }
        return new UnpreparedException(requestedId);
    }

    /** Whether {@code requestedId} differs from the current ID only by the names of fields. */
    private boolean precedesRename(byte[] requestedId, Driver driver) {
        byte[] prefix = driver.has(DriverTrait.REFRESHES_METADATA_AFTER_UNPREPARED) ? widenedId : id;
        return !renamedFields.isEmpty()
                && driver.has(DriverTrait.BINDS_FIELDS_BY_NAME)
                && !Arrays.equals(requestedId, getId(driver))
                && Arrays.equals(Arrays.copyOf(requestedId, prefix.length), prefix);
    }

    /** gocql accepts a new ID, and its goroutines can still hold old metadata after their connection has prepared again. */
    private boolean usesMetadataId(Driver driver) {
        return mayHaveChangedMetadata() && driver.has(DriverTrait.PREPARES_ON_DEMAND);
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
        return appendHash(key, retypedColumns);
    }

    /** Returns {@code prefix} itself if {@code input} is empty. */
    private static byte[] appendHash(byte[] prefix, String input) {
        if (input.isEmpty()) {
            return prefix;
        }
        return ByteBuffer.allocate(prefix.length + SUFFIX_BYTE_COUNT)
                .put(prefix)
                .put(computeHash(input, SUFFIX_BYTE_COUNT))
                .array();
    }

    private static String describeColumns(List<ColumnSpec> columns) {
        return columns.stream()
                .map(column -> Identifiers.quoteString(column.name()) + describeStructure(column.type()))
                .toList()
                .toString();
    }

    /**
     * A user-defined type can be replaced under the same name. Its fields are described only if the former column's statements had
     * a suffix too, so that all other IDs are those of release 0.5.0.
     */
    private static String describeConflict(FormerColumn former, Table table, SchemaHistory history) {
        DataType formerType = former.column().type();
        Column column = table.getColumn(former.column().name());
        if (former.isPlaceholder() && PlannedStatement.containsUserType(column.type())) {
            return column.name() + " " + column.type() + " " + former.column().id();
        }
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
