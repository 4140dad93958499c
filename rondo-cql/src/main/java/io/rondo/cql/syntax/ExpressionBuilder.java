package io.rondo.cql.syntax;

import static io.rondo.cql.syntax.Identifiers.readIdentifier;
import static io.rondo.cql.syntax.Identifiers.readName;

import io.rondo.cql.CqlException;
import io.rondo.cql.syntax.Expression.Literal;
import io.rondo.cql.syntax.Expression.Logical.Connective;
import io.rondo.cql.syntax.Relation.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Builds expressions, relations and type names from the parse tree. */
final class ExpressionBuilder {
    /** Bounds the recursion of everything that walks an expression. Each operator of a chain is one level. */
    static final int MAX_DEPTH = 128;

    private ExpressionBuilder() {}

    static Expression build(ParserRuleContext context) {
        return build(context, 0);
    }

    static @Nullable Expression buildOptional(@Nullable ParserRuleContext context) {
        return context == null ? null : build(context);
    }

    static List<Expression> buildAll(CqlParser.@Nullable ExpressionsContext context) {
        return buildAll(context, 0);
    }

    static List<Relation> buildRelations(CqlParser.@Nullable RelationsContext context) {
        List<Relation> relations = new ArrayList<>();
        if (context != null) {
            context.relation().forEach(relation -> relations.addAll(buildRelation(relation)));
        }
        return relations;
    }

    /** The conjuncts of a condition. */
    static List<Relation> buildConjuncts(CqlParser.@Nullable DisjunctionContext context) {
        if (context == null) {
            return List.of();
        }
        List<List<Relation>> alternatives = context.conjunction().stream()
                .map(conjunction -> conjunction.negation().stream()
                        .flatMap(negation -> buildNegation(negation).stream())
                        .toList())
                .toList();
        return alternatives.size() == 1
                ? alternatives.getFirst()
                : List.of(Relation.ofLogical(
                        Connective.OR,
                        alternatives.stream()
                                .map(ExpressionBuilder::joinConjuncts)
                                .toList()));
    }

    private static List<Relation> buildNegation(CqlParser.NegationContext context) {
        List<Relation> conjuncts = context.relation() == null
                ? List.of(Relation.ofLogical(Connective.AND, buildConjuncts(context.disjunction())))
                : buildRelation(context.relation());
        return context.NOT() == null
                ? conjuncts
                : List.of(Relation.ofLogical(Connective.NOT, List.of(joinConjuncts(conjuncts))));
    }

    private static Relation joinConjuncts(List<Relation> conjuncts) {
        return conjuncts.size() == 1 ? conjuncts.getFirst() : Relation.ofLogical(Connective.AND, conjuncts);
    }

    static TypeName buildType(CqlParser.TypeContext context) {
        if (!context.INTEGER().isEmpty()) {
            throw CqlException.unsupported("vector types");
        }
        return new TypeName(
                context.name() == null ? new QualifiedName(null, "set") : readName(context.name()),
                context.type().stream().map(ExpressionBuilder::buildType).toList());
    }

    private static List<Relation> buildRelation(CqlParser.RelationContext context) {
        Expression left = build(context.expression(0));
        if (context.BETWEEN() != null) {
            return List.of(
                    new Relation(left, Operator.GREATER_OR_EQUAL, build(context.expression(1))),
                    new Relation(left, Operator.LESS_OR_EQUAL, build(context.expression(2))));
        }
        Operator operator = switch (context.operator.getType()) {
            case CqlLexer.EQUAL -> Operator.EQUAL;
            case CqlLexer.NOT_EQUAL -> Operator.NOT_EQUAL;
            case CqlLexer.LESS -> Operator.LESS;
            case CqlLexer.LESS_OR_EQUAL -> Operator.LESS_OR_EQUAL;
            case CqlLexer.GREATER -> Operator.GREATER;
            case CqlLexer.GREATER_OR_EQUAL -> Operator.GREATER_OR_EQUAL;
            case CqlLexer.IN -> Operator.IN;
            case CqlLexer.CONTAINS -> context.KEY() == null ? Operator.CONTAINS : Operator.CONTAINS_KEY;
            case CqlLexer.IS -> context.NOT() == null ? Operator.IS_NULL : Operator.IS_NOT_NULL;
            default -> throw CqlException.unsupported("LIKE, which needs a secondary index");
        };
        Expression right = switch (operator) {
            case IN ->
                context.marker() == null
                        ? new Expression.ListLiteral(buildAll(context.expressions()))
                        : build(context.marker());
            case IS_NULL, IS_NOT_NULL -> new Expression.Null();
            default -> build(context.expression(1));
        };
        return List.of(new Relation(left, operator, right));
    }

    private static Expression build(ParserRuleContext context, int depth) {
        if (depth > MAX_DEPTH) {
            throw StatementParser.createError(context.start, "the expression exceeds the depth limit of " + MAX_DEPTH);
        }
        return switch (context) {
            case CqlParser.ExpressionContext sum -> buildChain(sum.product(), sum.operators, depth);
            case CqlParser.ProductContext product -> buildChain(product.factor(), product.operators, depth);
            case CqlParser.FactorContext factor -> buildFactor(factor, depth);
            case CqlParser.SignedContext signed ->
                signed.minus == null ? build(signed.path(), depth) : negate(build(signed.path(), depth + 1));
            case CqlParser.PathContext path -> buildPath(path, depth);
            case CqlParser.LiteralAtomContext literal -> buildLiteral(literal.value);
            case CqlParser.MarkerAtomContext atom -> build(atom.marker(), depth);
            case CqlParser.MarkerContext marker ->
                new Expression.Marker(
                        marker.index, marker.identifier() == null ? null : readIdentifier(marker.identifier()));
            case CqlParser.CastAtomContext cast ->
                new Expression.Cast(build(cast.expression(), depth + 1), buildType(cast.type()));
            case CqlParser.CallAtomContext call -> buildCall(call, depth + 1);
            case CqlParser.IdentifierAtomContext atom -> new Expression.Identifier(readIdentifier(atom.identifier()));
            case CqlParser.ListAtomContext list -> new Expression.ListLiteral(buildAll(list.expressions(), depth + 1));
            case CqlParser.BracesAtomContext braces -> buildSetOrMap(braces.element(), depth + 1);
            case CqlParser.TupleAtomContext tuple -> new Expression.Tuple(buildAll(tuple.expressions(), depth + 1));
            default -> throw new IllegalArgumentException("Not an expression: " + context.getClass());
        };
    }

    private static List<Expression> buildAll(CqlParser.@Nullable ExpressionsContext context, int depth) {
        return context == null
                ? List.of()
                : context.expression().stream()
                        .map(element -> build(element, depth))
                        .toList();
    }

    private static Expression buildChain(List<? extends ParserRuleContext> operands, List<Token> operators, int depth) {
        int operandDepth = depth + operators.size();
        Expression result = build(operands.getFirst(), operandDepth);
        for (int index = 0; index < operators.size(); index++) {
            result = new Expression.Arithmetic(
                    result, operators.get(index).getText().charAt(0), build(operands.get(index + 1), operandDepth));
        }
        return result;
    }

    private static Expression buildFactor(CqlParser.FactorContext context, int depth) {
        Expression result = buildInnermostHint(context, depth + context.outerTypes.size());
        for (CqlParser.TypeContext type : context.outerTypes.reversed()) {
            result = new Expression.TypeHint(buildType(type), result);
        }
        return result;
    }

    private static Expression buildInnermostHint(CqlParser.FactorContext context, int depth) {
        if (context.nativeType() != null) {
            QualifiedName name =
                    new QualifiedName(null, context.nativeType().getText().toLowerCase(Locale.ROOT));
            return new Expression.TypeHint(new TypeName(name, List.of()), build(context.signed(), depth + 1));
        }
        return context.innerType == null
                ? build(context.signed(), depth)
                : new Expression.TypeHint(buildType(context.innerType), build(context.path(), depth + 1));
    }

    private static Expression buildPath(CqlParser.PathContext context, int depth) {
        List<CqlParser.StepContext> steps = context.step();
        int innerDepth = depth + steps.size();
        Expression result = build(context.atom(), innerDepth);
        for (CqlParser.StepContext step : steps) {
            if (step.identifier() != null) {
                result = new Expression.Field(result, readIdentifier(step.identifier()));
            } else if (step.dots == null) {
                result = new Expression.Element(result, build(step.from, innerDepth));
            } else {
                result = new Expression.Slice(
                        result,
                        step.from == null ? null : build(step.from, innerDepth),
                        step.to == null ? null : build(step.to, innerDepth));
            }
        }
        return result;
    }

    private static Expression buildCall(CqlParser.CallAtomContext context, int depth) {
        QualifiedName function = context.name() == null ? new QualifiedName(null, "token") : readName(context.name());
        if (context.star != null && !function.name().equals("count")) {
            throw StatementParser.createError(context.star, "only count accepts '*' as its argument");
        }
        return new Expression.Call(function, buildAll(context.expressions(), depth));
    }

    private static Expression buildSetOrMap(List<CqlParser.ElementContext> elements, int depth) {
        boolean isMap = !elements.isEmpty() && elements.getFirst().value != null;
        for (CqlParser.ElementContext element : elements) {
            if ((element.value != null) != isMap) {
                throw StatementParser.createError(element.start, "the literal mixes set elements and map entries");
            }
        }
        return isMap
                ? new Expression.MapLiteral(elements.stream()
                        .map(entry ->
                                new Expression.MapLiteral.Entry(build(entry.key, depth), build(entry.value, depth)))
                        .toList())
                : new Expression.SetLiteral(elements.stream()
                        .map(element -> build(element.key, depth))
                        .toList());
    }

    static Expression buildLiteral(Token token) {
        return switch (token.getType()) {
            case CqlLexer.STRING -> new Literal(Literal.Kind.STRING, Identifiers.readString(token));
            case CqlLexer.INTEGER -> new Literal(Literal.Kind.INTEGER, token.getText());
            case CqlLexer.FLOAT -> new Literal(Literal.Kind.FLOAT, token.getText());
            case CqlLexer.NAN -> new Literal(Literal.Kind.FLOAT, "NaN");
            case CqlLexer.INFINITY -> new Literal(Literal.Kind.FLOAT, "Infinity");
            case CqlLexer.BOOLEAN ->
                new Literal(Literal.Kind.BOOLEAN, token.getText().toLowerCase(Locale.ROOT));
            case CqlLexer.UUID -> new Literal(Literal.Kind.UUID, token.getText());
            case CqlLexer.BLOB -> new Literal(Literal.Kind.BLOB, token.getText().substring(2));
            case CqlLexer.DURATION -> new Literal(Literal.Kind.DURATION, token.getText());
            default -> new Expression.Null();
        };
    }

    /** Folds the sign into a literal, because the lowest value of an integer type has no positive counterpart. */
    static Expression negate(Expression operand) {
        if (operand instanceof Literal(Literal.Kind kind, String text)
                && (kind == Literal.Kind.INTEGER || kind == Literal.Kind.FLOAT || kind == Literal.Kind.DURATION)) {
            return text.equals("NaN") ? operand : new Literal(kind, "-" + text);
        }
        return new Expression.Negation(operand);
    }
}
