package io.rondo.server.client;

import static io.rondo.server.client.NativeProtocolTest.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.result.Rows;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.rondo.server.loop.LoopRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits on the bytes of requests and responses in flight. */
class ClientMemoryTest {
    private static final int MAX_FRAME_BYTES = 1 << 20;
    private static final int MAX_UNSENT_BYTES = 16 << 20;
    private static final int VALUE_BYTES = 600_000;
    private static final Duration FRAME_TIMEOUT = Duration.ofSeconds(3);
    private static final String INSERT = "INSERT INTO ks.t (k, v) VALUES (1, '" + "x".repeat(VALUE_BYTES) + "')";
    private static final String SELECT = "SELECT * FROM ks.t WHERE k = 1";

    private final BlockingQueue<Runnable> delayedOperations = new LinkedBlockingQueue<>();
    private TestCluster cluster;
    private TestCluster.TestNode node;
    private RawClient client;
    private RawClient otherClient;

    @BeforeEach
    void startCluster() throws IOException {
        startCluster(5 * VALUE_BYTES / 2);
    }

    private void startCluster(int maxLargeRequestBytes) throws IOException {
        cluster = new TestCluster(
                1,
                new ClientLimits(
                        8,
                        MAX_FRAME_BYTES,
                        maxLargeRequestBytes,
                        MAX_UNSENT_BYTES,
                        4096,
                        Long.MAX_VALUE,
                        TestCluster.MAX_WAIT,
                        FRAME_TIMEOUT,
                        Duration.ofMinutes(1),
                        Duration.ZERO));
        node = cluster.nodes.getFirst();
        client = RawClient.start(node.address);
        otherClient = RawClient.start(node.address);
        client.createTestTable();
        client.query(INSERT);
        cluster.interceptor = (operation, _) -> delayedOperations.add(operation);
    }

    @AfterEach
    void stopCluster() throws Exception {
        client.close();
        otherClient.close();
        cluster.close();
    }

    @Test
    void largeUnansweredRequestsPauseTheirConnectionAndOverloadOthers() throws Exception {
        client.send(RawClient.encode(1, new Query(INSERT)));
        client.send(
                Unpooled.copiedBuffer(RawClient.encode(2, new Query(INSERT)), RawClient.encode(3, new Query(SELECT)))
                        .array());
        List<Runnable> writes = takeOperations(2);

        assertError(otherClient.query(INSERT), ErrorCode.OVERLOADED, "nothing was applied");
        assertThat(delayedOperations).isEmpty();

        cluster.interceptor = (operation, _) -> operation.run();
        writes.forEach(Runnable::run);
        assertThat(receiveResponses(3)).allMatch(response -> response.opcode == Opcode.RESULT);
        assertThat(otherClient.query(INSERT).opcode).isEqualTo(Opcode.RESULT);
    }

    @Test
    void javaDriverIsReadUpToHalfOfTheBudget() throws Exception {
        stopCluster();
        startCluster(10 * VALUE_BYTES);
        try (RawClient javaClient = new RawClient(node.address)) {
            javaClient.call(new Startup(Map.of("DRIVER_NAME", "Apache Cassandra Java Driver")));
            List<Runnable> writes = new ArrayList<>();
            for (int streamId = 0; streamId < 5; streamId++) {
                javaClient.send(RawClient.encode(streamId, new Query(INSERT)));
                writes.addAll(takeOperations(1));
            }
            javaClient.send(RawClient.encode(5, Options.INSTANCE));
            otherClient.call(Options.INSTANCE);

            writes.getFirst().run();

            assertThat(List.of(javaClient.receive().streamId, javaClient.receive().streamId))
                    .containsExactly(0, 5);
        }
    }

    @Test
    void stalledFramesReturnTheirMemoryAndKeepTheirConnections() throws IOException {
        cluster.interceptor = (operation, _) -> operation.run();
        byte[] frame = RawClient.encode(1, new Query(INSERT));
        List<RawClient> stalledClients = List.of(client, otherClient);
        for (RawClient stalled : stalledClients) {
            stalled.send(Arrays.copyOf(frame, frame.length / 2));
        }
        for (RawClient stalled : stalledClients) {
            assertError(stalled.receive().message, ErrorCode.OVERLOADED, "did not arrive within 3000 ms");
        }

        try (RawClient thirdClient = RawClient.start(node.address)) {
            assertThat(thirdClient.query(INSERT).opcode).isEqualTo(Opcode.RESULT);
        }
        client.send(Arrays.copyOfRange(frame, frame.length / 2, frame.length));
        assertThat(client.query(SELECT)).isInstanceOf(Rows.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void resultsForAStalledClientAreDiscardedAndOtherClientsAreServed(int burstSize) throws Exception {
        int readCount = 300;
        for (int streamId = 0; streamId < readCount; streamId++) {
            client.send(RawClient.encode(streamId, new Query(SELECT)));
        }
        client.send(RawClient.encode(readCount, new Query("UPDATE ks.t SET v = 'y' WHERE k = 1 IF v = 'z'")));
        List<Runnable> operations = takeOperations(readCount + 1);
        cluster.interceptor = (operation, _) -> operation.run();
        for (List<Runnable> burst :
                operations.stream().gather(Gatherers.windowFixed(burstSize)).toList()) {
            CompletableFuture.runAsync(() -> burst.forEach(Runnable::run), node.loop)
                    .get();
            node.awaitLowPriorityJobs();
        }

        assertThat(otherClient.query(SELECT)).isInstanceOf(Rows.class);
        List<Message> responses = receiveResponses(readCount + 1);
        assertThat(responses).filteredOn(Rows.class::isInstance).hasSizeBetween(1, MAX_UNSENT_BYTES / VALUE_BYTES);
        assertError(responses.get(readCount - 1), ErrorCode.OVERLOADED, "nothing was applied");
        assertError(responses.getLast(), ErrorCode.WRITE_TIMEOUT, "may still be applied");
        assertThat(client.query(SELECT)).isInstanceOf(Rows.class);
    }

    @Test
    void smallUnreadResponsesCountTowardTheLimit() throws Exception {
        int maxUnsentBytes = 256 << 10;
        Duration timeout = TestCluster.MAX_WAIT;
        ClientInitializer initializer = new ClientInitializer(
                LoopRuntime.SYSTEM,
                node.processor,
                new ClientLimits(
                        1,
                        MAX_FRAME_BYTES,
                        MAX_FRAME_BYTES,
                        maxUnsentBytes,
                        1,
                        0,
                        timeout,
                        timeout,
                        timeout,
                        Duration.ZERO),
                () -> 1);
        AtomicLong unsentBytes = new AtomicLong();
        ChannelHandler stalledSocket = new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object buffer, ChannelPromise promise) {
                unsentBytes.addAndGet(((ByteBuf) buffer).capacity());
                var _ = context.write(buffer, promise);
            }

            @Override
            public void flush(ChannelHandlerContext context) {}
        };
        EmbeddedChannel channel = CompletableFuture.supplyAsync(
                        () -> new EmbeddedChannel(stalledSocket, initializer), node.loop)
                .get();

        while (channel.isWritable()) {
            CompletableFuture.runAsync(
                            () -> channel.writeInbound(Unpooled.wrappedBuffer(RawClient.encode(0, Options.INSTANCE))),
                            node.loop)
                    .get();
        }

        assertThat(unsentBytes.get()).isBetween(maxUnsentBytes / 2L, (long) maxUnsentBytes);
    }

    @Test
    void unflushedBytesOfAHealthyClientAreNoBacklog() {
        ResponseBacklog backlog = new ResponseBacklog(1024);
        backlog.add(Unpooled.wrappedBuffer(new byte[2048]));
        EmbeddedChannel channel = new EmbeddedChannel();

        for (int count = 0; count < 2; count++) {
            ByteBuf response = Unpooled.wrappedBuffer(new byte[100]);
            backlog.add(response);
            backlog.write(channel, response);
        }

        assertThat(channel.isOpen()).isTrue();
    }

    @Test
    void largePrepareResponseIsDiscardedAtTheLimit() throws IOException {
        Message small = client.call(new Prepare(SELECT));
        Message large = client.call(new Prepare("SELECT " + "v, ".repeat(1000) + "v FROM ks.t"));
        ResponseBacklog backlog = new ResponseBacklog(1024);
        EmbeddedChannel channel = new EmbeddedChannel();
        assertThat(backlog.findRefusal(channel, large)).isNull();

        backlog.add(Unpooled.wrappedBuffer(new byte[1024]));

        assertThat(backlog.findRefusal(channel, small)).isNull();
        assertThat(backlog.findRefusal(channel, large)).hasMessageContaining("result_memory");
    }

    private List<Runnable> takeOperations(int count) throws InterruptedException {
        List<Runnable> operations = new ArrayList<>();
        while (operations.size() < count) {
            Runnable operation = delayedOperations.poll(30, TimeUnit.SECONDS);
            assertThat(operation).isNotNull();
            operations.add(operation);
        }
        return operations;
    }

    private List<Message> receiveResponses(int count) throws IOException {
        List<Message> responses = new ArrayList<>();
        while (responses.size() < count) {
            responses.add(client.receive().message);
        }
        return responses;
    }
}
