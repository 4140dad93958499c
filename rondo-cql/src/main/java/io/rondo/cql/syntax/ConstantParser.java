package io.rondo.cql.syntax;

import io.rondo.cql.CqlException;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;

/**
 * Parses the literal of a stored value, for the shell. Such text can exceed the limits of a statement, so this parser keeps
 * neither the tokens nor a parse tree.
 */
public final class ConstantParser {
    private final CqlLexer lexer;
    private Token token;

    private ConstantParser(String text) {
        lexer = new CqlLexer(CharStreams.fromString(text));
        token = lexer.nextToken();
    }

    /** Parses {@code text}, or throws a {@link CqlException} that gives the position of the first error. */
    public static Expression parse(String text) {
        ConstantParser parser = new ConstantParser(text);
        Expression constant = parser.readConstant(0);
        if (parser.token.getType() != Token.EOF) {
            throw parser.createError("the end of the value");
        }
        return constant;
    }

    private Expression readConstant(int depth) {
        if (depth > ExpressionBuilder.MAX_DEPTH) {
            throw createError("at most " + ExpressionBuilder.MAX_DEPTH + " levels of brackets");
        }
        if (trySkip("[")) {
            return new Expression.ListLiteral(readElements("]", depth + 1));
        }
        if (trySkip("(")) {
            return new Expression.Tuple(readElements(")", depth + 1));
        }
        if (trySkip("{")) {
            return readSetOrMap(depth + 1);
        }
        return trySkip("-") ? ExpressionBuilder.negate(readScalarOrName()) : readScalarOrName();
    }

    private Expression readScalarOrName() {
        Expression result = ExpressionBuilder.buildLiteral(token);
        if (result instanceof Expression.Null && token.getType() != CqlLexer.NULL) {
            if (!Identifiers.isIdentifier(token)) {
                throw createError("a constant");
            }
            result = new Expression.Identifier(Identifiers.readIdentifier(token));
        }
        token = lexer.nextToken();
        return result;
    }

    private List<Expression> readElements(String closingBracket, int depth) {
        List<Expression> elements = new ArrayList<>();
        while (hasNextElement(closingBracket, elements.isEmpty())) {
            elements.add(readConstant(depth));
        }
        return elements;
    }

    private Expression readSetOrMap(int depth) {
        List<Expression> elements = new ArrayList<>();
        List<Expression.MapLiteral.Entry> entries = new ArrayList<>();
        while (hasNextElement("}", elements.isEmpty() && entries.isEmpty())) {
            Expression key = readConstant(depth);
            if (elements.isEmpty() && trySkip(":")) {
                entries.add(new Expression.MapLiteral.Entry(key, readConstant(depth)));
            } else if (entries.isEmpty()) {
                elements.add(key);
            } else {
                throw createError("':'");
            }
        }
        return entries.isEmpty() ? new Expression.SetLiteral(elements) : new Expression.MapLiteral(entries);
    }

    /** Skips the closing bracket, or the comma before an element. */
    private boolean hasNextElement(String closingBracket, boolean isFirst) {
        if (trySkip(closingBracket)) {
            return false;
        }
        if (!isFirst && !trySkip(",")) {
            throw createError("',' or '" + closingBracket + "'");
        }
        return true;
    }

    private boolean trySkip(String punctuation) {
        if (!token.getText().equals(punctuation)) {
            return false;
        }
        token = lexer.nextToken();
        return true;
    }

    private CqlException createError(String expected) {
        return StatementParser.createError(
                token, "unexpected '%.40s'; expected %s".formatted(token.getText(), expected));
    }
}
