package io.rondo.cli;

import static java.util.Objects.requireNonNull;

import io.rondo.cli.admin.AdminCommand;
import io.rondo.cli.bench.BenchCommand;
import io.rondo.cli.bench.MergeCommand;
import io.rondo.cli.cluster.ClusterCommand;
import io.rondo.cli.migrate.MigrateCommand;
import io.rondo.cli.shell.ShellCommand;
import io.rondo.cli.verify.VerifyCommand;
import io.rondo.server.config.ConfigException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.security.Security;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/rondo}. */
@Command(
        name = "rondo",
        description = "A leaderless wide-column store with one-round-trip compare-and-set.",
        version = "rondo 0.8.0-dev",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = ScopeType.INHERIT,
        usageHelpAutoWidth = true)
public final class RondoCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            BenchCommand.class,
            MergeCommand.class,
            VerifyCommand.class,
            SimulateCommand.class,
            ChangesCommand.class,
            DemoCommand.class,
            ShellCommand.class,
            NodeCommand.class,
            ClusterCommand.class,
            AdminCommand.class,
            MigrateCommand.class,
            CommandLine.HelpCommand.class);

    private RondoCommand() {}

    public static void main(String[] arguments) {
        // The JVM would otherwise keep the old address of a node that has moved for 30 s, and refuse its certificate.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        // Unlike picocli's default writer, this one reports the errors of System.out.
        PrintWriter output = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
        int exitCode =
                createCommandLine(selectSubcommands(arguments)).setOut(output).execute(arguments);
        if (exitCode == CommandLine.ExitCode.OK && output.checkError()) {
            System.err.println("rondo: cannot write to standard output");
            exitCode = CommandLine.ExitCode.SOFTWARE;
        }
        System.exit(exitCode);
    }

    /** A parser for one invocation. Tests and commands use it to run another command in this process. */
    public static CommandLine createCommandLine() {
        return createCommandLine(SUBCOMMANDS);
    }

    /** The subcommand that {@code arguments} names, or else all. Reflection on all of them takes 0.4 s of processor time. */
    private static List<Class<?>> selectSubcommands(String[] arguments) {
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && requireNonNull(type.getAnnotation(Command.class))
                                .name()
                                .equals(arguments[0]))
                .toList();
        return named.isEmpty() || named.contains(CommandLine.HelpCommand.class) ? SUBCOMMANDS : named;
    }

    private static CommandLine createCommandLine(List<Class<?>> subcommands) {
        CommandLine commandLine = new CommandLine(new RondoCommand());
        subcommands.forEach(commandLine::addSubcommand);
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionExceptionHandler(RondoCommand::reportFailure);
    }

    /** Prints one line for a failure of the input or the environment, and a stack trace for a defect. */
    private static int reportFailure(Exception exception, CommandLine command, ParseResult parseResult)
            throws Exception {
        String message = switch (exception) {
            case CommandException failure -> failure.getMessage();
            case ConfigException failure -> failure.getMessage();
            case NoSuchFileException failure -> failure.getMessage() + ": no such file or directory";
            case AccessDeniedException failure -> failure.getMessage() + ": permission denied";
            case FileSystemException failure -> failure.toString();
            case IOException failure -> failure.getMessage();
            case UncheckedIOException failure -> failure.getMessage();
            default -> throw exception;
        };
        command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + message);
        return CommandLine.ExitCode.SOFTWARE;
    }
}
