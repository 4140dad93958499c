package io.rondo.testing;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** A SeaweedFS process with one bucket, on a loopback address of its own. It checks signatures, and contacts no other host. */
public final class S3Server implements AutoCloseable {
    public static final String BUCKET = "archive";

    private enum Service {
        MASTER,
        VOLUME,
        FILER,
        S3
    }

    private static final String ACCESS_KEY = "test-access-key";
    private static final String SECRET_KEY = "test-secret-key";
    private static final int FIRST_PORT = 20_000;
    private static final int RESERVATION_PORT = 8332;
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    private final Path directory;
    private final String executable = findExecutable();
    private final ServerSocket reservation = reserveAddress();
    private final String host = reservation.getInetAddress().getHostAddress();
    private Process process;

    /** Returns once the bucket exists. The data and the log go to {@code directory}. */
    public S3Server(Path directory) throws IOException, InterruptedException {
        this.directory = Files.createDirectories(directory);
        process = startProcess();
        Path script = Files.writeString(directory.resolve("create-bucket"), "s3.bucket.create -name " + BUCKET + "\n");
        createProcessBuilder(List.of(
                        executable,
                        "shell",
                        "-master=" + host + ":" + getPort(Service.MASTER),
                        "-filer=" + host + ":" + getPort(Service.FILER)))
                .redirectInput(script.toFile())
                .start()
                .waitFor();
    }

    /** The standard AWS settings as system properties, with which a JVM uses this server and no other. */
    public Map<String, String> getSystemProperties() {
        return Map.of(
                "aws.endpointUrlS3",
                "http://" + host + ":" + getPort(Service.S3),
                "aws.region",
                "us-east-1",
                "aws.accessKeyId",
                ACCESS_KEY,
                "aws.secretAccessKey",
                SECRET_KEY,
                "aws.disableEc2Metadata",
                "true");
    }

    /** Begins an outage, until {@link #restartProcess}. */
    public void killProcess() {
        process.destroyForcibly().onExit().join();
    }

    public void restartProcess() throws IOException, InterruptedException {
        process = startProcess();
    }

    @Override
    public void close() throws IOException {
        killProcess();
        reservation.close();
    }

    private Process startProcess() throws IOException, InterruptedException {
        Process server = createProcessBuilder(List.of(
                        executable,
                        "server",
                        "-dir=" + directory,
                        "-ip=" + host,
                        "-ip.bind=" + host,
                        "-master.port=" + getPort(Service.MASTER),
                        "-volume.port=" + getPort(Service.VOLUME),
                        "-filer.port=" + getPort(Service.FILER),
                        "-s3.port=" + getPort(Service.S3),
                        "-master.telemetry=false",
                        "-master.peers=none",
                        "-master.volumeSizeLimitMB=256",
                        "-volume.max=100",
                        "-filer.localSocket=filer.sock",
                        "-s3",
                        "-s3.localSocket=s3.sock",
                        "-s3.port.iceberg=0"))
                .start();
        Instant deadline = Instant.now().plus(START_TIMEOUT);
        while (!isListening()) {
            if (!server.isAlive() || Instant.now().isAfter(deadline)) {
                server.destroyForcibly();
                throw new IOException("SeaweedFS did not start:\n" + Files.readString(getLogFile()));
            }
            Thread.sleep(50);
        }
        return server;
    }

    private ProcessBuilder createProcessBuilder(List<String> command) {
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
        builder.environment()
                .putAll(Map.of(
                        "AWS_ACCESS_KEY_ID",
                        ACCESS_KEY,
                        "AWS_SECRET_ACCESS_KEY",
                        SECRET_KEY,
                        "TMPDIR",
                        directory.toString()));
        return builder;
    }

    /** The services reach each other through Unix sockets in /tmp that are named by port, so concurrent servers need distinct ports. */
    private int getPort(Service service) {
        int hostNumber = Byte.toUnsignedInt(reservation.getInetAddress().getAddress()[3]);
        return FIRST_PORT + hostNumber * Service.values().length + service.ordinal();
    }

    private Path getLogFile() {
        return directory.resolve("server.log");
    }

    private boolean isListening() {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(host, getPort(Service.S3)));
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Tests run in the directory of their module. */
    private static String findExecutable() throws IOException, InterruptedException {
        Process script = new ProcessBuilder("../bin/find-seaweedfs")
                .redirectErrorStream(true)
                .start();
        String output = new String(script.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        if (script.waitFor() != 0) {
            throw new IOException(output);
        }
        return output.substring(output.lastIndexOf('\n') + 1);
    }

    /** The clusters of tests use only the first addresses of their subnets. */
    @SuppressWarnings("AddressSelection")
    private static ServerSocket reserveAddress() throws IOException {
        for (int hostOctet = 200; ; hostOctet++) {
            try {
                return new ServerSocket(RESERVATION_PORT, 1, InetAddress.getByName("127.0.255." + hostOctet));
            } catch (IOException e) {
                if (hostOctet == 254) {
                    throw e;
                }
            }
        }
    }
}
