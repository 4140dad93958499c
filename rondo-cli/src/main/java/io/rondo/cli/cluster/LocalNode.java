package io.rondo.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.rondo.cli.CommandException;
import io.rondo.cli.RondoCommand;
import io.rondo.membership.state.Address;
import io.rondo.server.config.Addresses;
import io.rondo.server.disk.DataDirectory;
import io.rondo.server.disk.DiskMarker;
import io.rondo.server.format.Json;
import io.rondo.storage.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.io.FileUtils;

/** One node of a local cluster. */
record LocalNode(int number, String host, String datacenter, String zone, Path directory) {
    private static final int LOG_TAIL_LINE_COUNT = 15;

    private static final String ADDRESS_FILE_NAME = "address";
    private static final String SETTINGS_FILE_NAME = "settings.json";

    /** The node is at its address in {@code layout}, unless {@link #saveHost} has given it another. */
    static LocalNode open(int number, ClusterLayout layout, Path directory) {
        Path file = directory.resolve(ADDRESS_FILE_NAME);
        try {
            String host = DurableFiles.exists(file) ? Files.readString(file) : layout.getHost(number);
            return new LocalNode(number, host, layout.getDatacenter(number), layout.getZone(number), directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void saveHost(String newHost) throws IOException {
        DurableFiles.write(directory.resolve(ADDRESS_FILE_NAME), newHost.getBytes(UTF_8));
    }

    /** These keys override the cluster's at each start. */
    void saveSettings(Map<String, String> settings) throws IOException {
        DurableFiles.write(Files.createDirectories(directory).resolve(SETTINGS_FILE_NAME), Json.encodeLine(settings));
    }

    Address getAdminAddress() {
        return new Address(host, Addresses.ADMIN_PORT);
    }

    NodeProcess getProcess() {
        return new NodeProcess(directory);
    }

    /** Writes the node's configuration and starts its process in a session of its own, so that it outlives the caller. */
    void start(ClusterLayout layout, List<String> seeds, Path faultFile, Path tlsDirectory) throws IOException {
        Files.createDirectories(directory);
        Map<String, Object> settings = new TreeMap<>(layout.settings());
        Path settingsFile = directory.resolve(SETTINGS_FILE_NAME);
        if (DurableFiles.exists(settingsFile)) {
            settings.putAll(
                    Json.MAPPER.readerForMapOf(String.class).<Map<String, String>>readValue(settingsFile.toFile()));
        }
        settings.putAll(Map.of("address", host, "zone", zone, "data_directory", "data", "seeds", seeds));
        if (!layout.datacenters().isEmpty()) {
            settings.put("datacenter", datacenter);
        }
        if (layout.hasTls()) {
            settings.put("tls_directory", tlsDirectory.resolve(host).toString());
        }
        Path configFile = directory.resolve("node.yaml");
        new YAMLMapper().writeValue(configFile.toFile(), settings);

        List<String> command = new ArrayList<>(List.of("setsid"));
        layout.findCpuList(number).ifPresent(cpus -> command.addAll(List.of("taskset", "-c", cpus)));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"));
        command.add("@" + Path.of(System.getProperty("rondo.home"), "bin", "node.options"));
        command.add("-Djava.library.path=" + System.getProperty("java.library.path"));
        command.addAll(layout.profile().getJvmOptions(layout.nodeNumbers().size(), layout.cpusPerNode()));
        command.addAll(layout.jvmOptions());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), RondoCommand.class.getName(), "node"));
        command.addAll(List.of("--config", configFile.toString(), "--fault-file", faultFile.toString()));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
                .redirectErrorStream(true);
        getProcess().start(builder);
    }

    boolean hasLeftCluster() {
        return DataDirectory.isMarkedRemoved(directory.resolve("data"));
    }

    void deleteDiskMarker() throws IOException {
        DiskMarker.delete(directory.resolve("data"));
    }

    void eraseData() throws IOException {
        FileUtils.deleteDirectory(directory.resolve("data").toFile());
    }

    /** @throws CommandException with the end of the log if the process has exited */
    void checkAlive() throws IOException {
        if (!getProcess().isAlive()) {
            List<String> lines =
                    new String(Files.readAllBytes(getLogFile()), UTF_8).lines().toList();
            throw new CommandException("node %d has exited; %s ends with:%n%s"
                    .formatted(
                            number,
                            getLogFile(),
                            String.join(
                                    "\n",
                                    lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()))));
        }
    }

    private Path getLogFile() {
        return directory.resolve("node.log");
    }
}
