package io.rondo.cql.command;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Predicts the work of RE2/J's parser, which cannot be interrupted. It folds the case of a range one code point at a time, and never
 * finishes for some of them. The prediction for an invalid pattern covers the part before its error.
 */
final class RegexpCost {
    /** RE2/J's tables lack these Cyrillic letters, so the cycle of case variants that the JDK gives it never returns to them. */
    static final int FIRST_UNFOLDABLE = 0x1C80;

    static final int LAST_UNFOLDABLE = 0x1C88;

    /** RE2/J folds only the code points from the first to the last, and none of a range that has them all. */
    private static final int FIRST_FOLDED = 0x41;

    private static final int LAST_FOLDED = 0x1044F;

    private static final int FOLDS_PER_STEP = 2;
    private static final int STEPS_PER_CHARACTER = 100;
    private static final int STEPS_PER_UNICODE_CLASS = 2000;

    /** An alternation merges its classes again for each further one. */
    private static final int STEPS_PER_UNICODE_CLASS_PAIR = 100;

    private static final Pattern FLAGS = Pattern.compile("\\(\\?([imsU]*)(?:-([imsU]*))?([:)])");
    private static final Pattern QUOTATION = Pattern.compile("\\\\Q(.*?)(?:\\\\E|\\z)", Pattern.DOTALL);
    private static final Pattern UNICODE_CLASS = Pattern.compile("\\\\[pP](?:\\{[^}]*}|.)", Pattern.DOTALL);
    private static final Pattern ASCII_CLASS = Pattern.compile("\\\\[dDsSwW]|\\[:\\^?[a-z]+:]");
    private static final Pattern CLASS_START = Pattern.compile("\\[\\^?");
    private static final Pattern RANGE_DASH = Pattern.compile("-(?=[^]])");
    private static final Pattern CHARACTER = Pattern.compile(
            "\\\\x\\{0*(\\p{XDigit}{1,6})}|\\\\x(\\p{XDigit}{2})|\\\\([0-7]{1,3})|\\\\(.)|(.)", Pattern.DOTALL);

    private final String text;
    private final Matcher token;
    private int offset;
    private boolean foldsCase;
    private long foldCount;
    private long unicodeClassCount;
    private boolean isEndless;

    RegexpCost(String text) {
        this.text = text;
        token = CHARACTER.matcher(text);
        Deque<Boolean> outerModes = new ArrayDeque<>();
        while (offset < text.length()) {
            if (tryRead(FLAGS)) {
                if (token.group(3).equals(":")) {
                    outerModes.push(foldsCase);
                }
                foldsCase = (foldsCase || token.group(1).contains("i"))
                        && (token.group(2) == null || !token.group(2).contains("i"));
            } else if (tryRead(QUOTATION)) {
                token.group(1).codePoints().forEach(codePoint -> addRange(codePoint, codePoint));
            } else if (tryRead(CLASS_START)) {
                readClass();
            } else if (!tryReadUnicodeClass()) {
                if (text.charAt(offset) == '(') {
                    outerModes.push(foldsCase);
                } else if (text.charAt(offset) == ')' && !outerModes.isEmpty()) {
                    foldsCase = outerModes.pop();
                }
                int codePoint = readCharacter();
                addRange(codePoint, codePoint);
            }
        }
    }

    /** Whether the parser would fold a code point from {@link #FIRST_UNFOLDABLE} to {@link #LAST_UNFOLDABLE}. */
    boolean isEndless() {
        return isEndless;
    }

    /** In the steps of a {@link StepCounter}. */
    long getStepCount() {
        return (1L + text.length()) * STEPS_PER_CHARACTER
                + foldCount / FOLDS_PER_STEP
                + unicodeClassCount * (STEPS_PER_UNICODE_CLASS + unicodeClassCount * STEPS_PER_UNICODE_CLASS_PAIR);
    }

    /** A bracket in the first position is a member. */
    private void readClass() {
        for (int startOffset = offset; offset < text.length(); ) {
            if (text.charAt(offset) == ']' && offset > startOffset) {
                offset++;
                return;
            }
            if (!tryRead(ASCII_CLASS) && !tryReadUnicodeClass()) {
                int first = readCharacter();
                addRange(first, tryRead(RANGE_DASH) ? readCharacter() : first);
            }
        }
    }

    private boolean tryReadUnicodeClass() {
        boolean isRead = tryRead(UNICODE_CLASS);
        unicodeClassCount += isRead ? 1 : 0;
        return isRead;
    }

    /** An escaped ASCII letter stands for a control character or an assertion, and gives 0. */
    private int readCharacter() {
        tryRead(CHARACTER);
        if (token.group(1) != null || token.group(2) != null) {
            return Integer.parseInt(token.group(token.group(1) != null ? 1 : 2), 16);
        }
        if (token.group(3) != null) {
            return Integer.parseInt(token.group(3), 8);
        }
        if (token.group(4) != null) {
            return token.group(4).matches("[a-zA-Z]") ? 0 : token.group(4).codePointAt(0);
        }
        return token.group(5).codePointAt(0);
    }

    private void addRange(int first, int last) {
        if (foldsCase && (first > FIRST_FOLDED || last < LAST_FOLDED)) {
            foldCount += Math.max(0, Math.min(last, LAST_FOLDED) - Math.max(first, FIRST_FOLDED) + 1);
            isEndless |= first <= LAST_UNFOLDABLE && last >= FIRST_UNFOLDABLE;
        }
    }

    private boolean tryRead(Pattern pattern) {
        boolean isFound =
                token.usePattern(pattern).region(offset, text.length()).lookingAt();
        offset = isFound ? token.end() : offset;
        return isFound;
    }
}
