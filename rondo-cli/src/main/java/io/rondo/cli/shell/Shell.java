package io.rondo.cli.shell;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import io.rondo.cli.CommandException;
import io.rondo.cql.CqlException;
import io.rondo.cql.syntax.CopyStatement;
import io.rondo.cql.syntax.Script;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Locale;

/** Runs statements and the shell's own commands. */
final class Shell {
    static final String HELP = """
            Statements end with a semicolon. Besides CQL, the shell accepts:
              COPY table [(columns)] FROM 'file.csv' [WITH option = value AND ...]
              COPY table [(columns)] TO 'file.csv' [WITH option = value AND ...]
              HELP
              EXIT
            COPY options: HEADER (true), DELIMITER (','), NULL (''), ENCODING ('UTF-8'), SPREADSHEET (true);
            for FROM, SKIPROWS (0) and TRIM (false);
            for TO, OVERWRITE (false).""";

    private final CqlSession session;
    private final ResultPrinter printer;
    private final PrintWriter output;
    private final PrintWriter errors;

    Shell(CqlSession session, ResultPrinter printer, PrintWriter output, PrintWriter errors) {
        this.session = session;
        this.printer = printer;
        this.output = output;
        this.errors = errors;
    }

    /** Runs statements up to the first failure, which it throws as a {@link CommandException}. Returns false after EXIT. */
    boolean runScript(String text) {
        List<Script.Part> parts = Script.split(text).parts();
        for (Script.Part part : parts) {
            if (part.firstWord().equals("exit") || part.firstWord().equals("quit")) {
                return false;
            }
            try {
                runStatement(part);
            } catch (DriverException | CqlException | CommandException | IOException e) {
                String position = parts.size() > 1 ? "statement at line " + part.lineNumber() + ": " : "";
                throw new CommandException(
                        position
                                + ResultPrinter.escapeControls(
                                        e instanceof FileSystemException
                                                ? e.toString()
                                                : String.valueOf(e.getMessage())),
                        e);
            } finally {
                output.flush();
            }
        }
        return true;
    }

    private void runStatement(Script.Part part) throws IOException {
        switch (part.firstWord()) {
            case "help" -> output.println(HELP);
            case "capture", "consistency", "expand", "login", "paging", "serial", "show", "source", "tracing" ->
                throw new CommandException(part.firstWord().toUpperCase(Locale.ROOT)
                        + " is a command of cqlsh, not CQL; remove it, or see HELP for this shell's commands");
            case "copy" -> {
                CopyStatement statement = CopyStatement.parse(part.text());
                if (statement.isImport()) {
                    new CsvImport(session, statement, errors).run();
                } else {
                    new CsvExport(session, statement, errors).run();
                }
            }
            default -> {
                ResultSet result = session.execute(part.text());
                result.getExecutionInfo()
                        .getWarnings()
                        .forEach(warning -> errors.println("Warning: " + ResultPrinter.escapeControls(warning)));
                printer.print(result, part.firstWord().startsWith("desc"));
            }
        }
    }
}
