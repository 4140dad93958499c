package io.rondo.cli.admin;

import io.rondo.cli.CommandException;
import io.rondo.cql.activity.NodeActivity.KillResult;
import io.rondo.server.admin.ActivityService;
import io.rondo.server.format.Json;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Ends a running read, or the connections of a client. */
@Command(
        name = "kill",
        description = "Ends a running SELECT, or closes a client's connections, on any node. Writes run to their end.")
final class KillCommand implements Callable<Integer> {
    @Mixin
    private AdminCommand.Target target;

    @Option(
            names = "--request",
            paramLabel = "ID",
            description = "From 'rondo admin top', or thread_id in system_views.queries.")
    private @Nullable String requestId;

    @Option(
            names = "--client",
            paramLabel = "ADDRESS[:PORT]",
            description = "As in 'rondo admin top'. A driver will reconnect.")
    private @Nullable String clientAddress;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        String name = requestId == null ? clientAddress : requestId;
        if (name == null || (requestId != null && clientAddress != null)) {
            throw new CommandException("pass either --request or --client");
        }
        NodeAnswers<KillResult> answers = NodeAnswers.askAllNodes(
                target, "kill", new ActivityService.KillRequest(name, requestId == null), KillResult.class);
        KillResult total = new KillResult(
                answers.answers().stream()
                        .mapToInt(KillResult::killedRequestCount)
                        .sum(),
                answers.answers().stream()
                        .mapToInt(KillResult::refusedRequestCount)
                        .sum(),
                answers.answers().stream()
                        .mapToInt(KillResult::closedConnectionCount)
                        .sum());
        spec.commandLine()
                .getOut()
                .println(
                        target.isJson()
                                ? Json.format(total)
                                : "Killed reads: %d. Closed connections: %d."
                                        .formatted(total.killedRequestCount(), total.closedConnectionCount()));
        answers.checkComplete();
        if (total.killedRequestCount() + total.closedConnectionCount() == 0) {
            throw new CommandException(
                    total.refusedRequestCount() > 0
                            ? "request " + name + " is not a SELECT, so it runs to its end"
                            : "no node has a running request or a client '" + name + "'");
        }
        return CommandLine.ExitCode.OK;
    }
}
