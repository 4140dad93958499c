package io.rondo.cli.shell;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.ColumnDefinition;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import io.rondo.cli.CommandException;
import io.rondo.cql.syntax.CopyStatement;
import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;

/** {@code COPY TO}. The file appears only once it is complete. */
final class CsvExport {
    private final CqlSession session;
    private final CopyOptions options;
    private final CopyTarget target;
    private final List<String> columnNames;
    private final Path file;
    private final PrintWriter messages;
    private long escapedCount;

    CsvExport(CqlSession session, CopyStatement statement, PrintWriter messages) {
        this.session = session;
        this.messages = messages;
        options = CopyOptions.parse(statement);
        target = CopyTarget.resolve(session, statement);
        columnNames = statement.columns().isEmpty() ? readColumnNames(session, target) : statement.columns();
        file = Path.of(statement.file()).toAbsolutePath();
    }

    void run() throws IOException {
        if (DurableFiles.exists(file) && !(options.overwrites() && Files.isRegularFile(file))) {
            throw new CommandException(file + " exists; WITH OVERWRITE = true replaces a regular file");
        }
        Path directory = requireNonNull(file.getParent());
        if (!Files.isDirectory(directory)) {
            throw new CommandException("the directory " + directory + " does not exist");
        }
        Path partialFile = Files.createTempFile(directory, "copy-", ".partial");
        try {
            CopyProgress progress = new CopyProgress("Exported", messages);
            try (CSVPrinter printer = options.format().print(partialFile, options.encoding())) {
                writeTable(printer, progress);
            }
            DurableFiles.move(partialFile, file);
            progress.report();
        } catch (CharacterCodingException e) {
            throw new CommandException(
                    "the table has text that the encoding " + options.encoding() + " cannot represent", e);
        } finally {
            Files.deleteIfExists(partialFile);
        }
        if (escapedCount > 0) {
            messages.println(
                    escapedCount + " text values have a leading ' so that a spreadsheet does not run them as formulas."
                            + " COPY FROM removes it; for other programs, export WITH SPREADSHEET = false");
        }
    }

    /** A read uses the current definition of the table, whereas the driver's metadata comes from a node that may lag. */
    private static List<String> readColumnNames(CqlSession session, CopyTarget target) {
        ResultSet rows = new TableScan(session, target, List.of()).next();
        return StreamSupport.stream(rows.getColumnDefinitions().spliterator(), false)
                .map(column -> column.getName().asInternal())
                .toList();
    }

    private void writeTable(CSVPrinter printer, CopyProgress progress) throws IOException {
        if (options.hasHeader()) {
            // Unlike a row, the header is unquoted, so that an import finds the second header of concatenated files.
            CSVFormat headerFormat =
                    options.format().builder().setQuoteMode(QuoteMode.MINIMAL).get();
            headerFormat.printRecord(
                    printer.getOut(),
                    columnNames.stream().map(this::escapeFormula).toArray());
        }
        for (TableScan scan = new TableScan(session, target, columnNames); scan.hasNext(); ) {
            writeRows(scan.next(), printer, progress);
        }
    }

    private void writeRows(ResultSet rows, CSVPrinter printer, CopyProgress progress) throws IOException {
        Set<CqlIdentifier> keyNames = target.table().getPartitionKey().stream()
                .map(ColumnMetadata::getName)
                .collect(Collectors.toSet());
        for (Row row : rows) {
            for (int index = 0; index < row.size(); index++) {
                // A schema change can give a later page other types.
                ColumnDefinition column = row.getColumnDefinitions().get(index);
                CellText cell = new CellText(column.getType(), keyNames.contains(column.getName()));
                String text = cell.formatForExport(row.getBytesUnsafe(index));
                printer.print(text != null && cell.isText() ? escapeFormula(text) : text);
            }
            printer.println();
            progress.addRow();
        }
    }

    private String escapeFormula(String text) {
        String escaped = options.escapesFormulas() ? FormulaEscapes.escape(text) : text;
        escapedCount += escaped.length() - text.length();
        return escaped;
    }
}
