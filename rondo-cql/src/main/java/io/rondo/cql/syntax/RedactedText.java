package io.rondo.cql.syntax;

import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.TokenStream;

/** The text of a statement as statistics and logs show it: without constants and comments, on one line, and of bounded length. */
final class RedactedText {
    private static final int MAX_LENGTH = 1024;
    /** After one of these characters, a minus is the sign of a constant. */
    private static final String OPERAND_PREFIXES = "=<>([{,:+*/%";

    private RedactedText() {}

    static String formatTokens(TokenStream tokens) {
        StringBuilder text = new StringBuilder();
        for (int index = 0; tokens.get(index).getType() != Token.EOF && text.length() <= MAX_LENGTH; index++) {
            Token token = tokens.get(index);
            if (index > 0 && token.getStartIndex() > tokens.get(index - 1).getStopIndex() + 1) {
                text.append(' ');
            }
            if (isConstant(token)) {
                text.append('?');
            } else if (token.getType() == CqlLexer.QUOTED_IDENTIFIER) {
                text.append(token.getText().replaceAll("\\p{Cc}", " "));
            } else if (token.getType() != CqlLexer.SEMICOLON && !isSign(tokens, index)) {
                text.append(token.getText());
            }
        }
        return text.length() > MAX_LENGTH
                ? text.substring(0, MAX_LENGTH) + "..."
                : text.toString().strip();
    }

    private static boolean isSign(TokenStream tokens, int index) {
        if (tokens.get(index).getType() != CqlLexer.MINUS || !isConstant(tokens.get(index + 1))) {
            return false;
        }
        String previous = tokens.get(index - 1).getText();
        return OPERAND_PREFIXES.indexOf(previous.charAt(previous.length() - 1)) >= 0;
    }

    private static boolean isConstant(Token token) {
        return switch (token.getType()) {
            case CqlLexer.STRING, CqlLexer.INTEGER, CqlLexer.FLOAT, CqlLexer.NAN, CqlLexer.INFINITY -> true;
            case CqlLexer.BOOLEAN, CqlLexer.UUID, CqlLexer.BLOB, CqlLexer.DURATION -> true;
            default -> false;
        };
    }
}
