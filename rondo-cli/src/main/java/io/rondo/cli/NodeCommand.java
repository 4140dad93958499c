package io.rondo.cli;

import io.rondo.server.RepeatedDamageException;
import io.rondo.server.Server;
import io.rondo.server.config.ConfigValues;
import io.rondo.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The production entry point. */
@Command(name = "node", description = "Runs one node in the foreground. Flags override the configuration file.")
public final class NodeCommand implements Callable<Integer> {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeCommand.class);

    @Option(names = "--config", paramLabel = "FILE", description = "A YAML file; see docs/configuration.md.")
    private @Nullable Path configFile;

    @Option(names = "--address", description = "The address for clients and peers. Default: 127.0.0.1.")
    private @Nullable String address;

    @Option(names = "--zone", description = "The failure domain. A range has one replica in each zone.")
    private @Nullable String zone;

    @Option(
            names = "--datacenter",
            description = "The name that drivers see. Of several, each has one replica. Default: dc1.")
    private @Nullable String datacenter;

    @Option(
            names = {"--data-directory", "--data-dir"},
            paramLabel = "DIRECTORY",
            description = "Created if it is missing.")
    private @Nullable String dataDirectory;

    @Option(names = "--seeds", paramLabel = "HOST,...", description = "Members through which an empty node joins.")
    private @Nullable String seeds;

    @Option(names = "--tls-directory", paramLabel = "DIRECTORY", description = "From 'rondo admin certificates'.")
    private @Nullable String tlsDirectory;

    @Option(names = "--insecure", description = "Allow an address beyond loopback without TLS and login.")
    private boolean isInsecure;

    @Option(
            names = "--fault-file",
            paramLabel = "FILE",
            description = "Inject the faults in this file. For tests only.")
    private @Nullable String faultFile;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Any key of the configuration file.")
    private Map<String, String> settings = new LinkedHashMap<>();

    private volatile int failureExitCode = CommandLine.ExitCode.SOFTWARE;

    @Override
    public Integer call() throws IOException, InterruptedException {

        Server server = new Server(loadConfig());
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(server), "shutdown"));
        try {
            server.run();
            return CommandLine.ExitCode.OK;
        } catch (RepeatedDamageException e) {
            LOGGER.error(
                    "Stopping, because data_directory is invalid again after a quarantine; check the disk",
                    e.getCause());
            failureExitCode = RepeatedDamageException.EXIT_CODE;
            return failureExitCode;
        } catch (CompletionException e) {
            LOGGER.error("Stopping after a fatal error", e.getCause());
            return CommandLine.ExitCode.SOFTWARE;
        }
    }

    private NodeConfig loadConfig() throws IOException {
        ConfigValues values = new ConfigValues();
        if (configFile != null) {
            values.load(configFile);
        }
        settings.forEach(values::override);
        overrideIfSet(values, "address", address);
        overrideIfSet(values, "zone", zone);
        overrideIfSet(values, "datacenter", datacenter);
        overrideIfSet(values, "data_directory", dataDirectory);
        overrideIfSet(values, "seeds", seeds);
        overrideIfSet(values, "tls_directory", tlsDirectory);
        overrideIfSet(values, "insecure", isInsecure ? "true" : null);
        overrideIfSet(values, "fault_file", faultFile);
        return NodeConfig.parse(values);
    }

    private static void overrideIfSet(ConfigValues values, String key, @Nullable String text) {
        if (text != null) {
            values.override(key, text);
        }
    }

    private void stopServer(Server server) {
        try {
            server.stop();
            server.exitIfFailed(failureExitCode);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
