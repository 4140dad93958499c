package io.rondo.cql.schema;

import io.rondo.cql.Murmur3Partitioner;
import io.rondo.cql.StoredValue;
import io.rondo.cql.bytes.Writers;
import io.rondo.cql.horizon.Horizon;
import io.rondo.cql.horizon.InheritedHorizon;
import io.rondo.cql.horizon.InheritedLoss;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.MapType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.SetType;
import io.rondo.cql.type.TupleType;
import io.rondo.cql.type.UserType;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.backup.RestoreCommand;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The stored form of a {@link Schema}. Enum ordinals are part of the format. */
public final class SchemaCodec implements StoredValue.Codec<Schema> {
    private static final int FORMAT_VERSION = 2;
    private static final int NATIVE = 0;
    private static final int LIST = 1;
    private static final int SET = 2;
    private static final int MAP = 3;
    private static final int TUPLE = 4;
    private static final int USER = 5;

    private static final int IS_DESCENDING = 1;

    private static final int HAS_CANONICAL_NAN = 2;

    /** The constraints of the column follow. Set only at the feature level of release 0.7.0. */
    private static final int HAS_CONSTRAINTS = 4;

    /** The index on the column follows. Set only at the feature level of release 0.7.0. */
    private static final int HAS_INDEX = 8;

    /** A bit above every default TTL. Set only at the feature level of release 0.7.0. */
    private static final int HAS_CHANGE_FEED = 1 << 30;

    /** A bit above every column ID. The migration follows the comment. Set only at the feature level of release 0.7.0. */
    private static final int HAS_MIGRATION = 1 << 30;

    /** Whether {@code value} is the schema of a cluster whose restore is writing rows. Its replicas may differ until that ends. */
    public static boolean isRestoringRows(Register.Value value) {
        return value.version() == RestoreCommand.SCHEMA_VERSION
                && new SchemaCodec().decode(value.bytes()).isRestoring();
    }

    /** Reads {@link Schema#fenceVersion}, which follows the format version, without decoding the rest of {@code value}. */
    public static long readFenceVersion(Register.Value value) {
        if (value.version() == 0) {
            return Schema.EMPTY.fenceVersion();
        }
        ByteReader reader = new ByteReader(value.bytes());
        StoredValue.checkFormatVersion(reader, FORMAT_VERSION);
        return reader.readLong();
    }

    @Override
    public int getFormatVersion() {
        return FORMAT_VERSION;
    }

    @Override
    public Schema getInitialValue() {
        return Schema.EMPTY;
    }

    @Override
    public void write(Schema schema, ByteWriter writer) {
        writer.writeLong(schema.fenceVersion())
                .writeList(List.copyOf(schema.keyspaces().values()), (target, each) -> writeKeyspace(each, target))
                .writeVarint(schema.nextTableId());
        writeHistory(schema.history(), writer);
        InheritedHorizon horizon = schema.inheritedHorizon();
        boolean hasRestores = !schema.restoresByTableId().isEmpty();
        boolean hasKeyChange = !schema.keyHistory().equals(KeyHistory.EMPTY) || hasRestores;
        if (!horizon.equals(InheritedHorizon.UNBOUNDED) || hasKeyChange) {
            writer.writeBytes(horizon.restored().encode())
                    .writeLong(horizon.unrecordedMillis())
                    .writeBoolean(schema.isRestoring());
            if (!horizon.losses().isEmpty() || hasKeyChange) {
                writer.writeList(horizon.losses(), (target, each) -> each.write(target));
            }
            if (hasKeyChange) {
                writeKeyHistory(schema.keyHistory(), hasRestores, writer);
            }
            // Only at the feature level of release 0.8.0. They come last, where a consumer of the feed of release 0.7.0
            // ignores them.
            if (hasRestores) {
                writer.writeList(
                        List.copyOf(schema.restoresByTableId().entrySet()),
                        (target, each) -> each.getValue().write(target.writeVarint(each.getKey())));
            }
        }
    }

    @Override
    public Schema read(ByteReader reader) {
        long fenceVersion = reader.readLong();
        Map<String, Keyspace> keyspaces = indexByName(reader.readList(SchemaCodec::readKeyspace), Keyspace::name);
        int nextTableId = reader.readVarint();
        SchemaHistory history = readHistory(reader);
        InheritedHorizon horizon = reader.getRemaining() == 0
                ? InheritedHorizon.UNBOUNDED
                : new InheritedHorizon(Horizon.decode(reader.readBytes()), reader.readLong());
        boolean isRestoring = reader.getRemaining() > 0 && reader.readBoolean();
        List<InheritedLoss> losses = reader.getRemaining() == 0 ? List.of() : reader.readList(InheritedLoss::read);

        return new Schema(
                keyspaces,
                nextTableId,
                history,
                fenceVersion,
                horizon.withLosses(losses),
                isRestoring,
                readKeyHistory(reader),
                readRestores(reader));
    }

    /** A former column is larger than a live one, so a DROP can grow the schema. */
    @Override
    public int countExemptBytes(Schema schema) {
        ByteWriter writer = Writers.create(1024);
        writeHistory(schema.history(), writer);
        if (!schema.keyHistory().equals(KeyHistory.EMPTY)) {
            writeKeyHistory(schema.keyHistory(), false, writer);
        }
        return writer.getLength() - schema.history().countPinnedBytes(schema.keyspaces());
    }

    private static void writeHistory(SchemaHistory history, ByteWriter writer) {
        writer.writeBytes(history.redefinedNames().toByteArray())
                .writeList(history.formerColumns(), (target, each) -> writeFormerColumn(each, target));
    }

    static long hashType(DataType type) {
        ByteWriter writer = Writers.create(64);
        writeType(type, writer);
        return Murmur3Partitioner.getToken(writer.toArray());
    }

    static int countBytes(FormerColumn former) {
        ByteWriter writer = Writers.create(64);
        writeFormerColumn(former, writer);
        return writer.getLength();
    }

    static int countBytes(Table formerTable) {
        return encodeTable(formerTable).length;
    }

    public static byte[] encodeTable(Table table) {
        ByteWriter writer = Writers.create(256);
        writeQualifiedTable(table, writer);
        return writer.toArray();
    }

    public static Table decodeTable(byte[] encoded) {
        return readQualifiedTable(new ByteReader(encoded));
    }

    private static void writeKeyHistory(KeyHistory history, boolean hasLaterFields, ByteWriter writer) {
        writer.writeLong(history.changeMillis())
                .writeList(history.formerTables(), (target, each) -> writeQualifiedTable(each, target));
        if (history.hasCutoff() || hasLaterFields) {
            writer.writeList(history.formerKeys(), (target, key) -> {
                        writeQualifiedTable(key.table(), target);
                        target.writeLong(key.removedMillis());
                    })
                    .writeLong(history.evictedMillis())
                    .writeLong(history.cutoffMillis());
        }
    }

    private static KeyHistory readKeyHistory(ByteReader reader) {
        long changeMillis = reader.getRemaining() == 0 ? 0 : reader.readLong();
        List<Table> formerTables =
                reader.getRemaining() == 0 ? List.of() : reader.readList(SchemaCodec::readQualifiedTable);
        return reader.getRemaining() == 0
                ? new KeyHistory(changeMillis, formerTables, List.of(), 0, KeyHistory.UNRECORDED)
                : new KeyHistory(
                        changeMillis,
                        formerTables,
                        reader.readList(input -> new KeyHistory.FormerKey(readQualifiedTable(input), input.readLong())),
                        reader.readLong(),
                        reader.readLong());
    }

    private static Map<Integer, TableRestore> readRestores(ByteReader reader) {
        return reader.getRemaining() == 0
                ? Map.of()
                : reader.readList(input -> Map.entry(input.readVarint(), TableRestore.read(input))).stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private static Table readQualifiedTable(ByteReader reader) {
        return readTable(reader, reader.readString());
    }

    private static void writeQualifiedTable(Table table, ByteWriter writer) {
        writer.writeString(table.keyspace());
        writeTable(table, writer);
    }

    /** Releases up to 0.4.0 end the schema before the former columns, and ignore what follows. */
    private static SchemaHistory readHistory(ByteReader reader) {
        return new SchemaHistory(
                BitSet.valueOf(reader.readBytes()),
                reader.getRemaining() == 0 ? List.of() : reader.readList(SchemaCodec::readFormerColumn));
    }

    private static void writeFormerColumn(FormerColumn former, ByteWriter writer) {
        writer.writeString(former.keyspace());
        writer.writeString(former.table());
        writeColumn(former.column(), List.of(), null, writer);
        writer.writeBoolean(former.isDropped());
    }

    private static FormerColumn readFormerColumn(ByteReader reader) {
        String keyspace = reader.readString();
        return new FormerColumn(
                keyspace,
                reader.readString(),
                readColumn(reader, keyspace, new ArrayList<>(), new ArrayList<>()),
                reader.readBoolean());
    }

    private static void writeKeyspace(Keyspace keyspace, ByteWriter writer) {
        writer.writeString(keyspace.name());
        writer.writeList(List.copyOf(keyspace.types().values()), (target, each) -> writeType(each, target))
                .writeList(List.copyOf(keyspace.tables().values()), (target, each) -> writeTable(each, target));
    }

    private static Keyspace readKeyspace(ByteReader reader) {
        String name = reader.readString();
        return new Keyspace(
                name,
                indexByName(reader.readList(input -> (UserType) readType(input, name)), UserType::name),
                indexByName(reader.readList(input -> readTable(input, name)), Table::name));
    }

    private static void writeTable(Table table, ByteWriter writer) {
        writer.writeString(table.name());
        writer.writeVarint(table.id())
                .writeList(
                        table.columns(),
                        (target, each) -> writeColumn(each, table.getConstraints(each), table.findIndex(each), target))
                .writeVarint(table.nextColumnId() | (table.migration() == null ? 0 : HAS_MIGRATION))
                .writeVarint(table.defaultTtlSeconds() | (table.hasChangeFeed() ? HAS_CHANGE_FEED : 0));
        writer.writeString(table.comment());
        if (table.migration() != null) {
            table.migration().write(writer);
        }
    }

    private static Table readTable(ByteReader reader, String keyspace) {
        List<Constraint> constraints = new ArrayList<>();
        List<Index> indexes = new ArrayList<>();
        String name = reader.readString();
        int id = reader.readVarint();
        List<Column> columns = reader.readList(input -> readColumn(input, keyspace, constraints, indexes));
        int nextIdAndFlag = reader.readVarint();
        int ttlAndFlag = reader.readVarint();
        return new Table(
                keyspace,
                name,
                id,
                columns,
                nextIdAndFlag & ~HAS_MIGRATION,
                ttlAndFlag & ~HAS_CHANGE_FEED,
                reader.readString(),
                constraints,
                indexes,
                (ttlAndFlag & HAS_CHANGE_FEED) != 0,
                (nextIdAndFlag & HAS_MIGRATION) == 0 ? null : Migration.read(reader));
    }

    private static void writeColumn(
            Column column, List<Constraint> constraints, @Nullable Index index, ByteWriter writer) {
        writer.writeString(column.name());
        writer.writeVarint(column.id());
        writeType(column.type(), writer);
        writer.writeByte(column.kind().ordinal())
                .writeVarint(column.position() + 1L)
                .writeByte((column.isDescending() ? IS_DESCENDING : 0)
                        | (column.hasCanonicalNan() ? HAS_CANONICAL_NAN : 0)
                        | (constraints.isEmpty() ? 0 : HAS_CONSTRAINTS)
                        | (index == null ? 0 : HAS_INDEX));
        if (!constraints.isEmpty()) {
            writer.writeList(constraints, (target, each) -> each.write(target));
        }
        if (index != null) {
            index.write(writer);
        }
    }

    /** Adds the constraints of the column to {@code constraints}, and its index to {@code indexes}. */
    private static Column readColumn(
            ByteReader reader, String keyspace, List<Constraint> constraints, List<Index> indexes) {
        String name = reader.readString();
        int id = reader.readVarint();
        DataType type = readType(reader, keyspace);
        Column.Kind kind = Column.Kind.values()[reader.readByte()];
        int position = reader.readVarint() - 1;
        int flags = reader.readByte();
        if ((flags & HAS_CONSTRAINTS) != 0) {
            constraints.addAll(reader.readList(input -> Constraint.read(input, id)));
        }
        if ((flags & HAS_INDEX) != 0) {
            indexes.add(Index.read(reader, id));
        }
        return new Column(
                name, id, type, kind, position, (flags & IS_DESCENDING) != 0, (flags & HAS_CANONICAL_NAN) != 0);
    }

    private static void writeType(DataType type, ByteWriter writer) {
        writer.writeBoolean(!type.isMultiCell())
                .writeList(type.getSubtypes(), (target, each) -> writeType(each, target));
        switch (type) {
            case NativeType scalar -> writer.writeByte(NATIVE).writeByte(scalar.ordinal());
            case ListType _ -> writer.writeByte(LIST);
            case SetType _ -> writer.writeByte(SET);
            case MapType _ -> writer.writeByte(MAP);
            case TupleType _ -> writer.writeByte(TUPLE);
            case UserType userType -> {
                writer.writeByte(USER).writeString(userType.name());
                writer.writeList(userType.fieldNames(), (output, name) -> output.writeString(name));
            }
        }
    }

    private static DataType readType(ByteReader reader, String keyspace) {
        boolean isFrozen = reader.readBoolean();
        List<DataType> subtypes = reader.readList(input -> readType(input, keyspace));
        int tag = reader.readByte();
        return switch (tag) {
            case NATIVE -> NativeType.values()[reader.readByte()];
            case LIST -> new ListType(subtypes.getFirst(), isFrozen);
            case SET -> new SetType(subtypes.getFirst(), isFrozen);
            case MAP -> new MapType(subtypes.getFirst(), subtypes.getLast(), isFrozen);
            case TUPLE -> new TupleType(subtypes);
            case USER ->
                new UserType(
                        keyspace, reader.readString(), reader.readList(ByteReader::readString), subtypes, isFrozen);
            default -> throw new IllegalArgumentException("Unknown type tag " + tag);
        };
    }

    private static <T> Map<String, T> indexByName(List<T> elements, Function<T, String> getName) {
        return elements.stream().collect(Collectors.toMap(getName, Function.identity()));
    }
}
