package io.rondo.cli.admin;

import io.rondo.cli.CommandException;
import io.rondo.server.security.TlsContexts;
import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Creates the TLS files of a cluster. */
@Command(
        name = "certificates",
        description = {
            "Creates a cluster's certificate authority, a TLS directory for each host, and one named 'admin' for operators.",
            "Run it again on the same directory to add hosts. It overwrites nothing."
        })
public final class CertificatesCommand implements Callable<Integer> {
    public static final String ADMIN_DIRECTORY = "admin";

    private static final int DEFAULT_VALIDITY_DAYS = 5 * 365;

    @Option(names = "--hosts", required = true, split = ",", paramLabel = "HOST", description = "The nodes' addresses.")
    private List<String> hosts;

    @Option(names = "--output-directory", required = true, paramLabel = "DIRECTORY", description = "Keep it secret.")
    private Path outputDirectory;

    @Option(names = "--days", description = "How long the new certificates are valid.")
    private int validityDays = DEFAULT_VALIDITY_DAYS;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        if (validityDays < 1) {
            throw new CommandException("--days must be positive: " + validityDays);
        }
        createMissing(outputDirectory, hosts, validityDays)
                .forEach(path -> spec.commandLine().getOut().println("Created " + path));
        return CommandLine.ExitCode.OK;
    }

    /** Creates what {@code outputDirectory} lacks for {@code hosts}, each in a directory named after its IP address. */
    public static void createMissing(Path outputDirectory, List<String> hosts) throws IOException {
        createMissing(outputDirectory, hosts, DEFAULT_VALIDITY_DAYS);
    }

    private static List<Path> createMissing(Path outputDirectory, List<String> hosts, int validityDays)
            throws IOException {
        Map<String, Set<String>> serverNames = new LinkedHashMap<>(Map.of(ADMIN_DIRECTORY, Set.of()));
        for (String host : hosts) {
            String address = AdminOptions.resolveHost(host);
            serverNames.put(
                    address, new TreeSet<>(host.contains(":") ? List.of(address) : List.of(address, host.strip())));
        }
        List<Path> created = new ArrayList<>();
        try {
            CertificateAuthority authority = CertificateAuthority.open(outputDirectory.resolve("authority"));
            for (Map.Entry<String, Set<String>> entry : serverNames.entrySet()) {
                Path directory = outputDirectory.resolve(entry.getKey());
                if (!DurableFiles.exists(directory)) {
                    authority.issue(directory, entry.getKey(), entry.getValue(), Duration.ofDays(validityDays));
                    created.add(directory);
                } else if (!DurableFiles.exists(directory.resolve(TlsContexts.AUTHORITY_FILE))) {
                    throw new CommandException(directory + " is incomplete; delete it, and run the command again");
                }
            }
        } catch (GeneralSecurityException e) {
            throw new CommandException("cannot create certificates: " + e.getMessage(), e);
        }
        return created;
    }
}
