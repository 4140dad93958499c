package io.rondo.cli.shell;

import java.util.regex.Pattern;

/**
 * Keeps a spreadsheet from evaluating exported text, with a leading apostrophe. Text that already has apostrophes before a
 * formula gets one more, so that {@link #unescape} restores every value exactly.
 */
final class FormulaEscapes {
    private static final Pattern FORMULA = Pattern.compile("'*+\\s*+[-+=@]");

    private FormulaEscapes() {}

    static String escape(String text) {
        return FORMULA.matcher(text).lookingAt() ? "'" + text : text;
    }

    static String unescape(String text) {
        return text.startsWith("'") && FORMULA.matcher(text).lookingAt() ? text.substring(1) : text;
    }
}
