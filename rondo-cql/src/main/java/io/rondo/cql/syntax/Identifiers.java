package io.rondo.cql.syntax;

import io.rondo.cql.syntax.CqlParser.IdentifierContext;
import io.rondo.cql.syntax.CqlParser.IdentifiersContext;
import io.rondo.cql.syntax.CqlParser.NameContext;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.IntervalSet;
import org.jspecify.annotations.Nullable;

/** Converts names and strings between their values and their CQL text. */
public final class Identifiers {
    /** Names are written to the wire with a 16-bit length, alone and inside generated column names. */
    private static final int MAX_LENGTH = 1024;

    private static final Pattern LOWER_CASE_WORD = Pattern.compile("[a-z][a-z0-9_]*");
    private static final IntervalSet NAME_TOKENS =
            CqlParser._ATN.nextTokens(CqlParser._ATN.ruleToStartState[CqlParser.RULE_identifier]);

    private Identifiers() {}

    /** The CQL text of {@code name}, in double quotes if it needs them. */
    public static String quoteName(String name) {
        boolean isPlain = LOWER_CASE_WORD.matcher(name).matches()
                && !isReserved(new CqlLexer(CharStreams.fromString(name)).nextToken());
        return isPlain ? name : quoteAlways(name);
    }

    /** The CQL text of {@code name} for Cassandra, which reserves other words. */
    public static String quoteAlways(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    /** The string literal for {@code text}. */
    public static String quoteString(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    static boolean isReserved(Token token) {
        return !isIdentifier(token)
                && LOWER_CASE_WORD
                        .matcher(token.getText().toLowerCase(Locale.ROOT))
                        .matches();
    }

    static String readIdentifier(IdentifierContext context) {
        return readIdentifier(context.start);
    }

    static boolean isIdentifier(Token token) {
        return NAME_TOKENS.contains(token.getType());
    }

    static String readIdentifier(Token token) {
        String text = token.getText();
        if (text.length() > MAX_LENGTH) {
            throw StatementParser.createError(token, "the name exceeds the limit of " + MAX_LENGTH + " characters");
        }
        return token.getType() == CqlLexer.QUOTED_IDENTIFIER
                ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
                : text.toLowerCase(Locale.ROOT);
    }

    static List<String> readIdentifiers(@Nullable IdentifiersContext context) {
        return context == null
                ? List.of()
                : context.identifier().stream().map(Identifiers::readIdentifier).toList();
    }

    static QualifiedName readName(NameContext context) {
        return new QualifiedName(
                context.keyspace == null ? null : readIdentifier(context.keyspace), readIdentifier(context.object));
    }

    static String readString(Token token) {
        String text = token.getText();
        return text.startsWith("$$")
                ? text.substring(2, text.length() - 2)
                : text.substring(1, text.length() - 1).replace("''", "'");
    }
}
