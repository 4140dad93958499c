package io.rondo.cql.differential;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A column type and a few literals of it. There are few, so that generated statements meet the same rows and values. */
record TypeSample(String name, Kind kind, List<String> literals, List<TypeSample> parts) {
    enum Kind {
        NUMBER,
        SCALAR,
        LIST,
        SET,
        MAP,
        USER,
        TUPLE
    }

    static final String USER_TYPE_DEFINITION = "CREATE TYPE IF NOT EXISTS pair (f0 int, f1 text)";

    static final TypeSample INT = createScalar("int", Kind.NUMBER, "0", "1", "-2", "2147483647");
    static final TypeSample TEXT = createScalar("text", Kind.SCALAR, "'a'", "'ab'", "'\u00e9''\"'", "''");
    static final TypeSample COUNTER = createScalar("counter", Kind.NUMBER, "1", "0", "-5", "1000");
    static final TypeSample DURATION = createScalar("duration", Kind.SCALAR, "1h30m", "-2mo3d", "P1Y2M", "5ms7ns");

    /** The scalar types that can be part of a key. */
    static final List<TypeSample> ORDERED_SCALARS = List.of(
            INT,
            TEXT,
            INT,
            TEXT,
            createScalar("tinyint", Kind.NUMBER, "0", "127", "-128", "5"),
            createScalar("smallint", Kind.NUMBER, "0", "256", "-1", "32767"),
            createScalar("bigint", Kind.NUMBER, "0", "-9223372036854775808", "4294967296", "-1"),
            createScalar("varint", Kind.NUMBER, "0", "-129", "128", "99999999999999999999999"),
            createScalar("float", Kind.NUMBER, "0.0", "-1.5", "3", "1024.25"),
            createScalar("double", Kind.NUMBER, "0.0", "-0.25", "1e3", "2.5"),
            createScalar("decimal", Kind.NUMBER, "0", "-10.50", "-10.05", "1200.0"),
            createScalar("ascii", Kind.SCALAR, "'a'", "'B'", "'a b'", "'~'"),
            createScalar("blob", Kind.SCALAR, "0x00", "0x0000", "0xff", "0x00ff"),
            createScalar("boolean", Kind.SCALAR, "true", "false"),
            createScalar("inet", Kind.SCALAR, "'127.0.0.1'", "'192.0.2.1'", "'::1'", "'2001:db8::7'"),
            createScalar("date", Kind.SCALAR, "'1970-01-01'", "'1969-12-31'", "'2027-02-28'", "'2000-02-29'"),
            createScalar("time", Kind.SCALAR, "'00:00:00'", "'23:59:59.999999999'", "'08:12:54.123'", "'00:00:01'"),
            createScalar(
                    "timestamp",
                    Kind.SCALAR,
                    "0",
                    "-86400001",
                    "'2027-01-07T10:00:00.123Z'",
                    "'2011-02-03 04:05+0130'"),
            createScalar(
                    "uuid",
                    Kind.SCALAR,
                    "ffffffff-0000-1000-8000-000000000000",
                    "00000000-0001-1000-8000-000000000000",
                    "80000000-0000-4000-8000-000000000001",
                    "70000000-0000-4000-b000-0000000000ff"),
            createScalar(
                    "timeuuid",
                    Kind.SCALAR,
                    "ffffffff-0000-11e0-8000-000000000000",
                    "00000000-0001-11e0-8000-000000000000",
                    "00000000-0001-11e0-8000-0000000000ff",
                    "00000000-0001-11e0-8000-00000000007f"));

    /** Generates a type that can be part of a key or an element of a collection. */
    static TypeSample generateFrozen(Chooser chooser, int depth) {
        return generateFrozen(chooser, depth, 3);
    }

    private static TypeSample generateFrozen(Chooser chooser, int depth, int maxSize) {
        if (depth == 0 || chooser.isChosen(85)) {
            return chooser.pick(ORDERED_SCALARS);
        }
        TypeSample type = generateComposite(chooser, depth - 1, maxSize);
        return new TypeSample("frozen<" + type.name + ">", type.kind, type.literals, type.parts);
    }

    static TypeSample generateRegular(Chooser chooser) {
        return chooser.isChosen(35)
                ? generateComposite(chooser, 1, 3)
                : chooser.isChosen(4) ? DURATION : generateFrozen(chooser, 2);
    }

    boolean isMultiCell() {
        return !parts.isEmpty() && kind != Kind.TUPLE && !name.startsWith("frozen");
    }

    boolean isCollection() {
        return kind == Kind.LIST || kind == Kind.SET || kind == Kind.MAP;
    }

    private static TypeSample createScalar(String name, Kind kind, String... literals) {
        return new TypeSample(name, kind, List.of(literals), List.of());
    }

    private static TypeSample generateComposite(Chooser chooser, int depth, int maxSize) {
        // Cassandra does not sort a bound set or map inside another value, so those have at most one element.
        TypeSample first = generateFrozen(chooser, depth, 1);
        TypeSample second = chooser.isChosen(30) ? first : generateFrozen(chooser, depth, 1);
        Supplier<String> element = () -> chooser.pick(first.literals);
        return switch (chooser.pick(List.of(Kind.LIST, Kind.SET, Kind.MAP, Kind.USER, Kind.TUPLE))) {
            case LIST ->
                new TypeSample(
                        "list<" + first.name + ">",
                        Kind.LIST,
                        generateLiterals(size -> Stream.generate(element).limit(size), 3, "[", "]"),
                        List.of(first));
            case SET ->
                new TypeSample(
                        "set<" + first.name + ">",
                        Kind.SET,
                        generateLiterals(size -> Stream.generate(element).limit(size), maxSize, "{", "}"),
                        List.of(first));
            case MAP ->
                new TypeSample(
                        "map<" + first.name + ", " + second.name + ">",
                        Kind.MAP,
                        generateLiterals(
                                size -> chooser.pickDistinct(first.literals, size).stream()
                                        .distinct()
                                        .map(key -> key + ": " + chooser.pick(second.literals)),
                                maxSize,
                                "{",
                                "}"),
                        List.of(first, second));
            case USER ->
                new TypeSample(
                        "pair",
                        Kind.USER,
                        List.of("{f0: 1, f1: 'a'}", "{f0: 1}", "{f1: 'ab'}", "{f1: '', f0: -2}"),
                        List.of(INT, TEXT));
            default ->
                new TypeSample(
                        "tuple<" + first.name + ", " + second.name + ">",
                        Kind.TUPLE,
                        Stream.generate(() -> "(" + element.get() + ", " + chooser.pick(second.literals) + ")")
                                .limit(4)
                                .toList(),
                        List.of(first, second));
        };
    }

    private static List<String> generateLiterals(
            IntFunction<Stream<String>> elements, int maxSize, String prefix, String suffix) {
        return Stream.of(1, 2, 3, 0)
                .map(size -> elements.apply(Math.min(size, maxSize)).collect(Collectors.joining(", ", prefix, suffix)))
                .toList();
    }
}
