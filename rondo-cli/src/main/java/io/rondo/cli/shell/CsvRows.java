package io.rondo.cli.shell;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import io.rondo.cli.CommandException;
import io.rondo.cql.CqlException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a CSV file as serialized values. Every error is a {@link CommandException} that names the line. */
final class CsvRows implements AutoCloseable {
    private static final char BYTE_ORDER_MARK = '\uFEFF';
    private static final String LAYOUT_HINT = "see the options HEADER, DELIMITER, SKIPROWS, ESCAPE and ENCODING";
    private static final Pattern BACKSLASH_ESCAPE = Pattern.compile("\\\\[\\\\\"]");

    private final Path file;
    private final CopyOptions options;
    private final CopyTarget target;
    private final BufferedReader reader;
    private final BufferedReader quotingReader;
    private final CsvQuoting quoting;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;
    private final List<ColumnMetadata> columns = new ArrayList<>();
    private final List<CellText> cells = new ArrayList<>();

    /** The field that holds each column. Other fields have no heading, and must be empty. */
    private final List<Integer> fieldIndexes = new ArrayList<>();

    /** The text of each column's heading, as a repeated header would have it. */
    private final List<String> headings = new ArrayList<>();

    private int headerFieldCount;
    private long lineNumber = 1;

    /** Whether the last record read has the quoting of an export, which marks it as literal data. */
    private boolean isQuoted;

    private boolean hasUnquotedRow;
    private @Nullable CommandException firstAmbiguity;

    CsvRows(Path file, CopyOptions options, CopyTarget target) throws IOException {
        this.file = file;
        this.options = options;
        this.target = target;
        reader = Files.newBufferedReader(file, options.encoding());
        quotingReader = Files.newBufferedReader(file, options.encoding());
        quoting = new CsvQuoting(quotingReader, options.format());
        parser = options.format().parse(reader);
        records = parser.iterator();
    }

    /** Reads up to the first row, and returns the columns in the order of each row's values. */
    List<ColumnMetadata> readHeader() {
        skipPreamble(reader);
        skipPreamble(quotingReader);
        if (options.hasHeader()) {
            CSVRecord header = readRecord();
            if (header == null) {
                throw createError("the file has no header");
            }
            if (header.size() > 1
                    && header.stream().skip(1).allMatch(field -> field != null && field.startsWith(" "))) {
                throw createError(
                        "a space follows each delimiter and would become part of text values; add WITH TRIM = true");
            }
            headerFieldCount = header.size();
            for (int index = 0; index < header.size(); index++) {
                if (!isEmpty(header.get(index))) {
                    addColumn(findColumn(unescapeFormula(header.get(index))), index, header.get(index));
                }
            }
        } else {
            target.columns()
                    .forEach(column ->
                            addColumn(column, columns.size(), column.getName().asInternal()));
        }
        if (!columns.containsAll(target.table().getPrimaryKey())) {
            throw createError("the columns must include the primary key ("
                    + CopyTarget.formatNames(target.table().getPrimaryKey()) + ")");
        }
        return columns;
    }

    /** The next row, or null at the end of the file. */
    @Nullable
    List<@Nullable ByteBuffer> readRow() {
        CSVRecord record = readRecord();
        if (record == null) {
            return null;
        }
        checkFieldCount(record);
        if (!isQuoted && headings.equals(fieldIndexes.stream().map(record::get).toList())) {
            throw createError("this row is a header; remove it, see the option HEADER, or quote it if it is data");
        }
        refuseAmbiguousEscapes(record);
        List<@Nullable ByteBuffer> values = new ArrayList<>(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            try {
                String field = record.get(fieldIndexes.get(index));
                CellText cell = cells.get(index);
                values.add(cell.parse(field != null && cell.isText() ? unescapeFormula(field) : field));
            } catch (CqlException e) {
                throw createError("column " + columns.get(index).getName() + ": " + e.getMessage());
            }
        }
        return values;
    }

    /** The line on which the last record read starts. */
    long getLineNumber() {
        return lineNumber;
    }

    CommandException createError(String message) {
        return new CommandException(file + ", line " + lineNumber + ": " + message);
    }

    @Override
    public void close() throws IOException {
        try (quotingReader) {
            parser.close();
        }
    }

    private String unescapeFormula(String field) {
        return options.escapesFormulas() ? FormulaEscapes.unescape(field) : field;
    }

    private void skipPreamble(BufferedReader source) {
        try {
            source.mark(1);
            if (source.read() != BYTE_ORDER_MARK) {
                source.reset();
            }
            int skippedCount = 0;
            while (skippedCount < options.skippedLineCount() && source.readLine() != null) {
                skippedCount++;
            }
        } catch (IOException e) {
            throw createReadError(e);
        }
    }

    private @Nullable CSVRecord readRecord() {
        try {
            while (true) {
                lineNumber = options.skippedLineCount() + parser.getCurrentLineNumber() + 1;
                if (!records.hasNext()) {
                    return null;
                }
                CSVRecord record = records.next();
                isQuoted = quoting.isFullyQuoted(record);
                if (!isEmptyRow(record)) {
                    return record;
                }
            }
        } catch (UncheckedIOException e) {
            throw createReadError(requireNonNull(e.getCause()));
        } catch (IOException e) {
            throw createReadError(e);
        }
    }

    /** Quoted blank text is a value wherever it can be a key. */
    private boolean isEmptyRow(CSVRecord record) {
        return record.stream().allMatch(isQuoted && hasTextKey() ? Objects::isNull : CsvRows::isEmpty);
    }

    private boolean hasTextKey() {
        int index = columns.indexOf(target.table().getPartitionKey().getFirst());
        return index >= 0 && cells.get(index).isText();
    }

    /** Only in an export is it known what a backslash or a leading apostrophe means. */
    private void refuseAmbiguousEscapes(CSVRecord record) {
        hasUnquotedRow |= !isQuoted;
        for (String field : record) {
            if (field != null && firstAmbiguity == null) {
                firstAmbiguity = findAmbiguity(field);
            }
        }
        if (hasUnquotedRow && firstAmbiguity != null) {
            throw firstAmbiguity;
        }
    }

    private @Nullable CommandException findAmbiguity(String field) {
        if (!options.names().contains("escape")
                && BACKSLASH_ESCAPE.matcher(field).find()) {
            return createError("a backslash may be text or an escape; add WITH ESCAPE = '\\' for a file from cqlsh,"
                    + " or WITH ESCAPE = '' to keep every backslash");
        }
        if (!options.names().contains("spreadsheet")
                && !FormulaEscapes.unescape(field).equals(field)) {
            return createError("a leading apostrophe may be text or an escape; add WITH SPREADSHEET = true for a file"
                    + " that comes from COPY TO, or WITH SPREADSHEET = false to keep every apostrophe");
        }
        return null;
    }

    private CommandException createReadError(IOException cause) {
        return cause instanceof CharacterCodingException
                ? new CommandException(file + " is not " + options.encoding()
                        + " text; name its encoding, as in WITH ENCODING = 'windows-1252' or 'UTF-16'")
                : createError(cause.getMessage() + "; " + LAYOUT_HINT);
    }

    private ColumnMetadata findColumn(String heading) {
        return Stream.concat(
                        target.columns().stream()
                                .filter(column -> column.getName().asInternal().equals(heading)),
                        target.columns().stream().filter(column -> isHeading(heading, column)))
                .findFirst()
                .orElseThrow(() -> createError("the heading '%.100s' is none of the columns (%s); %s"
                        .formatted(heading, CopyTarget.formatNames(target.columns()), suggestOption(heading))));
    }

    private static String suggestOption(String heading) {
        if (heading.contains("\t")) {
            return "the file seems to be separated by tabs; add WITH DELIMITER = '\\t'";
        }
        return heading.contains(";")
                ? "the file seems to be separated by semicolons; add WITH DELIMITER = ';'"
                : LAYOUT_HINT;
    }

    private void addColumn(ColumnMetadata column, int fieldIndex, String heading) {
        if (columns.contains(column)) {
            throw createError("column " + column.getName() + " occurs twice");
        }
        columns.add(column);
        cells.add(new CellText(column.getType(), target.table().getPrimaryKey().contains(column)));
        fieldIndexes.add(fieldIndex);
        headings.add(heading);
    }

    /** An unquoted delimiter shifts the later values, so even an empty last field needs one in the header. */
    private void checkFieldCount(CSVRecord record) {
        int expectedCount = fieldIndexes.getLast() + 1;
        if ((record.size() != expectedCount && record.size() != headerFieldCount)
                || (record.size() > columns.size() && hasUnexpectedField(record))) {
            String advice = record.size() > expectedCount
                    ? "quote values that contain the delimiter, remove trailing delimiters, or "
                    : "";
            throw createError(
                    "expected " + expectedCount + " fields, but found " + record.size() + "; " + advice + LAYOUT_HINT);
        }
    }

    private boolean hasUnexpectedField(CSVRecord record) {
        return IntStream.range(0, record.size())
                .anyMatch(index -> !fieldIndexes.contains(index) && !isEmpty(record.get(index)));
    }

    private static boolean isHeading(@Nullable String field, ColumnMetadata column) {
        return field != null && field.strip().equalsIgnoreCase(column.getName().asInternal());
    }

    private static boolean isEmpty(@Nullable String field) {
        return field == null || field.isBlank();
    }
}
