package io.rondo.cli.shell;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.cql.ColumnDefinitions;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.rondo.cli.CommandException;
import io.rondo.cli.Table;
import io.rondo.cql.type.Json;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
        if (printsJson) {
            for (Row row : result) {
                output.println(Json.escapeControls(toJson(row).toString()));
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
            printTables(result);
        }
        checkOutput();
    }

    /** Ends a long result whose reader has exited, and a script before its next statement. */
    private void checkOutput() {
        if (output.checkError()) {
            throw new CommandException("cannot write to standard output");
        }
    }

    /** A schema change can give a later page other columns, which start a new table. */
    private void printTables(ResultSet result) {
        List<String> names = getNames(result.getColumnDefinitions());
        List<Row> rows = new ArrayList<>();
        long rowCount = 0;
        for (Row row : result) {
            List<String> rowNames = getNames(row.getColumnDefinitions());
            if (rows.size() == ROWS_PER_TABLE || (!rows.isEmpty() && !rowNames.equals(names))) {
                printTable(names, rows);
                rows.clear();
            }
            names = rowNames;
            rows.add(row);
            rowCount++;
        }
        printTable(names, rows);
        output.println("(" + rowCount + (rowCount == 1 ? " row)" : " rows)"));
    }

    private void printTable(List<String> names, List<Row> rows) {
        Table table =
                new Table(names.stream().map(ResultPrinter::escapeControls).toArray(String[]::new));
        for (Row row : rows) {
            table.addRow(IntStream.range(0, names.size())
                    .mapToObj(index -> escapeControls(String.valueOf(formatCell(row, index))))
                    .toArray());
        }
        table.print(output);
        output.println();
        checkOutput();
    }

    private static ObjectNode toJson(Row row) {
        List<String> names = getNames(row.getColumnDefinitions());
        ObjectNode object = JsonNodeFactory.instance.objectNode();
        for (int index = 0; index < names.size(); index++) {
            Object value = row.getObject(index);
            if (value instanceof Number || value instanceof Boolean) {
                object.putPOJO(names.get(index), value);
            } else {
                object.put(names.get(index), formatCell(row, index));
            }
        }
        return object;
    }

    private static List<String> getNames(ColumnDefinitions columns) {
        return IntStream.range(0, columns.size())
                .mapToObj(index -> columns.get(index).getName().asInternal())
                .toList();
    }

    private static @Nullable String formatCell(Row row, int index) {
        return new CellText(row.getType(index)).format(row, index);
    }
}
