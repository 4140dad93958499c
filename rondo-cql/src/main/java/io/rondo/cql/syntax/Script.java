package io.rondo.cql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;

/**
 * Text cut into statements, for the shell.
 *
 * @param isComplete whether the last statement, if any, ends with its semicolon or needs none
 */
public record Script(List<Part> parts, boolean isComplete) {
    /** The commands of the shell that also end with their line. */
    private static final Set<String> LINE_COMMANDS = Set.of("help", "exit", "quit");

    /**
     * One statement.
     *
     * @param firstWord in lower case
     */
    public record Part(String text, String firstWord, int lineNumber) {}

    /** Cuts at the semicolons that are outside quotes, comments, batches and transactions. */
    public static Script split(String text) {
        CharStream characters = CharStreams.fromString(text);
        CqlLexer lexer = new CqlLexer(characters);
        List<Part> parts = new ArrayList<>();
        Token first = null;
        Token previous = null;
        boolean isInBlock = false;
        for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
            if (first != null && previous != null && token.getLine() > first.getLine() && isLineCommand(first)) {
                parts.add(createPart(first, previous.getStopIndex()));
                first = null;
            }
            boolean isEnd = token.getType() == CqlLexer.SEMICOLON && !isInBlock;
            if (first == null && !isEnd) {
                first = token;
                isInBlock = token.getType() == CqlLexer.BEGIN;
            } else if (first != null && isEnd) {
                parts.add(createPart(first, token.getStartIndex() - 1));
                first = null;
            } else if (previous != null && endsBlock(previous, token)) {
                isInBlock = false;
            }
            if (opensQuoteOrComment(token)) {
                break;
            }
            previous = token;
        }
        if (first != null) {
            parts.add(createPart(first, characters.size() - 1));
        }
        return new Script(parts, first == null || isLineCommand(first));
    }

    /** The keywords of the language, in upper case. */
    public static List<String> getKeywords() {
        return IntStream.rangeClosed(1, CqlLexer.VOCABULARY.getMaxTokenType())
                .mapToObj(CqlLexer.VOCABULARY::getLiteralName)
                .filter(literal -> literal != null && Character.isLetter(literal.charAt(1)))
                .map(literal -> literal.replace("'", "").toUpperCase(Locale.ROOT))
                .toList();
    }

    private static boolean isLineCommand(Token first) {
        return LINE_COMMANDS.contains(first.getText().toLowerCase(Locale.ROOT));
    }

    private static boolean endsBlock(Token previous, Token token) {
        return (previous.getType() == CqlLexer.APPLY && token.getType() == CqlLexer.BATCH)
                || (previous.getType() == CqlLexer.COMMIT && token.getType() == CqlLexer.TRANSACTION);
    }

    /** The lexer yields the opening character of a quote or comment by itself only if nothing closes it. */
    private static boolean opensQuoteOrComment(Token token) {
        String text = token.getText();
        int next = token.getInputStream().LA(1);
        return text.equals("'")
                || text.equals("\"")
                || (text.equals("$") && next == '$')
                || (text.equals("/") && next == '*');
    }

    private static Part createPart(Token first, int lastIndex) {
        String text = first.getInputStream().getText(Interval.of(first.getStartIndex(), lastIndex));
        return new Part(text, first.getText().toLowerCase(Locale.ROOT), first.getLine());
    }
}
