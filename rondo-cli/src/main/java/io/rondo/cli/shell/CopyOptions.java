package io.rondo.cli.shell;

import io.rondo.cli.CommandException;
import io.rondo.cql.syntax.CopyStatement;
import java.nio.charset.Charset;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/**
 * The options of COPY.
 *
 * @param skippedLineCount lines before the header or the first row
 * @param escapesFormulas whether the file has {@link FormulaEscapes}
 * @param names the options that the statement sets
 */
record CopyOptions(
        CSVFormat format,
        Charset encoding,
        boolean hasHeader,
        int skippedLineCount,
        boolean overwrites,
        boolean escapesFormulas,
        Set<String> names) {
    private static final Set<String> IMPORT_OPTIONS =
            Set.of("header", "delimiter", "null", "encoding", "skiprows", "trim", "spreadsheet", "escape");
    private static final Set<String> EXPORT_OPTIONS =
            Set.of("header", "delimiter", "null", "encoding", "overwrite", "spreadsheet");

    static CopyOptions parse(CopyStatement statement) {
        Map<String, String> options = statement.options();
        Set<String> known = statement.isImport() ? IMPORT_OPTIONS : EXPORT_OPTIONS;
        if (!known.containsAll(options.keySet())) {
            throw new CommandException(
                    "the options of this COPY are " + new TreeSet<>(known) + ", but it has " + options.keySet());
        }
        try {
            // Quotes tell the empty string, and any text that equals the NULL option, from null.
            CSVFormat format = CSVFormat.DEFAULT
                    .builder()
                    .setDelimiter(options.getOrDefault("delimiter", ",").replace("\\t", "\t"))
                    .setNullString(options.getOrDefault("null", ""))
                    .setEscape(parseEscape(options.getOrDefault("escape", "")))
                    .setQuoteMode(QuoteMode.ALL_NON_NULL)
                    .setIgnoreEmptyLines(false)
                    .setIgnoreSurroundingSpaces(parseFlag(options, "trim", false))
                    .get();
            return new CopyOptions(
                    format,
                    Charset.forName(options.getOrDefault("encoding", "UTF-8")),
                    parseFlag(options, "header", true),
                    Integer.parseUnsignedInt(options.getOrDefault("skiprows", "0")),
                    parseFlag(options, "overwrite", false),
                    parseFlag(options, "spreadsheet", true),
                    options.keySet());
        } catch (IllegalArgumentException e) {
            throw new CommandException("invalid COPY options " + options + ": " + e.getMessage(), e);
        }
    }

    private static @Nullable Character parseEscape(String text) {
        if (text.length() > 1) {
            throw new IllegalArgumentException("escape must be one character, or '' for none");
        }
        return text.isEmpty() ? null : text.charAt(0);
    }

    private static boolean parseFlag(Map<String, String> options, String name, boolean defaultValue) {
        String text = options.getOrDefault(name, String.valueOf(defaultValue));
        if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
            throw new IllegalArgumentException(name + " must be true or false");
        }
        return Boolean.parseBoolean(text);
    }
}
