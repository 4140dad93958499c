package io.rondo.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import io.rondo.archive.format.Archive;
import io.rondo.archive.format.ObjectIndex;
import io.rondo.archive.format.SegmentKey;
import io.rondo.archive.format.UnreadableObjectException;
import io.rondo.protocol.ring.Ranges;
import io.rondo.testing.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A store that never reads the body of a PUT, counts each DELETE, and answers a GET with the error code that its key names. */
class S3FaultTest {
    private final AtomicInteger deleteRequestCount = new AtomicInteger();
    private HttpServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/bucket/", exchange -> {
            if (exchange.getRequestMethod().equals("GET")) {
                String code = exchange.getRequestURI().getPath().substring("/bucket/".length());
                byte[] body = ("<Error><Code>" + code + "</Code></Error>").getBytes(UTF_8);
                exchange.sendResponseHeaders(code.equals("InternalError") ? 500 : 403, body.length);
                exchange.getResponseBody().write(body);
                exchange.close();
            } else if (exchange.getRequestMethod().equals("DELETE")) {
                deleteRequestCount.incrementAndGet();
                exchange.sendResponseHeaders(204, -1);
                exchange.close();
            }
        });
        server.start();
        Map.of(
                        "aws.endpointUrlS3",
                        "http://127.0.0.1:" + server.getAddress().getPort(),
                        "aws.disableEc2Metadata",
                        "true",
                        "aws.region",
                        "us-east-1",
                        "aws.accessKeyId",
                        "test",
                        "aws.secretAccessKey",
                        "test")
                .forEach(System::setProperty);
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    /** X214. The object exceeds the buffers of the sockets. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void stalledUploadFails() {
        try (S3Store store = new S3Store("bucket", "", Duration.ofSeconds(1))) {
            assertThatThrownBy(() -> store.put("key", new byte[32 << 20]))
                    .hasMessageContainingAll("s3://bucket/key", "no progress");
        }
    }

    /** X215. An object that always gets an internal error still counts as an outage of the store. */
    @Test
    void objectThatTheStoreCannotReadIsLeftOut() throws IOException {
        assertThat(readIndex("InvalidObjectState")).isInstanceOf(UnreadableObjectException.class);
        Throwable failure = readIndex("InternalError");
        KnownBug.expectFailure("X215", () -> assertThat(failure).isInstanceOf(UnreadableObjectException.class));
    }

    /**
     * A node writes 20 segments in 10 s, and the survey that deletes them may take a tenth of that time. At 100 ms a request, that allows 10
     * requests in sequence.
     */
    @Test
    void deletionOfOneStreamKeepsUpWithItsSegments() throws IOException {
        List<String> keys = IntStream.range(0, 20)
                .mapToObj(sequence -> new SegmentKey(SegmentKey.formatStream(1, 1), sequence, sequence).toString())
                .toList();

        try (Archive archive = openArchive()) {
            archive.deleteObjects(keys);
        }

        KnownBug.expectFailure("X213", () -> assertThat(deleteRequestCount).hasValueLessThanOrEqualTo(10));
    }

    private static Archive openArchive() throws IOException {
        return Archive.openForCluster("s3://bucket", "", new UUID(1, 2), new Ranges(2));
    }

    private static Throwable readIndex(String key) throws IOException {
        try (Archive archive = openArchive()) {
            return catchThrowable(() -> ObjectIndex.read(archive, new ObjectStore.StoredObject(key, 100)));
        }
    }
}
