package io.rondo.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.rondo.membership.state.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/** Stands between a restore and a cluster of one node. It ends the command after each step that no earlier run has taken, before the answer. */
final class InterruptingProxy implements AutoCloseable {
    private final Address node;
    private final HttpServer server;
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Set<String> seenRequests = new HashSet<>();
    private final List<String> interruptedSteps = new ArrayList<>();
    private volatile Thread command;
    private volatile boolean isInterrupted;

    InterruptingProxy(Address node) throws IOException {
        this.node = node;
        server = HttpServer.create(new InetSocketAddress(node.host(), 0), 0);
        server.createContext("/", this::forwardRequest);
        server.start();
    }

    /** Runs {@code rondo admin restore} once. Empty if it was interrupted. */
    Optional<TestCluster.CommandResult> runRestore(String options) throws InterruptedException, ExecutionException {
        String arguments = "admin restore --parallelism 1 " + options + " --host " + node.host() + ":"
                + server.getAddress().getPort();
        FutureTask<TestCluster.CommandResult> task =
                new FutureTask<>(() -> TestCluster.runRondo(arguments.split(" ", -1)));
        isInterrupted = false;
        command = new Thread(task);
        command.start();
        TestCluster.CommandResult result = task.get();
        return isInterrupted ? Optional.empty() : Optional.of(result);
    }

    synchronized List<String> listInterruptedSteps() {
        return List.copyOf(interruptedSteps);
    }

    @Override
    public void close() {
        server.stop(0);
        client.close();
    }

    private synchronized void forwardRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            byte[] body = exchange.getRequestBody().readAllBytes();
            byte[] answer = "{\"message\": \"interrupted\"}".getBytes(UTF_8);
            int status = 409;
            if (!isInterrupted) {
                HttpResponse<String> response = client.send(
                        HttpRequest.newBuilder(URI.create("http://" + node + path))
                                .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body))
                                .header("Content-Type", "application/json")
                                .build(),
                        HttpResponse.BodyHandlers.ofString());
                if (path.startsWith("/admin/restore/") && seenRequests.add(identifyRequest(path, body))) {
                    interruptedSteps.add(path.substring(path.lastIndexOf('/') + 1));
                    isInterrupted = true;
                    command.interrupt();
                } else {
                    status = response.statusCode();
                    answer = response.body()
                            .replaceAll(
                                    "(\"admin_port\" *: *)\\d+",
                                    "$1" + server.getAddress().getPort())
                            .getBytes(UTF_8);
                }
            }
            exchange.sendResponseHeaders(status, answer.length);
            exchange.getResponseBody().write(answer);
        } catch (InterruptedException e) {
            throw new IOException(e);
        }
    }

    /** Leaves out what differs between two runs of one step. */
    private static String identifyRequest(String path, byte[] body) {
        String text = new String(body, UTF_8);
        return path.endsWith("/progress")
                ? text
                : path
                        + Stream.of("VERIFY", "IMPORT", "COMMIT")
                                .filter(text::contains)
                                .toList();
    }
}
