package io.rondo.cql.ddl;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.CqlException;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Keyspace;
import io.rondo.cql.schema.Table;
import io.rondo.cql.schema.TypeResolver;
import io.rondo.cql.syntax.SchemaStatement.Alteration;
import io.rondo.cql.syntax.SchemaStatement.Definition;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.MapType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.SetType;
import io.rondo.cql.type.TupleType;
import io.rondo.cql.type.UserType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Creates, alters and drops the user-defined types of a keyspace. */
final class TypeEditor {
    private TypeEditor() {}

    static Keyspace create(Keyspace keyspace, String name, List<Definition> fields) {
        if (TypeResolver.isBuiltIn(name)) {
            throw CqlException.syntax("'" + name + "' is the name of a built-in type");
        }
        UserType empty = new UserType(keyspace.name(), name, List.of(), List.of(), false);
        Map<String, UserType> types = new HashMap<>(keyspace.types());
        types.put(name, addFields(empty, new Alteration.Add(fields, false), keyspace));
        return new Keyspace(keyspace.name(), types, keyspace.tables());
    }

    static Keyspace alter(Keyspace keyspace, UserType type, Alteration alteration) {
        UserType altered = switch (alteration) {
            case Alteration.Add add -> {
                checkNotInPartitionKey(keyspace, type);
                yield addFields(type, add, keyspace);
            }
            case Alteration.Rename rename -> renameFields(type, rename);
            default -> throw CqlException.syntax("ALTER TYPE supports only ADD and RENAME");
        };
        Map<String, UserType> types = new HashMap<>();
        keyspace.types().forEach((name, other) -> {
            types.put(name, (UserType) substitute(other, altered));
            TypeResolver.checkSize(requireNonNull(types.get(name)));
        });
        Map<String, Table> tables = new HashMap<>();
        keyspace.tables().forEach((name, table) -> tables.put(name, substituteInColumns(table, altered)));
        return new Keyspace(keyspace.name(), types, tables);
    }

    static Keyspace drop(Keyspace keyspace, UserType type) {
        Map<String, UserType> types = new HashMap<>(keyspace.types());
        types.remove(type.name());
        List<String> users = Stream.concat(
                        types.values().stream()
                                .filter(other -> refersTo(other, type))
                                .map(other -> "type " + other.name()),
                        keyspace.tables().values().stream()
                                .filter(table -> refersTo(table.columns(), type))
                                .map(table -> "table " + table.name()))
                .sorted()
                .toList();
        if (!users.isEmpty()) {
            throw CqlException.invalid(
                    "Cannot drop type " + type.name() + ", which is used by " + String.join(", ", users));
        }
        return new Keyspace(keyspace.name(), types, keyspace.tables());
    }

    /** A further field would change the serialized key, and with it the token, of existing partitions. */
    private static void checkNotInPartitionKey(Keyspace keyspace, UserType type) {
        for (Table table : keyspace.tables().values()) {
            if (refersTo(table.getPartitionKey(), type)) {
                throw CqlException.invalid(
                        "Cannot add a field to type " + type.name() + ", which is in the partition key of " + table);
            }
        }
    }

    private static UserType addFields(UserType type, Alteration.Add add, Keyspace keyspace) {
        List<String> names = new ArrayList<>(type.fieldNames());
        List<DataType> types = new ArrayList<>(type.fieldTypes());
        for (Definition field : add.definitions()) {
            if (add.isConditional() && type.fieldNames().contains(field.name())) {
                continue;
            }
            if (!field.rules().isEmpty()) {
                throw CqlException.unsupported("a constraint on a field of a user-defined type");
            }
            DataType fieldType = TypeResolver.resolve(field.type(), keyspace);
            if (field.isStatic()
                    || fieldType == NativeType.COUNTER
                    || (fieldType instanceof UserType && fieldType.isMultiCell())) {
                throw CqlException.invalid(
                        "Field " + field.name() + " cannot be static, a counter or a non-frozen user-defined type");
            }
            if (refersTo(fieldType, type)) {
                throw CqlException.invalid(
                        "Field " + field.name() + " would make type " + type.name() + " contain itself");
            }
            names.add(field.name());
            types.add(fieldType);
        }
        return withFields(type, names, types);
    }

    private static UserType renameFields(UserType type, Alteration.Rename rename) {
        List<String> names = new ArrayList<>(type.fieldNames());
        rename.newNames().forEach((name, newName) -> {
            if (!rename.isConditional() || type.fieldNames().contains(name)) {
                names.set(type.getFieldIndex(name), newName);
            }
        });
        return withFields(type, names, type.fieldTypes());
    }

    private static UserType withFields(UserType type, List<String> names, List<DataType> types) {
        Set<String> seen = new HashSet<>();
        for (String name : names) {
            if (!seen.add(name)) {
                throw CqlException.invalid("Duplicate field '" + name + "' in type " + type.name());
            }
        }
        UserType result =
                new UserType(type.keyspace(), type.name(), List.copyOf(names), List.copyOf(types), type.isFrozen());
        TypeResolver.checkSize(result);
        return result;
    }

    private static Table substituteInColumns(Table table, UserType altered) {
        return TableEditor.validate(table.withColumns(table.columns().stream()
                .map(column -> new Column(
                        column.name(),
                        column.id(),
                        substitute(column.type(), altered),
                        column.kind(),
                        column.position(),
                        column.isDescending(),
                        column.hasCanonicalNan()))
                .toList()));
    }

    private static DataType substitute(DataType type, UserType altered) {
        List<DataType> subtypes = type.getSubtypes().stream()
                .map(subtype -> substitute(subtype, altered))
                .toList();
        return switch (type) {
            case NativeType _ -> type;
            case ListType list -> new ListType(subtypes.getFirst(), list.isFrozen());
            case SetType set -> new SetType(subtypes.getFirst(), set.isFrozen());
            case MapType map -> new MapType(subtypes.getFirst(), subtypes.getLast(), map.isFrozen());
            case TupleType _ -> new TupleType(subtypes);
            case UserType other
            when other.name().equals(altered.name()) -> other.isFrozen() ? altered.freeze() : altered;
            case UserType other -> withFields(other, other.fieldNames(), subtypes);
        };
    }

    private static boolean refersTo(List<Column> columns, UserType target) {
        return columns.stream().anyMatch(column -> refersTo(column.type(), target));
    }

    private static boolean refersTo(DataType type, UserType target) {
        return type.contains(
                component -> component instanceof UserType other && other.name().equals(target.name()));
    }
}
