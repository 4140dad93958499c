package io.rondo.cql.schema;

import io.rondo.cql.CqlException;
import io.rondo.cql.syntax.QualifiedName;
import io.rondo.cql.syntax.TypeName;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.MapType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.SetType;
import io.rondo.cql.type.TupleType;
import io.rondo.cql.type.UserType;
import java.util.List;
import java.util.Set;

/** Turns type names into types, and checks how types nest. */
public final class TypeResolver {
    /** Result metadata repeats a user-defined type at each use, so nested types could otherwise grow exponentially. */
    private static final int MAX_COMPONENT_COUNT = 2048;

    private static final int MAX_DEPTH = 16;
    private static final Set<String> CONSTRUCTORS = Set.of("list", "set", "map", "tuple", "frozen");

    private TypeResolver() {}

    /** Resolves {@code name}, whose user-defined types must be in {@code keyspace}. */
    public static DataType resolve(TypeName name, Keyspace keyspace) {
        DataType type = resolve(name, keyspace, false);
        checkSize(type);
        return type;
    }

    public static boolean isBuiltIn(String name) {
        return CONSTRUCTORS.contains(name) || NativeType.findByName(name) != null;
    }

    public static void checkSize(DataType type) {
        countComponents(type, 0);
    }

    private static int countComponents(DataType type, int depth) {
        int count = 1;
        for (DataType subtype : type.getSubtypes()) {
            count += countComponents(subtype, depth + 1);
            if (count > MAX_COMPONENT_COUNT || depth >= MAX_DEPTH) {
                throw CqlException.invalid("A type may nest " + MAX_DEPTH + " levels deep and have "
                        + MAX_COMPONENT_COUNT + " components");
            }
        }
        return count;
    }

    private static DataType resolve(TypeName type, Keyspace keyspace, boolean isFrozen) {
        String name = type.name().name();
        if (type.name().keyspace() != null || !isBuiltIn(name)) {
            checkArgumentCount(type, 0);
            UserType userType = getUserType(type.name(), keyspace);
            return isFrozen ? userType.freeze() : userType;
        }
        NativeType scalar = NativeType.findByName(name);
        if (scalar != null) {
            checkArgumentCount(type, 0);
            return scalar;
        }
        checkArgumentCount(
                type,
                name.equals("map")
                        ? 2
                        : name.equals("tuple") ? Math.max(1, type.arguments().size()) : 1);
        boolean freezesArguments = isFrozen || name.equals("frozen") || name.equals("tuple");
        List<DataType> arguments = type.arguments().stream()
                .map(argument -> resolve(argument, keyspace, freezesArguments))
                .toList();
        DataType first = arguments.getFirst();
        DataType result = switch (name) {
            case "list" -> new ListType(first, isFrozen);
            case "set" -> new SetType(first, isFrozen);
            case "map" -> new MapType(first, arguments.getLast(), isFrozen);
            case "tuple" -> new TupleType(arguments);
            default -> first;
        };
        if (result instanceof NativeType) {
            throw CqlException.invalid(
                    "frozen<> applies only to collections, tuples and user-defined types, not to " + first);
        }
        checkNesting(result);
        return result;
    }

    private static void checkNesting(DataType type) {
        for (DataType subtype : type.getSubtypes()) {
            if (subtype.isMultiCell()) {
                throw CqlException.invalid("The nested type " + subtype + " of " + type + " must be frozen");
            }
            if (subtype == NativeType.COUNTER) {
                throw CqlException.invalid("Counters are not allowed inside " + type);
            }
        }
        if ((type instanceof SetType || type instanceof MapType)
                && containsDuration(type.getSubtypes().getFirst())) {
            throw CqlException.invalid("Durations have no order, so they cannot be the keys or elements of " + type);
        }
    }

    public static boolean containsDuration(DataType type) {
        return type.contains(component -> component == NativeType.DURATION);
    }

    private static UserType getUserType(QualifiedName name, Keyspace keyspace) {
        if (name.keyspace() != null && !name.keyspace().equals(keyspace.name())) {
            throw CqlException.invalid("Type " + name + " cannot be used in keyspace " + keyspace.name());
        }
        return keyspace.getType(name.name());
    }

    private static void checkArgumentCount(TypeName type, int expected) {
        if (type.arguments().size() != expected) {
            throw CqlException.syntax("Type " + type.name() + " takes " + expected + " type arguments, but got "
                    + type.arguments().size());
        }
    }
}
