package io.rondo.cli.admin;

import io.netty.util.NetUtil;
import io.rondo.cli.CommandException;
import io.rondo.server.security.CertificateSummary;
import io.rondo.server.security.ServerNameVerifier;
import io.rondo.server.security.TlsContexts;
import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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
            "Run it again on the same directory to add hosts. It overwrites nothing without --renew."
        })
public final class CertificatesCommand implements Callable<Integer> {
    public static final String ADMIN_DIRECTORY = "admin";

    private static final Pattern DNS_NAME = Pattern.compile("(?=.*[a-z])(\\*\\.)?[\\w-]+(\\.[\\w-]+)*");
    private static final String AUTHORITY_DIRECTORY = "authority";
    private static final int DEFAULT_VALIDITY_DAYS = 5 * 365;

    @Option(
            names = "--hosts",
            required = true,
            split = ",",
            paramLabel = "HOST",
            description =
                    "The nodes' IP addresses or DNS names, such as '*.rondo.example'. Join several of one node with '+'.")
    private List<String> hosts;

    @Option(names = "--output-directory", required = true, paramLabel = "DIRECTORY", description = "Keep it secret.")
    private Path outputDirectory;

    @Option(names = "--days", description = "How long the new certificates are valid.")
    private int validityDays = DEFAULT_VALIDITY_DAYS;

    @Option(
            names = "--renew",
            description =
                    "Replace the keys and certificates of these hosts, which may include 'admin'. A host without '+' keeps its other names.")
    private boolean isRenewal;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        if (validityDays < 1) {
            throw new CommandException("--days must be positive: " + validityDays);
        }
        issueCertificates(
                outputDirectory,
                hosts,
                validityDays,
                isRenewal,
                spec.commandLine().getOut()::println);
        return CommandLine.ExitCode.OK;
    }

    /** Creates what {@code outputDirectory} lacks for {@code hosts}, each in a directory named after the host. */
    public static void createMissing(Path outputDirectory, List<String> hosts) throws IOException {
        issueCertificates(outputDirectory, hosts, DEFAULT_VALIDITY_DAYS, false, _ -> {});
    }

    private static void issueCertificates(
            Path outputDirectory, List<String> hosts, int validityDays, boolean isRenewal, Consumer<String> output)
            throws IOException {
        Map<String, Set<String>> serverNames = new LinkedHashMap<>();
        for (String host : hosts) {
            List<String> names = Stream.of(host.split("\\+", -1))
                    .map(CertificatesCommand::parseName)
                    .toList();
            serverNames.put(names.getFirst().replace("*", "wildcard"), new TreeSet<>(names));
        }
        Set<String> renewedNames = isRenewal ? Set.copyOf(serverNames.keySet()) : Set.of();
        serverNames.put(ADMIN_DIRECTORY, Set.of());
        try {
            CertificateAuthority authority = CertificateAuthority.open(outputDirectory.resolve(AUTHORITY_DIRECTORY));
            for (Map.Entry<String, Set<String>> entry : serverNames.entrySet()) {
                Path directory = outputDirectory.resolve(entry.getKey());
                Path certificateFile = directory.resolve(TlsContexts.CERTIFICATE_FILE);
                boolean isRenewed = renewedNames.contains(entry.getKey());
                if (isRenewed && DurableFiles.exists(certificateFile)) {
                    output.accept("Replacing " + certificateFile
                            + "; once it is out of use, run: rondo admin revoke --serial "
                            + CertificateSummary.read(certificateFile).serialNumber());
                    if (entry.getValue().size() == 1) {
                        entry.getValue().addAll(ServerNameVerifier.readNamesAndAddresses(certificateFile));
                    }
                }
                if (isRenewed || !DurableFiles.exists(directory)) {
                    authority.issue(directory, entry.getKey(), entry.getValue(), Duration.ofDays(validityDays));
                    output.accept("Created " + directory);
                } else if (!DurableFiles.exists(directory.resolve(TlsContexts.AUTHORITY_FILE))) {
                    throw new CommandException(directory + " is incomplete; delete it, and run the command again");
                }
            }
        } catch (GeneralSecurityException e) {
            throw new CommandException("cannot create certificates: " + e.getMessage(), e);
        }
    }

    /** The IP address or the DNS name of {@code host}, without its port. A name need not resolve yet. */
    private static String parseName(String host) {
        String name = host.strip().toLowerCase(Locale.ROOT).replaceFirst("^(\\[.*]|[^:]*):\\d+$", "$1");
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(name);
        if (name.equals(AUTHORITY_DIRECTORY)
                || (address == null && !DNS_NAME.matcher(name).matches())) {
            throw new CommandException("invalid host '" + host + "': expected an IP address or a DNS name");
        }
        return address == null ? name : address.getHostAddress();
    }
}
