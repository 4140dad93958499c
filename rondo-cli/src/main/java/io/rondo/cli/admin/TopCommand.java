package io.rondo.cli.admin;

import io.rondo.cli.CommandException;
import io.rondo.cli.Table;
import io.rondo.cql.activity.TopReport;
import io.rondo.server.admin.ActivityService;
import io.rondo.server.format.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Names the causes of a cluster's load. */
@Command(
        name = "top",
        description = {
            "Samples all nodes, and shows the most expensive statements, partitions and clients, and the longest running requests.",
            "COST is estimated CPU time in ms a second, and ACTIVE the average number of running requests."
        })
final class TopCommand implements Callable<Integer> {
    /** Each node reports more entries than are shown, because a sum over all nodes can exceed entries that lead on each. */
    private static final int MIN_NODE_LIMIT = 100;

    @Mixin
    private AdminCommand.Target target;

    @Option(names = "--seconds", description = "How long to sample.")
    private int seconds = 3;

    @Option(names = "--limit", description = "The number of rows in each list.")
    private int limit = 10;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        NodeAnswers<TopReport> answers = NodeAnswers.askAllNodes(target, "top", createRequest(), TopReport.class);
        TopReport report = TopReport.mergeReports(answers.answers(), limit);
        PrintWriter output = spec.commandLine().getOut();
        if (target.isJson()) {
            output.println(Json.format(report));
        } else {
            printEntries(
                    "Statements",
                    report.statements(),
                    List.of("TABLE", "MAIN_CLIENT", "STATEMENT"),
                    entry -> List.of(entry.table(), entry.client(), entry.statement()));
            printEntries(
                    "Partitions",
                    report.partitions(),
                    List.of("TABLE", "KEY", "MAIN_CLIENT"),
                    entry -> List.of(entry.table(), entry.key(), entry.client()));
            printEntries(
                    "Clients",
                    report.clients(),
                    List.of("CLIENT", "ROLE", "MAIN_TABLE", "MAIN_KEY", "MAIN_STATEMENT"),
                    entry -> List.of(entry.client(), entry.role(), entry.table(), entry.key(), entry.statement()));
            printEntries(
                    "Highest cost for each request",
                    report.expensiveRequests(),
                    List.of("CLIENT", "TABLE", "KEY", "STATEMENT"),
                    entry -> List.of(entry.client(), entry.table(), entry.key(), entry.statement()));
            Table table = new Table("ID", "RUNNING_MS", "CLIENT", "STATEMENT");
            report.runningRequests()
                    .forEach(request -> table.addRow(
                            request.id(), request.runningMicros() / 1000, request.client(), request.statement()));
            output.println("Running requests");
            table.print(output);
        }
        answers.checkComplete();
        return CommandLine.ExitCode.OK;
    }

    private ActivityService.TopRequest createRequest() {
        try {
            return new ActivityService.TopRequest(seconds, limit < 1 ? limit : Math.max(limit, MIN_NODE_LIMIT));
        } catch (IllegalArgumentException e) {
            throw new CommandException("invalid option: " + e.getMessage(), e);
        }
    }

    private void printEntries(
            String title,
            List<TopReport.Entry> entries,
            List<String> headings,
            Function<TopReport.Entry, List<String>> getCells) {
        Table table = new Table(Stream.concat(Stream.of("COST", "REQUESTS/S", "ACTIVE"), headings.stream())
                .toArray(String[]::new));
        for (TopReport.Entry entry : entries) {
            Stream<String> figures = Stream.of(
                            entry.costMillisPerSecond(), entry.requestsPerSecond(), entry.activeCount())
                    .map("%.1f"::formatted);
            table.addRow(Stream.concat(figures, getCells.apply(entry).stream()).toArray());
        }
        PrintWriter output = spec.commandLine().getOut();
        output.println(title);
        table.print(output);
        output.println();
    }
}
