package io.rondo.cql.command;

import static io.rondo.cql.type.NativeType.BLOB;
import static io.rondo.cql.type.NativeType.COUNTER;
import static io.rondo.cql.type.NativeType.DECIMAL;
import static io.rondo.cql.type.NativeType.INT;

import io.rondo.cql.command.Operation.Kind;
import io.rondo.cql.row.Cell;
import io.rondo.cql.syntax.Relation.Operator;
import io.rondo.cql.type.CollectionType;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Elements;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.MapType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.SetType;
import io.rondo.cql.type.StructType;
import io.rondo.cql.type.UserType;
import io.rondo.cql.type.Values;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates well-typed programs on the rows of token 0, without the planner, so that a seed gives the same ones in every release. */
final class ProgramGenerator {
    private static final UserType STRUCT =
            new UserType("", "", List.of("", ""), List.of(INT, new SetType(INT, true)), false);

    /** Indexed by column ID. */
    private static final List<DataType> COLUMN_TYPES = List.of(
            INT,
            new ListType(INT, false),
            BLOB,
            new SetType(INT, false),
            new MapType(INT, INT, false),
            STRUCT,
            new ListType(BLOB, false),
            new ListType(INT, true),
            new SetType(INT, true),
            new MapType(INT, INT, true),
            STRUCT.freeze(),
            new SetType(DECIMAL, false),
            new MapType(DECIMAL, new ListType(INT, true), false),
            COUNTER,
            DECIMAL);

    private final Random random;
    private final int keyCount;
    private final int maxElementCount;
    private final int maxBlobBytes;
    private int rowCount;

    ProgramGenerator(long seed, int keyCount, int maxElementCount, int maxBlobBytes) {
        random = new Random(seed);
        this.keyCount = keyCount;
        this.maxElementCount = maxElementCount;
        this.maxBlobBytes = maxBlobBytes;
    }

    WriteProgram generateProgram() {
        rowCount = 1 + random.nextInt(2 * keyCount);
        int[] droppedIds = generateColumnIds(random.nextInt(8) == 0 ? 0.2 : 0);
        List<RowTarget> rows = generateList(
                rowCount, () -> new RowTarget(createKey(random.nextInt(keyCount)), droppedIds, random.nextInt(4) > 0));
        List<Mutation> mutations = generateList(random.nextInt(7), this::generateMutation);
        List<Check> checks = generateList(Math.max(0, random.nextInt(6) - 2), () -> generateCheck(mutations.size()));
        List<Span> spans = generateList(random.nextInt(8) / 7, () -> Span.ofKey(createKey(random.nextInt(keyCount))));
        return new WriteProgram(
                rows,
                checks,
                mutations,
                generateColumnIds(0.7),
                random.nextInt(5) == 0,
                new ReadCommand(spans),
                null,
                null,
                null,
                null);
    }

    private Mutation generateMutation() {
        if (random.nextInt(20) > 0) {
            return new Mutation.Update(
                    random.nextInt(rowCount),
                    Math.max(0, random.nextInt(9) - 5),
                    generateList(1 + random.nextInt(4), this::generateOperation));
        }
        int start = random.nextInt(keyCount);
        return new Mutation.Delete(
                createKey(start), random.nextBoolean() ? null : createKey(start + 1 + random.nextInt(3)));
    }

    private Operation generateOperation() {
        int columnId = maxBlobBytes > 1000 && random.nextBoolean()
                ? COLUMN_TYPES.indexOf(new ListType(BLOB, false))
                : random.nextInt(Cell.EXACT_CLUSTERING, COLUMN_TYPES.size());
        if (columnId < 0) {
            return Operation.ofCell(columnId, new byte[0]);
        }
        DataType type = COLUMN_TYPES.get(columnId);
        Kind kind = chooseKind(type);
        byte[] key = kind == Kind.SET_ELEMENT ? generateElementKey(type) : null;
        DataType operandType = key != null
                ? Elements.getValueType(type, key)
                : kind == Kind.SUBTRACT && type instanceof MapType map ? new SetType(map.key(), false) : type;
        return new Operation(kind, columnId, type, key, generateOperand(operandType));
    }

    private Kind chooseKind(DataType type) {
        if (type instanceof NativeType scalar && scalar.isNumeric() && random.nextInt(3) == 0) {
            return Kind.ofOperator("+-*/%".charAt(random.nextInt(5)));
        }
        if (!type.isMultiCell() || random.nextInt(6) == 0) {
            return Kind.SET;
        }
        return chooseElement(
                switch (type) {
                    case ListType _ ->
                        List.of(
                                Kind.ADD,
                                Kind.ADD,
                                Kind.ADD,
                                Kind.PREPEND,
                                Kind.PREPEND,
                                Kind.SUBTRACT,
                                Kind.SET_ELEMENT);
                    case SetType _ -> List.of(Kind.ADD, Kind.ADD, Kind.SUBTRACT);
                    case MapType _ -> List.of(Kind.ADD, Kind.ADD, Kind.SUBTRACT, Kind.SET_ELEMENT);
                    default -> List.of(Kind.SET_ELEMENT);
                });
    }

    private Check generateCheck(int mutationCount) {
        if (random.nextInt(8) == 0) {
            return Check.ofPresence(
                    random.nextInt(100), ColumnReference.ofRow(random.nextInt(rowCount)), random.nextBoolean());
        }
        ColumnReference subject = generateReference();
        DataType type = subject.getValueType();
        List<Operator> operators = new ArrayList<>(List.of(
                Operator.EQUAL,
                Operator.NOT_EQUAL,
                Operator.NOT_EQUAL,
                Operator.LESS,
                Operator.GREATER_OR_EQUAL,
                Operator.IN,
                Operator.IS_NULL,
                Operator.IS_NOT_NULL));
        if (type instanceof CollectionType) {
            operators.addAll(
                    List.of(Operator.CONTAINS, type instanceof MapType ? Operator.CONTAINS_KEY : Operator.CONTAINS));
        }
        Operator operator = chooseElement(operators);
        DataType operandType = switch (operator) {
            case CONTAINS -> type.getSubtypes().getLast();
            case CONTAINS_KEY -> type.getSubtypes().getFirst();
            default -> type;
        };
        return new Check(
                random.nextInt(100),
                subject,
                operator,
                generateList(operator == Operator.IN ? random.nextInt(4) : 1, () -> generateOperand(operandType)),
                random.nextInt(3) == 0 ? random.nextInt(mutationCount + 1) : 0);
    }

    private ColumnReference generateReference() {
        int columnId = random.nextInt(COLUMN_TYPES.size());
        DataType type = COLUMN_TYPES.get(columnId);
        byte[] key = type instanceof NativeType || random.nextInt(3) > 0 ? null : generateElementKey(type);
        return new ColumnReference(random.nextInt(rowCount), columnId, type, key);
    }

    private Operand generateOperand(DataType type) {
        for (int attempt = 0; attempt < 5; attempt++) {
            ColumnReference reference = generateReference();
            if (reference.getValueType().freeze().equals(type.freeze())) {
                return reference;
            }
        }
        return Operand.of(generateNullableValue(type));
    }

    private byte[] generateElementKey(DataType type) {
        return type instanceof SetType || type instanceof MapType
                ? generateValue(Elements.getKeyType(type))
                : Values.ofInt(random.nextInt(type instanceof StructType ? 2 : maxElementCount / 2));
    }

    private byte[] generateNullableValue(DataType type) {
        return random.nextInt(10) == 0 ? null : generateValue(type);
    }

    private byte[] generateValue(DataType type) {
        if (type instanceof CollectionType collection) {
            int count = random.nextInt(type.getSubtypes().getFirst() == INT ? maxElementCount : 4);
            return collection.sortAndPack(
                    IntStream.range(0, count * type.getSubtypes().size())
                            .mapToObj(index -> generateValue(collection.getElementType(index)))
                            .toList());
        }
        if (type instanceof StructType struct) {
            return StructType.pack(struct.fieldTypes().subList(0, random.nextInt(3)).stream()
                    .map(this::generateNullableValue)
                    .toList());
        }
        return switch ((NativeType) type) {
            case INT -> Values.ofInt(random.nextInt(-maxElementCount, maxElementCount));
            case COUNTER -> Values.ofLong(random.nextLong());
            case DECIMAL ->
                Values.ofDecimal(BigDecimal.valueOf(random.nextInt(6)).setScale(random.nextInt(2)));
            default -> new byte[random.nextInt(maxBlobBytes)];
        };
    }

    private int[] generateColumnIds(double probability) {
        return IntStream.range(0, COLUMN_TYPES.size())
                .filter(_ -> random.nextDouble() < probability)
                .toArray();
    }

    private <T> T chooseElement(List<T> candidates) {
        return candidates.get(random.nextInt(candidates.size()));
    }

    private static <T> List<T> generateList(int size, Supplier<T> generator) {
        return Stream.generate(generator).limit(size).toList();
    }

    private static byte[] createKey(int number) {
        byte[] key = Keys.allocate(0, 1);
        key[Keys.TOKEN_LENGTH] = (byte) number;
        return key;
    }
}
