package io.rondo.cli.shell;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rondo.cli.CommandException;
import io.rondo.cql.syntax.Script;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.reader.impl.history.DefaultHistory;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** The interactive loop, with line editing, history and completion. */
final class Prompt {
    private final Shell shell;
    private final CqlSession session;
    private final PrintWriter errors;

    Prompt(Shell shell, CqlSession session, PrintWriter errors) {
        this.shell = shell;
        this.session = session;
        this.errors = errors;
    }

    void run() throws IOException {
        try (Terminal terminal = TerminalBuilder.builder().build()) {
            LineReader reader = LineReaderBuilder.builder()
                    .terminal(terminal)
                    .parser(new StatementLineParser())
                    .completer(new SchemaCompleter(session))
                    .history(new PasswordFreeHistory())
                    .variable(LineReader.HISTORY_FILE, Path.of(System.getProperty("user.home"), ".rondo_history"))
                    .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P > ")
                    .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
                    .option(LineReader.Option.CASE_INSENSITIVE, true)
                    .build();
            errors.println("Connected. Type HELP for help, and EXIT or Ctrl-D to leave.");
            boolean isRunning = true;
            while (isRunning) {
                isRunning = readAndRun(reader);
            }
        }
    }

    private boolean readAndRun(LineReader reader) {
        try {
            String keyspace =
                    session.getKeyspace().map(name -> ":" + name.asInternal()).orElse("");
            return shell.runScript(reader.readLine("rondo" + keyspace + "> "));
        } catch (CommandException e) {
            errors.println("Error: " + e.getMessage());
            return true;
        } catch (UserInterruptException e) {
            return true;
        } catch (EndOfFileException e) {
            return false;
        }
    }

    /** Asks for another line until the statement is complete. CQL has no backslash escapes. */
    private static final class StatementLineParser extends DefaultParser {
        StatementLineParser() {
            setEscapeChars(null);
            setQuoteChars(new char[0]);
        }

        @Override
        public ParsedLine parse(String line, int cursor, ParseContext context) {
            if (context == ParseContext.ACCEPT_LINE && !Script.split(line).isComplete()) {
                throw new EOFError(-1, -1, "The statement has no final semicolon");
            }
            return super.parse(line, cursor, context);
        }

        @Override
        public boolean isDelimiterChar(CharSequence buffer, int index) {
            return "(),;=<>".indexOf(buffer.charAt(index)) >= 0 || super.isDelimiterChar(buffer, index);
        }
    }

    private static final class PasswordFreeHistory extends DefaultHistory {
        @Override
        public void add(Instant time, String line) {
            if (!line.toLowerCase(Locale.ROOT).contains("password")) {
                super.add(time, line);
            }
        }
    }
}
