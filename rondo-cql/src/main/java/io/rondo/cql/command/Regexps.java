package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.rondo.cql.priority.LowPriorityThread;
import java.util.regex.MatchResult;

/**
 * Compiles the patterns of REGEXP constraints. Every replica must get the same result in bounded time, which rules out the backtracking
 * of {@code java.util.regex}.
 */
final class Regexps {
    /** Also bounds the recursion of a match. */
    private static final int MAX_PROGRAM_SIZE = 2500;

    /** Bounds the memory of the compilation, which copies the operand of each counted repetition. */
    private static final int MAX_EXPANDED_LENGTH = 100_000;

    /** Group 1 is present if the operand may contain another repetition. Group 2 is the highest count. */
    private static final java.util.regex.Pattern REPETITION =
            java.util.regex.Pattern.compile("(\\)|\\\\E)?\\{(?:\\d+,)?(\\d+),?}");

    private static final int MAX_CACHED_BYTES = 16 << 20;

    /** Commands of release 0.7.0 can carry one pattern in hundreds of {@link RowConstraints}. */
    private static final Cache<String, Pattern> CACHE = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CACHED_BYTES)
            .<String, Pattern>weigher((text, pattern) -> 2 * text.length() + estimateHeapBytes(pattern))
            .build();

    /** Lets a {@link LowPriorityThread} pause during a match. */
    private record PausingText(String text) implements CharSequence {
        @Override
        public int length() {
            return text.length();
        }

        @Override
        public char charAt(int index) {
            LowPriorityThread.pauseIfDue();
            return text.charAt(index);
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.subSequence(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }

    private Regexps() {}

    static Pattern compilePattern(String text) {
        return CACHE.get(text, Regexps::compileUncached);
    }

    /** Whether {@code pattern} matches all of {@code text}. */
    static boolean testMatch(Pattern pattern, String text) {
        return pattern.matcher(new PausingText(text)).matches();
    }

    static int estimateHeapBytes(Pattern pattern) {
        return 128 * pattern.programSize();
    }

    /** The work of {@link #compilePattern}, in the steps of a {@link StepCounter}. */
    static long estimateSteps(String text) {
        return new RegexpCost(text).getStepCount()
                + (long) Math.min(estimateCopyCount(text) * text.length(), MAX_EXPANDED_LENGTH);
    }

    private static Pattern compileUncached(String text) {
        if (new RegexpCost(text).isEndless()) {
            throw invalid(
                    "The regular expression '%.100s' ignores the case of a character from U+%X to U+%X, which is not supported; write its class as (?-i:[...]), or leave those out"
                            .formatted(text, RegexpCost.FIRST_UNFOLDABLE, RegexpCost.LAST_UNFOLDABLE));
        }
        try {
            Pattern pattern =
                    estimateCopyCount(text) * text.length() <= MAX_EXPANDED_LENGTH ? Pattern.compile(text) : null;
            if (pattern == null || pattern.programSize() > MAX_PROGRAM_SIZE) {
                throw invalid(
                        "The regular expression '%.100s' exceeds the limit of %d characters times repetitions, or of %d instructions; bound the length with LENGTH()"
                                .formatted(text, MAX_EXPANDED_LENGTH, MAX_PROGRAM_SIZE));
            }
            return pattern;
        } catch (PatternSyntaxException e) {
            throw invalid("'%.100s' is not a regular expression in the syntax of RE2: %s"
                    .formatted(text, e.getDescription()));
        }
    }

    /** An upper bound, which takes all repeated groups to be nested. */
    private static double estimateCopyCount(String text) {
        double groupCopyCount = 1;
        double atomCopyCount = 1;
        for (MatchResult repetition : REPETITION.matcher(text).results().toList()) {
            double count = Math.max(1, Double.parseDouble(repetition.group(2)));
            if (repetition.group(1) == null) {
                atomCopyCount = Math.max(atomCopyCount, count);
            } else {
                groupCopyCount *= count;
            }
        }
        return groupCopyCount * atomCopyCount;
    }
}
