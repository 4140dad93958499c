package io.rondo.cql.term;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.function.ScalarFunction;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.type.CollectionType;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.MapType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.SetType;
import io.rondo.cql.type.StructType;
import io.rondo.cql.type.TupleType;
import io.rondo.cql.type.UserType;
import io.rondo.cql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compiles literals of collections, tuples and user-defined types. */
final class CompositeLiterals {
    private CompositeLiterals() {}

    static Term compile(TermCompiler compiler, Expression literal, String name, DataType type) {
        List<Expression> parts = getParts(literal);
        boolean isEmptyBraces = literal instanceof Expression.SetLiteral && parts.isEmpty();
        List<Term> terms = new ArrayList<>();
        switch (type) {
            case ListType list
            when literal instanceof Expression.ListLiteral ->
                parts.forEach(part -> terms.add(compiler.compile(part, "value(" + name + ")", list.element())));
            case SetType set
            when literal instanceof Expression.SetLiteral ->
                parts.forEach(part -> terms.add(compiler.compile(part, "value(" + name + ")", set.element())));
            case MapType map
            when literal instanceof Expression.MapLiteral || isEmptyBraces -> {
                for (Expression part : parts) {
                    String partName = (terms.size() % 2 == 0 ? "key(" : "value(") + name + ")";
                    terms.add(compiler.compile(part, partName, map.getElementType(terms.size())));
                }
            }
            case TupleType tuple
            when literal instanceof Expression.Tuple
                    && parts.size() <= tuple.fieldTypes().size() ->
                parts.forEach(part -> terms.add(
                        compiler.compile(part, name + "[" + terms.size() + "]", tuple.getFieldType(terms.size()))));
            case UserType user
            when literal instanceof Expression.MapLiteral fields -> {
                return compileFields(compiler, fields, name, user);
            }
            default -> throw invalid("The literal for \"%s\" does not match its type %s".formatted(name, type));
        }
        return assemble(type, terms);
    }

    /** Takes the type of a collection from its first element. */
    static Term compileInferred(TermCompiler compiler, Expression literal, String name) {
        List<Expression> parts = getParts(literal);
        if (parts.isEmpty()) {
            throw invalid("Cannot infer the type of an empty collection; add a type hint");
        }
        int inferredCount =
                literal instanceof Expression.Tuple ? parts.size() : literal instanceof Expression.MapLiteral ? 2 : 1;
        List<Term> terms = new ArrayList<>();
        for (Expression part : parts) {
            terms.add(
                    terms.size() < inferredCount
                            ? compiler.compileInferred(part, name, null)
                            : compiler.compile(
                                    part,
                                    name,
                                    terms.get(terms.size() % inferredCount).type()));
        }
        terms.subList(0, inferredCount).forEach(term -> compiler.recordTypeCopy(term.type()));
        DataType first = terms.getFirst().type().freeze();
        return assemble(
                switch (literal) {
                    case Expression.ListLiteral _ -> new ListType(first, true);
                    case Expression.SetLiteral _ -> new SetType(first, true);
                    case Expression.MapLiteral _ ->
                        new MapType(first, terms.get(1).type().freeze(), true);
                    default -> new TupleType(terms.stream().map(Term::type).toList());
                },
                terms);
    }

    private static List<Expression> getParts(Expression literal) {
        return switch (literal) {
            case Expression.ListLiteral list -> list.elements();
            case Expression.SetLiteral set -> set.elements();
            case Expression.MapLiteral map ->
                map.entries().stream()
                        .flatMap(entry -> Stream.of(entry.key(), entry.value()))
                        .toList();
            default -> ((Expression.Tuple) literal).elements();
        };
    }

    /** Keeps no term for an omitted field, because a short literal can omit thousands. */
    private static Term compileFields(
            TermCompiler compiler, Expression.MapLiteral literal, String name, UserType type) {
        Map<Integer, Term> termsByIndex = new TreeMap<>();
        for (Expression.MapLiteral.Entry entry : literal.entries()) {
            if (!(entry.key() instanceof Expression.Identifier(String field))) {
                throw invalid("Invalid map literal for \"%s\" of type %s".formatted(name, type));
            }
            int index = type.getFieldIndex(field);
            termsByIndex.put(index, compiler.compile(entry.value(), name + "." + field, type.getFieldType(index)));
        }
        if (termsByIndex.values().stream().anyMatch(Term::isDeferred)) {
            compiler.recordTypeCopy(type);
            Term omitted = Term.ofConstant(NativeType.BLOB, null);
            return assemble(
                    type,
                    IntStream.range(0, type.fieldTypes().size())
                            .mapToObj(index -> termsByIndex.getOrDefault(index, omitted))
                            .toList());
        }
        return new Term(
                type,
                bindings -> StructType.pack(CompositeLiterals.<byte @Nullable []>evaluateParts(
                        bindings, type.fieldTypes().size(), index -> {
                            Term term = termsByIndex.get(index);
                            return term == null ? null : term.evaluate(bindings);
                        })));
    }

    private static Term assemble(DataType type, List<Term> terms) {
        if (terms.stream().anyMatch(Term::isDeferred)) {
            return FunctionTerms.deferCall(new ScalarFunction(ScalarFunction.Kind.PACK, List.of(), type), terms);
        }
        if (type instanceof CollectionType collection) {
            return new Term(
                    type,
                    bindings -> collection.sortAndPack(evaluateParts(
                            bindings,
                            terms.size(),
                            index -> terms.get(index).evaluateNonNull(bindings, "an element of a collection"))));
        }
        return new Term(
                type,
                bindings -> StructType.pack(CompositeLiterals.<byte @Nullable []>evaluateParts(
                        bindings, terms.size(), index -> terms.get(index).evaluate(bindings))));
    }

    private static <T extends @Nullable Object> List<T> evaluateParts(
            Bindings bindings, int count, IntFunction<T> evaluator) {
        long outerBytes = bindings.getLiveBytes();
        long byteCount = 0;
        List<T> parts = new ArrayList<>(count);
        while (parts.size() < count) {
            parts.add(evaluator.apply(parts.size()));
            byteCount = bindings.getLiveBytes() - outerBytes + (long) Integer.BYTES * parts.size();
            Values.checkComputedLength(byteCount);
        }
        bindings.reserveBuffer(byteCount);
        return parts;
    }
}
