package io.rondo.cql.syntax;

import io.rondo.cql.CqlException;
import io.rondo.cql.priority.LowPriorityThread;
import java.util.function.IntConsumer;
import org.antlr.v4.runtime.BaseErrorListener;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Recognizer;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.IntervalSet;
import org.jspecify.annotations.Nullable;

/** Parses the text of one statement. Thread-safe. */
public final class StatementParser {
    public static final int MAX_STATEMENT_LENGTH = 4 << 20;
    public static final int MAX_TOKEN_COUNT = 200_000;
    public static final int MAX_BRACKET_DEPTH = 32;

    /** The native protocol counts values in 16 bits. */
    private static final int MAX_MARKER_COUNT = 0xFFFF;

    private static final int MAX_QUOTED_LENGTH = 40;
    private static final int MAX_SUGGESTION_COUNT = 16;

    private static final BaseErrorListener ERROR_LISTENER = new BaseErrorListener() {
        @Override
        public void syntaxError(
                Recognizer<?, ?> recognizer,
                Object token,
                int line,
                int column,
                String message,
                @Nullable RecognitionException cause) {
            IntervalSet expected =
                    cause == null ? ((CqlParser) recognizer).getExpectedTokens() : cause.getExpectedTokens();
            throw createError((Token) token, describeMismatch((Token) token, expected));
        }
    };

    private StatementParser() {}

    /** Parses {@code text}, or throws a {@link CqlException} that gives the position of the first error. */
    public static ParsedStatement parse(String text) {
        return parse(text, _ -> {});
    }

    /** As {@link #parse(String)}. {@code tokenCountCheck} gets the number of tokens before the parse tree is built, and throws to refuse it */
    public static ParsedStatement parse(String text, IntConsumer tokenCountCheck) {
        CqlParser parser = createParser(text);
        int tokenCount = parser.getTokenStream().size();
        tokenCountCheck.accept(tokenCount);
        Statement statement = StatementBuilder.build(parser.root().statement());
        if (parser.markerCount > MAX_MARKER_COUNT) {
            throw CqlException.invalid(
                    "The statement has " + parser.markerCount + " bind markers; the limit is " + MAX_MARKER_COUNT);
        }
        return new ParsedStatement(
                statement, parser.markerCount, tokenCount, RedactedText.formatTokens(parser.getTokenStream()));
    }

    static CqlParser createParser(String text) {
        if (text.length() > MAX_STATEMENT_LENGTH) {
            throw CqlException.invalid(
                    "The statement has " + text.length() + " characters; the limit is " + MAX_STATEMENT_LENGTH);
        }
        CqlParser parser = new CqlParser(readTokens(text));
        PredictionCache.attachTo(parser);
        parser.removeErrorListeners();
        parser.addErrorListener(ERROR_LISTENER);
        return parser;
    }

    static CqlException createError(Token token, String message) {
        return CqlException.syntax("line " + token.getLine() + ":" + token.getCharPositionInLine() + " " + message);
    }

    /** Applies the limits before the parser runs, because its time and stack depth depend on them. */
    private static CommonTokenStream readTokens(String text) {
        CommonTokenStream tokens = new CommonTokenStream(new CqlLexer(CharStreams.fromString(text))) {
            @Override
            public void consume() {
                LowPriorityThread.pauseIfDue();
                super.consume();
            }
        };
        int bracketDepth = 0;
        int angleDepth = 0;
        for (; tokens.LA(1) != Token.EOF; tokens.consume()) {
            switch (tokens.LA(1)) {
                case CqlLexer.OPEN, CqlLexer.OPEN_BRACKET, CqlLexer.OPEN_BRACE -> bracketDepth++;
                case CqlLexer.CLOSE, CqlLexer.CLOSE_BRACKET, CqlLexer.CLOSE_BRACE -> bracketDepth--;
                case CqlLexer.LESS -> angleDepth++;
                case CqlLexer.GREATER -> angleDepth = Math.max(0, angleDepth - 1);
                // No type spans these keywords, so any '<' before them was a comparison.
                case CqlLexer.AND, CqlLexer.OR, CqlLexer.THEN, CqlLexer.WHERE, CqlLexer.IF -> angleDepth = 0;
                default -> {}
            }
            if (bracketDepth + angleDepth > MAX_BRACKET_DEPTH) {
                throw createError(tokens.LT(1), "brackets nest deeper than the limit of " + MAX_BRACKET_DEPTH);
            }
            if (tokens.index() >= MAX_TOKEN_COUNT) {
                throw CqlException.invalid("The statement exceeds the limit of " + MAX_TOKEN_COUNT + " tokens");
            }
        }
        tokens.seek(0);
        return tokens;
    }

    private static String describeMismatch(Token token, IntervalSet expected) {
        String text = token.getText();
        if (token.getType() == CqlLexer.UNEXPECTED && (text.equals("'") || text.equals("\""))) {
            return "the quote " + text + " is not closed";
        }
        String found = token.getType() == Token.EOF
                ? "end of statement"
                : "'" + (text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text) + "'";
        if (expected.contains(CqlLexer.IDENTIFIER) && Identifiers.isReserved(token)) {
            return "unexpected " + found + ", a reserved word; as a name it needs double quotes";
        }
        // After lookahead, the set describes an earlier position than the token's.
        boolean isUseful = expected.size() <= MAX_SUGGESTION_COUNT && !expected.contains(token.getType());
        return "unexpected " + found + (isUseful ? "; expected " + expected.toString(CqlParser.VOCABULARY) : "");
    }
}
