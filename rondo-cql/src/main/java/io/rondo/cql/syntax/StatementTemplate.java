package io.rondo.cql.syntax;

import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;

/**
 * A statement whose constants have been replaced by bind markers, so that one plan serves all its values.
 *
 * @param literals one for each marker of {@code text}
 */
public record StatementTemplate(String text, List<Expression.Literal> literals) {
    /**
     * Returns null unless {@code statement} is a single SELECT or write without markers and request ID, in which each constant
     * is a whole operand. Inside an expression, a constant can determine a type or a column name, unlike a marker.
     */
    public static @Nullable StatementTemplate extract(String statement) {
        CharStream input = CharStreams.fromString(statement);
        CqlLexer lexer = new CqlLexer(input);
        List<Token> tokens = new ArrayList<>(List.of(lexer.nextToken()));
        if (!isRowStatement(tokens.getFirst())) {
            return null;
        }
        tokens.addAll(lexer.getAllTokens());
        StringBuilder text = new StringBuilder();
        List<Expression.Literal> literals = new ArrayList<>();
        int copiedLength = 0;
        boolean isInValueList = false;
        for (int index = 1; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            Token previous = tokens.get(index - 1);
            switch (token.getType()) {
                case CqlLexer.REQUEST_ID, CqlLexer.QUESTION_MARK, CqlLexer.COLON -> {
                    return null;
                }
                case CqlLexer.OPEN ->
                    isInValueList = previous.getType() == CqlLexer.VALUES || previous.getType() == CqlLexer.IN;
                case CqlLexer.CLOSE, CqlLexer.OPEN_BRACKET, CqlLexer.OPEN_BRACE -> isInValueList = false;
                case CqlLexer.STRING,
                        CqlLexer.INTEGER,
                        CqlLexer.FLOAT,
                        CqlLexer.BOOLEAN,
                        CqlLexer.UUID,
                        CqlLexer.BLOB -> {
                    int firstIndex = previous.getType() == CqlLexer.MINUS ? index - 1 : index;
                    Expression unsigned = ExpressionBuilder.buildLiteral(token);
                    Expression value = firstIndex < index ? ExpressionBuilder.negate(unsigned) : unsigned;
                    if (!(value instanceof Expression.Literal literal)
                            || !startsOperand(tokens.get(firstIndex - 1), isInValueList)
                            || (index + 1 < tokens.size() && !endsOperand(tokens.get(index + 1)))) {
                        return null;
                    }
                    literals.add(literal);
                    text.append(input.getText(Interval.of(
                                    copiedLength, tokens.get(firstIndex).getStartIndex() - 1)))
                            .append('?');
                    copiedLength = token.getStopIndex() + 1;
                }
                default -> {}
            }
        }
        return new StatementTemplate(
                text.append(input.getText(Interval.of(copiedLength, input.size() - 1)))
                        .toString(),
                literals);
    }

    private static boolean isRowStatement(Token first) {
        return switch (first.getType()) {
            case CqlLexer.SELECT, CqlLexer.INSERT, CqlLexer.UPDATE, CqlLexer.DELETE -> true;
            default -> false;
        };
    }

    private static boolean startsOperand(Token previous, boolean isInValueList) {
        return switch (previous.getType()) {
            case CqlLexer.EQUAL, CqlLexer.NOT_EQUAL, CqlLexer.LIMIT, CqlLexer.TTL -> true;
            case CqlLexer.LESS, CqlLexer.LESS_OR_EQUAL, CqlLexer.GREATER, CqlLexer.GREATER_OR_EQUAL -> true;
            case CqlLexer.OPEN, CqlLexer.COMMA -> isInValueList;
            default -> false;
        };
    }

    private static boolean endsOperand(Token next) {
        return switch (next.getType()) {
            case CqlLexer.CLOSE, CqlLexer.COMMA, CqlLexer.SEMICOLON -> true;
            case CqlLexer.AND, CqlLexer.WHERE, CqlLexer.IF, CqlLexer.SET, CqlLexer.RETURNING -> true;
            case CqlLexer.GROUP, CqlLexer.ORDER, CqlLexer.PER, CqlLexer.LIMIT, CqlLexer.ALLOW -> true;
            default -> false;
        };
    }
}
