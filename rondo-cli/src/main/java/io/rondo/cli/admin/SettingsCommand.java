package io.rondo.cli.admin;

import io.rondo.cli.Table;
import io.rondo.cli.api.AdminClient;
import io.rondo.server.admin.PolicyStatus;
import io.rondo.server.admin.SettingsRequest;
import io.rondo.server.format.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Shows and changes the settings that need no restart. */
@Command(
        name = "settings",
        description = {
            "Shows the thresholds and rates that change without a restart, or sets them for all nodes.",
            "A value overrides each node's configuration, also after a restart, until it is reset."
        })
final class SettingsCommand implements Callable<Integer> {
    @Mixin
    private AdminCommand.Target target;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Such as slow_request_ms=50.")
    private Map<String, String> values = new LinkedHashMap<>();

    @Option(names = "--reset", paramLabel = "KEY", description = "Return to each node's own configuration.")
    private List<String> resetKeys = new ArrayList<>();

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        AdminClient client = target.createClient();
        if (!values.isEmpty() || !resetKeys.isEmpty()) {
            client.runOperation(target.getAddress(), "settings", new SettingsRequest(values, resetKeys));
        }
        PolicyStatus status = client.sendQuery(target.getAddress(), "policy", PolicyStatus.class);
        if (target.isJson()) {
            spec.commandLine().getOut().println(Json.format(status));
        } else {
            Table table = new Table("KEY", "VALUE", "SOURCE");
            status.settings()
                    .forEach((key, value) ->
                            table.addRow(key, value, status.overrides().containsKey(key) ? "cluster" : "node"));
            table.print(spec.commandLine().getOut());
        }
        return CommandLine.ExitCode.OK;
    }
}
