package io.rondo.cli.api;

import com.fasterxml.jackson.databind.DeserializationFeature;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.LossReport;
import io.rondo.server.admin.ClusterStatus;
import io.rondo.server.admin.Recipient;
import io.rondo.server.admin.RecoverRangeRequest;
import io.rondo.server.admin.RingStatus;
import io.rondo.server.format.Json;
import io.rondo.server.metrics.NodeStatus;
import io.rondo.server.security.ServerNameVerifier;
import io.rondo.server.security.TlsContexts;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** A client of the nodes' HTTP interface. Thread-safe. */
public final class AdminClient {
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(60);

    /** A body of this size fits the socket buffers, so writing it never blocks. */
    private static final int MAX_BUFFERED_BODY_BYTES = 16 << 10;

    private static final int UPLOAD_SLICE_BYTES = 256 << 10;

    private static final ServerNameVerifier NAME_VERIFIER = new ServerNameVerifier();

    static {
        // The JDK keeps only five idle connections to a node, and a backup would pay for TLS handshakes on the others.
        System.setProperty("http.maxConnections", "64");
    }

    private final @Nullable SSLSocketFactory socketFactory;
    private final Recipient recipient;

    /** @param tlsDirectory the credentials for a cluster that uses TLS, or null */
    public AdminClient(@Nullable Path tlsDirectory) throws IOException {
        this(
                tlsDirectory == null
                        ? null
                        : TlsContexts.loadClientContext(tlsDirectory).getSocketFactory(),
                Recipient.ANY);
    }

    private AdminClient(@Nullable SSLSocketFactory socketFactory, Recipient recipient) {
        this.socketFactory = socketFactory;
        this.recipient = recipient;
    }

    /** A client whose requests only the members of {@code clusterId} accept. */
    public AdminClient bindToCluster(UUID clusterId) {
        return new AdminClient(socketFactory, new Recipient(clusterId.toString(), null));
    }

    /** A client whose requests only the node {@code nodeId} of this client's cluster accepts. */
    public AdminClient bindToNode(int nodeId) {
        return new AdminClient(socketFactory, new Recipient(recipient.clusterId(), Integer.toString(nodeId)));
    }

    /** The status of {@code node}, or empty if it does not answer. */
    public Optional<NodeStatus> findNodeStatus(Address node) {
        try {
            return Optional.of(exchange(node, "/health", null, QUERY_TIMEOUT, NodeStatus.class));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** Why {@code node} waits for proof of its disk, or empty if it does not wait or does not answer. */
    public Optional<String> findDiskWaitReason(Address node) {
        try {
            AdminResult result = exchange(node, "/admin/disk-check", null, QUERY_TIMEOUT, AdminResult.class);
            return result.isAccepted() ? Optional.empty() : Optional.of(result.message());
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    public ClusterStatus getClusterStatus(Address node) throws IOException {
        return fetchClusterStatus(node, QUERY_TIMEOUT);
    }

    /** Fails unless {@code node} is in this client's cluster, also if its release ignores the {@link Recipient}. */
    public void checkMembership(Address node) throws IOException {
        fetchClusterStatus(node, OPERATION_TIMEOUT);
    }

    private ClusterStatus fetchClusterStatus(Address node, Duration timeout) throws IOException {
        ClusterStatus status = exchange(node, "/admin/status", null, timeout, ClusterStatus.class);
        String expectedId = recipient.clusterId();
        if (expectedId != null && !expectedId.equals(status.clusterId().toString())) {
            throw new IOException(node + " is a member of cluster " + status.clusterId() + ", not of " + expectedId);
        }
        return status;
    }

    public RingStatus getRing(Address node) throws IOException {
        return exchange(node, "/admin/ring", null, QUERY_TIMEOUT, RingStatus.class);
    }

    /** Returns the description of what was done. A refusal is an exception with its reason. */
    public String runOperation(Address node, String name, Object request) throws IOException {
        return exchange(node, "/admin/" + name, request, OPERATION_TIMEOUT, AdminResult.class)
                .message();
    }

    public LossReport recoverRanges(Address node, RecoverRangeRequest request) throws IOException {
        return exchange(node, "/admin/recover-range", request, OPERATION_TIMEOUT, LossReport.class);
    }

    /** Like {@link #runOperation}, for an operation that the node answers at once. */
    public void runQuickOperation(Address node, String name, Object request) throws IOException {
        exchange(node, "/admin/" + name, request, QUERY_TIMEOUT, AdminResult.class);
    }

    /** Sends a POST, or a GET if {@code request} is null, and returns the answer. */
    public <T> T sendRequest(Address node, String name, @Nullable Object request, Class<T> answerType)
            throws IOException {
        return exchange(node, "/admin/" + name, request, OPERATION_TIMEOUT, answerType);
    }

    /** Sends a GET that the node answers at once. */
    public <T> T sendQuery(Address node, String name, Class<T> answerType) throws IOException {
        return exchange(node, "/admin/" + name, null, QUERY_TIMEOUT, answerType);
    }

    /** Statuses of all members, for those that answer. */
    public Map<Integer, NodeStatus> collectNodeStatuses(ClusterStatus cluster) {
        Map<Integer, NodeStatus> statuses = new ConcurrentHashMap<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.nodes()
                    .forEach(member -> executor.execute(() -> bindToCluster(cluster.clusterId())
                            .findNodeStatus(member.getAdminAddress())
                            .filter(status -> status.nodeId() == member.id())
                            .ifPresent(status -> statuses.put(member.id(), status))));
        }
        return statuses;
    }

    private <T> T exchange(Address node, String path, @Nullable Object request, Duration timeout, Class<T> answerType)
            throws IOException {
        HttpURLConnection connection = openConnection(node, path, timeout);
        try {
            if (request != null) {
                connection.setDoOutput(true);
                connection.setRequestProperty(
                        "Content-Type", request instanceof byte[] ? "application/octet-stream" : "application/json");
                writeBody(
                        connection,
                        request instanceof byte[] bytes ? bytes : Json.MAPPER.writeValueAsBytes(request),
                        timeout);
            }
            int code = connection.getResponseCode();
            byte[] body;
            // Reading to the end lets the next request use the connection.
            try (InputStream input =
                    code == HttpURLConnection.HTTP_OK ? connection.getInputStream() : connection.getErrorStream()) {
                body = input == null ? new byte[0] : input.readAllBytes();
            }
            // Only /health answers 503, with its usual body.
            if (code == HttpURLConnection.HTTP_OK || code == HttpURLConnection.HTTP_UNAVAILABLE) {
                // A node of an older release omits the newer fields.
                return Json.MAPPER
                        .readerFor(answerType)
                        .withoutFeatures(
                                DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
                                DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                        .readValue(body);
            }
            throw new IOException(Json.MAPPER.readValue(body, AdminResult.class).message());
        } catch (IOException e) {
            connection.disconnect();
            boolean wasClosed = e instanceof SocketException && !(e instanceof ConnectException);
            String hint = wasClosed && socketFactory == null ? "; if the node uses TLS, pass --tls-directory" : "";
            throw new IOException(node + ": " + e.getMessage() + hint, e);
        }
    }

    /** Sockets have no write timeout, but the interruption of a virtual thread closes the socket on which it blocks. */
    private static void writeBody(HttpURLConnection connection, byte[] body, Duration timeout) throws IOException {
        if (body.length <= MAX_BUFFERED_BODY_BYTES) {
            connection.getOutputStream().write(body);
            return;
        }
        connection.setFixedLengthStreamingMode(body.length);
        OutputStream output = connection.getOutputStream();
        for (int offset = 0; offset < body.length; offset += UPLOAD_SLICE_BYTES) {
            int sliceOffset = offset;
            FutureTask<Boolean> write = new FutureTask<>(() -> {
                output.write(body, sliceOffset, Math.min(UPLOAD_SLICE_BYTES, body.length - sliceOffset));
                output.flush();
                return true;
            });
            Thread.startVirtualThread(write);
            try {
                write.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException e) {
                throw new SocketTimeoutException("Write timed out");
            } catch (ExecutionException e) {
                throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("Write interrupted");
            } finally {
                write.cancel(true);
            }
        }
        output.close();
    }

    private HttpURLConnection openConnection(Address node, String path, Duration timeout) throws IOException {
        URI uri;
        try {
            uri = new URI(socketFactory == null ? "http" : "https", null, node.host(), node.port(), path, null, null);
        } catch (URISyntaxException e) {
            throw new IOException(e);
        }
        HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        if (connection instanceof HttpsURLConnection secureConnection) {
            secureConnection.setSSLSocketFactory(socketFactory);
            secureConnection.setHostnameVerifier(NAME_VERIFIER);
        }
        if (recipient.clusterId() != null) {
            connection.setRequestProperty(Recipient.CLUSTER_ID_HEADER, recipient.clusterId());
        }
        if (recipient.nodeId() != null) {
            connection.setRequestProperty(Recipient.NODE_ID_HEADER, recipient.nodeId());
        }
        connection.setConnectTimeout((int) QUERY_TIMEOUT.toMillis());
        connection.setReadTimeout((int) timeout.toMillis());
        return connection;
    }
}
