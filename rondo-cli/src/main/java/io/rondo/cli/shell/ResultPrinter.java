package io.rondo.cli.shell;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.cql.ColumnDefinitions;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.rondo.cli.CommandException;
import io.rondo.cli.Table;
import java.io.PrintWriter;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints rows as tables or as JSON lines, holding a bounded number of them in memory. */
final class ResultPrinter {
    private static final int ROWS_PER_TABLE = 1000;
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    private final PrintWriter output;
    private final boolean printsJson;

    ResultPrinter(PrintWriter output, boolean printsJson) {
        this.output = output;
        this.printsJson = printsJson;
    }

    /** Keeps stored text from acting on the terminal. */
    static String escapeControls(String text) {
        return CONTROL_CHARACTER
                .matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(
                        match.group().equals("\n")
                                ? "\\n"
                                : "\\x%02x".formatted((int) match.group().charAt(0))));
    }

    void print(ResultSet result, boolean isDescription) {
        ColumnDefinitions columns = result.getColumnDefinitions();
        List<CellText> cells = CellText.forColumns(columns);
        String[] names = IntStream.range(0, columns.size())
                .mapToObj(index -> columns.get(index).getName().asInternal())
                .toArray(String[]::new);
        if (printsJson) {
            for (Row row : result) {
                output.println(toJson(row, names, cells));
                checkOutput();
            }
        } else if (isDescription && columns.contains("create_statement")) {
            for (Row row : result) {
                requireNonNull(row.getString("create_statement"))
                        .lines()
                        .map(ResultPrinter::escapeControls)
                        .forEach(output::println);
                output.println();
            }
        } else if (columns.size() > 0) {
            printTables(
                    result.iterator(),
                    Stream.of(names).map(ResultPrinter::escapeControls).toArray(String[]::new),
                    cells);
        }
        checkOutput();
    }

    /** Ends a long result whose reader has exited, and a script before its next statement. */
    private void checkOutput() {
        if (output.checkError()) {
            throw new CommandException("cannot write to standard output");
        }
    }

    private void printTables(Iterator<Row> rows, String[] names, List<CellText> cells) {
        long rowCount = 0;
        do {
            Table table = new Table(names);
            for (int tableRowCount = 0; tableRowCount < ROWS_PER_TABLE && rows.hasNext(); tableRowCount++, rowCount++) {
                Row row = rows.next();
                table.addRow(IntStream.range(0, names.length)
                        .mapToObj(index ->
                                escapeControls(String.valueOf(cells.get(index).format(row, index))))
                        .toArray());
            }
            table.print(output);
            output.println();
            checkOutput();
        } while (rows.hasNext());
        output.println("(" + rowCount + (rowCount == 1 ? " row)" : " rows)"));
    }

    private static ObjectNode toJson(Row row, String[] names, List<CellText> cells) {
        ObjectNode object = JsonNodeFactory.instance.objectNode();
        for (int index = 0; index < names.length; index++) {
            Object value = row.getObject(index);
            if (value instanceof Number || value instanceof Boolean) {
                object.putPOJO(names[index], value);
            } else {
                object.put(names[index], cells.get(index).format(row, index));
            }
        }
        return object;
    }
}
