package io.rondo.cql.syntax;

import static io.rondo.cql.CqlException.invalid;
import static io.rondo.cql.CqlException.unsupported;
import static io.rondo.cql.syntax.Identifiers.readIdentifier;

import io.rondo.cql.CqlException;
import io.rondo.cql.syntax.Relation.Operator;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Builds the rules of a CHECK clause from the parse tree. */
final class CheckRuleBuilder {
    private static final int MAX_RULE_COUNT = 32;
    private static final int MAX_CONSTANT_LENGTH = 1024;
    private final String column;
    private final List<CheckRule> rules = new ArrayList<>();

    private CheckRuleBuilder(String column) {
        this.column = column;
    }

    /** @param isNotNull whether NOT NULL precedes the clause */
    static List<CheckRule> buildRules(String column, boolean isNotNull, CqlParser.@Nullable CheckRulesContext context) {
        CheckRuleBuilder builder = new CheckRuleBuilder(column);
        if (isNotNull) {
            builder.addRule(CheckRule.NOT_NULL);
        }
        if (context != null) {
            builder.addRules(context);
        }
        return List.copyOf(builder.rules);
    }

    private void addRules(CqlParser.CheckRulesContext context) {
        if (!context.OR().isEmpty()) {
            throw unsupported("OR in a CHECK constraint");
        }
        for (CqlParser.CheckRuleContext rule : context.checkRule()) {
            if (rule.checkRules() == null) {
                addRule(buildRule(rule));
            } else {
                addRules(rule.checkRules());
            }
        }
    }

    private void addRule(CheckRule rule) {
        if (rules.contains(rule)) {
            throw invalid("Duplicate constraint %s on column %s".formatted(rule.formatCql(column), column));
        }
        if (rules.size() == MAX_RULE_COUNT) {
            throw invalid(
                    "The CHECK of column %s exceeds the limit of %d conditions".formatted(column, MAX_RULE_COUNT));
        }
        rules.add(rule);
    }

    private CheckRule buildRule(CqlParser.CheckRuleContext context) {
        CqlParser.IdentifierContext subject = context.column;
        if (subject != null && !readIdentifier(subject).equals(column)) {
            throw createOtherColumnError(readIdentifier(subject));
        }
        if (context.NULL() != null) {
            return CheckRule.NOT_NULL;
        }
        CheckRule.Kind kind =
                context.function == null ? CheckRule.Kind.VALUE : parseFunction(readIdentifier(context.function));
        CqlParser.CheckComparisonContext comparison = context.checkComparison();
        if ((comparison == null) != (kind == CheckRule.Kind.JSON)) {
            throw invalid("%s() in the CHECK of column %s %s comparison"
                    .formatted(kind, column, comparison == null ? "needs a" : "takes no"));
        }
        if (comparison == null) {
            return new CheckRule(kind, null, null);
        }
        Operator operator = parseOperator(comparison.operator);
        if (comparison.expression().size() > 1) {
            throw unsupported("a chain of comparisons in a CHECK constraint; join them by AND");
        }
        return new CheckRule(kind, operator, buildConstant(comparison.expression(0)));
    }

    private Expression.Literal buildConstant(CqlParser.ExpressionContext context) {
        return switch (ExpressionBuilder.build(context)) {
            case Expression.Literal literal when literal.text().length() <= MAX_CONSTANT_LENGTH -> literal;
            case Expression.Literal _ ->
                throw invalid("A constant in the CHECK of column %s exceeds the limit of %d characters"
                        .formatted(column, MAX_CONSTANT_LENGTH));
            case Expression.Identifier(String name) -> throw createOtherColumnError(name);
            default -> throw unsupported("a CHECK constraint that compares with anything but a constant");
        };
    }

    static CqlException createTableCheckError() {
        return unsupported(
                "a named constraint, or a CHECK constraint of a table; write CHECK after the type of its column");
    }

    private CqlException createOtherColumnError(String name) {
        // SQL's "CONSTRAINT name CHECK (...)" parses as the definition of a column.
        if (column.equals("constraint")) {
            return createTableCheckError();
        }
        return unsupported("a CHECK constraint on several columns; that of %s names %s".formatted(column, name));
    }

    private static CheckRule.Kind parseFunction(String name) {
        return switch (name) {
            case "length" -> CheckRule.Kind.LENGTH;
            case "octet_length" -> CheckRule.Kind.OCTET_LENGTH;
            case "json" -> CheckRule.Kind.JSON;
            case "regexp" -> CheckRule.Kind.REGEXP;
            default ->
                throw unsupported("the constraint function " + name + "; use LENGTH, OCTET_LENGTH, JSON or REGEXP");
        };
    }

    private static Operator parseOperator(Token token) {
        return EnumSet.range(Operator.EQUAL, Operator.GREATER_OR_EQUAL).stream()
                .filter(operator -> operator.toString().equals(token.getText()))
                .findAny()
                .orElseThrow(() -> unsupported(token.getText().toUpperCase(Locale.ROOT) + " in a CHECK constraint"));
    }
}
