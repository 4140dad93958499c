import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.metadata.TokenMap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Offers more load than a cluster can serve, which the Java driver is too slow for. It speaks the native protocol, and follows that driver's
 * default policies: the replicas in random order and then all other nodes, the next node after Overloaded for reads and plain writes, one
 * retry after Unavailable, and a timeout of 2 s. The mix is 60% reads, 25% writes and 15% CAS.
 *
 * <p>Arguments: HOST KEYS PHASE... KEYS is "all", "set" for those of HOST's replica set, or "hot" for those through random nodes, with 60% on
 * one row. A PHASE is LOAD:SECONDS, where LOAD is "peak" for a closed loop, or a multiple of the last such phase's rate.
 *
 * <p>System properties: threads, connections (of each thread to each node), clients, keys, tickMicros; and, for several generators, firstKey and startEpochSecond.
 */
public final class OverloadClients {
    private static final int THREAD_COUNT = Integer.getInteger("threads", 2);
    private static final int CONNECTIONS_PER_NODE = Integer.getInteger("connections", 32);
    private static final int CLOSED_LOOP_CLIENTS = Integer.getInteger("clients", 4000) / THREAD_COUNT;
    private static final int TICK_MICROS = Integer.getInteger("tickMicros", 300);
    private static final int STREAM_COUNT = 1024;
    private static final long TIMEOUT_NANOS = 2_000_000_000L;
    private static final int ERROR = 0, STARTUP = 1, EXECUTE = 10;
    private static final int UNAVAILABLE = 0x1000, OVERLOADED = 0x1001, IS_BOOTSTRAPPING = 0x1002;
    private static final int READ = 0, WRITE = 1, CAS = 2;

    private record Key(long id, int[] replicas) {}

    private static final class Request {
        Key key;
        int statement;
        long startNanos;
        int planOffset;
        int attemptCount;
        boolean isFinished;
    }

    private static final Recorder LATENCY_MICROS = new Recorder(2);
    private static final LongAdder ERRORS = new LongAdder();
    private static final Map<String, Long> ERROR_COUNTS = new ConcurrentHashMap<>();
    private static final LongAdder REFUSALS = new LongAdder();
    private static final LongAdder CLOSED_CONNECTIONS = new LongAdder();
    private static final LongAccumulator LAG_MILLIS = new LongAccumulator(Math::max, 0);
    private static final LongAccumulator LAST_FAILED_START_NANOS = new LongAccumulator(Math::max, Long.MIN_VALUE);
    private static volatile double ratePerSecond;
    private static List<InetSocketAddress> addresses;
    private static List<ByteBuffer> statementIds;
    private static List<Key> keys;
    private static boolean hasHotRow;

    private final SplittableRandom random = new SplittableRandom();
    private final Selector selector = Selector.open();
    private final List<List<Connection>> connectionsByNode = new ArrayList<>();
    private final Set<Connection> unflushed = new LinkedHashSet<>();
    private final ArrayDeque<Request> started = new ArrayDeque<>();
    private final boolean[] isNodeFull = new boolean[addresses.size()];
    private int unfinishedCount;

    private final class Connection {
        final int node;
        final SocketChannel channel;
        final ByteBuffer input = ByteBuffer.allocateDirect(1 << 16);
        final ByteBuffer output = ByteBuffer.allocateDirect(STREAM_COUNT * 64);
        final Request[] requests = new Request[STREAM_COUNT];
        final int[] freeStreams = IntStream.range(0, STREAM_COUNT).toArray();
        int freeCount = STREAM_COUNT;

        Connection(int node) throws IOException {
            this.node = node;
            channel = SocketChannel.open(addresses.get(node)).setOption(StandardSocketOptions.TCP_NODELAY, true);
            byte[] options = "\0\1\0\13CQL_VERSION\0\0053.0.0".getBytes(StandardCharsets.ISO_8859_1);
            channel.write(putHeader(0, STARTUP, options.length).put(options).flip());
            output.clear();
            channel.socket().getInputStream().readNBytes(9);
            channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, this);
        }

        ByteBuffer putHeader(int stream, int opcode, int length) {
            return output.putShort((short) 0x400).putShort((short) stream).put((byte) opcode).putInt(length);
        }

        void sendRequest(Request request) {
            int stream = freeStreams[--freeCount];
            requests[stream] = request;
            ByteBuffer id = statementIds.get(request.statement).duplicate();
            putHeader(stream, EXECUTE, id.remaining() + 19).putShort((short) id.remaining()).put(id);
            // QUORUM, with one value and without result metadata.
            output.putShort((short) 4).put((byte) 3).putShort((short) 1).putInt(8).putLong(request.key.id());
            unflushed.add(this);
        }

        void readResponses() throws IOException {
            if (channel.read(input) < 0) {
                throw new IOException("closed by " + channel.getRemoteAddress());
            }
            input.flip();
            while (input.remaining() >= 9 && input.remaining() >= 9 + input.getInt(input.position() + 5)) {
                int start = input.position();
                int stream = input.getShort(start + 2);
                int errorCode = input.get(start + 4) == ERROR ? input.getInt(start + 9) : -1;
                input.position(start + 9 + input.getInt(start + 5));
                freeStreams[freeCount++] = stream;
                handleResponse(requests[stream], errorCode);
            }
            input.compact();
        }
    }

    private OverloadClients() throws IOException {
        addresses.forEach(_ -> connectionsByNode.add(new CopyOnWriteArrayList<>()));
        IntStream.range(0, addresses.size() * CONNECTIONS_PER_NODE).forEach(index -> openConnection(index % addresses.size()));
    }

    /** Tries once a second, since a node that sheds its clients closes new connections. */
    private void openConnection(int node) {
        Thread.startVirtualThread(() -> {
            while (true) {
                try {
                    LockSupport.parkNanos(1_000_000_000);
                    connectionsByNode.get(node).add(new Connection(node));
                    return;
                } catch (IOException e) {
                    CLOSED_CONNECTIONS.increment();
                }
            }
        });
    }

    private void handleResponse(Request request, int errorCode) {
        if (errorCode == OVERLOADED) {
            REFUSALS.increment();
        }
        boolean isRetried = errorCode == OVERLOADED ? request.statement != CAS : errorCode == UNAVAILABLE && request.attemptCount == 1;
        if ((isRetried || errorCode == IS_BOOTSTRAPPING) && !request.isFinished) {
            sendToNextNode(request);
        } else {
            finishRequest(request, errorCode < 0 ? null : "0x" + Integer.toHexString(errorCode));
        }
    }

    /** {@code errorReason} is null for a success. */
    private void finishRequest(Request request, String errorReason) {
        if (!request.isFinished) {
            request.isFinished = true;
            unfinishedCount--;
            if (errorReason == null) {
                LATENCY_MICROS.recordValue(Math.max(0, System.nanoTime() - request.startNanos) / 1000);
            } else {
                ERRORS.increment();
                LAST_FAILED_START_NANOS.accumulate(request.startNanos);
                ERROR_COUNTS.merge(errorReason, 1L, Long::sum);
            }
        }
    }

    /** Like the driver, skips a node whose connections have no free stream. */
    private void sendToNextNode(Request request) {
        int[] replicas = hasHotRow ? new int[0] : request.key.replicas();
        while (request.attemptCount < replicas.length + addresses.size()) {
            int attempt = request.attemptCount++;
            int position = request.planOffset + attempt;
            int node = attempt < replicas.length ? replicas[position % replicas.length] : position % addresses.size();
            if (!isNodeFull[node] && (attempt < replicas.length || Arrays.binarySearch(replicas, node) < 0)) {
                for (Connection connection : connectionsByNode.get(node)) {
                    if (connection.freeCount > 0 && connection.channel.isOpen()) {
                        connection.sendRequest(request);
                        return;
                    }
                }
                isNodeFull[node] = true;
            }
        }
        finishRequest(request, "no node");
    }

    private void startRequest(long startNanos) {
        Request request = new Request();
        int percentile = random.nextInt(100);
        request.statement = percentile < 60 ? READ : percentile < 85 ? WRITE : CAS;
        request.key = keys.get(hasHotRow && random.nextInt(100) < 60 ? 0 : random.nextInt(keys.size()));
        request.startNanos = startNanos;
        request.planOffset = random.nextInt(1 << 20);
        started.add(request);
        unfinishedCount++;
        sendToNextNode(request);
    }

    private void runLoop() throws IOException {
        for (long nextNanos = System.nanoTime(); ; LockSupport.parkNanos(1000L * TICK_MICROS)) {
            long nowNanos = System.nanoTime();
            double rate = ratePerSecond / THREAD_COUNT;
            if (rate == 0) {
                nextNanos = nowNanos;
                IntStream.range(unfinishedCount, CLOSED_LOOP_CLIENTS).forEach(_ -> startRequest(nowNanos));
            }
            // A generator that is behind must still read its responses. Its lag counts as latency.
            long endNanos = Math.min(nowNanos, nextNanos + 100_000_000);
            LAG_MILLIS.accumulate((nowNanos - nextNanos) / 1_000_000);
            for (; rate > 0 && nextNanos < endNanos; nextNanos += (long) (1e9 / rate)) {
                startRequest(nextNanos);
            }
            while (!started.isEmpty() && (started.element().isFinished || nowNanos - started.element().startNanos > TIMEOUT_NANOS)) {
                finishRequest(started.remove(), "client timeout");
            }
            Arrays.fill(isNodeFull, false);
            selector.selectNow();
            for (SelectionKey key : selector.selectedKeys()) {
                Connection connection = (Connection) key.attachment();
                try {
                    connection.readResponses();
                } catch (IOException e) {
                    connection.channel.close();
                    openConnection(connection.node);
                    CLOSED_CONNECTIONS.increment();
                }
            }
            selector.selectedKeys().clear();
            Arrays.fill(isNodeFull, false);
            for (Connection connection : unflushed) {
                try {
                    connection.channel.write(connection.output.flip());
                    connection.output.compact();
                } catch (IOException e) {
                    connection.output.clear();
                }
            }
            unflushed.removeIf(connection -> connection.output.position() == 0);
        }
    }

    private static void prepareCluster(String host, String keySet) {
        InetSocketAddress contact = new InetSocketAddress(host, 9042);
        try (CqlSession session = CqlSession.builder().addContactPoint(contact).withLocalDatacenter("dc1").build()) {
            Stream.of(
                            "CREATE KEYSPACE IF NOT EXISTS overload WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}",
                            "CREATE TABLE IF NOT EXISTS overload.wallets (id bigint PRIMARY KEY, coins bigint)")
                    .forEach(text -> session.execute(SimpleStatement.newInstance(text).setTimeout(Duration.ofSeconds(30))));
            statementIds = Stream.of(
                            "SELECT coins FROM overload.wallets WHERE id = ?",
                            "UPDATE overload.wallets SET coins = 1 WHERE id = ?",
                            "UPDATE overload.wallets SET coins = 2 WHERE id = ? IF coins = 1")
                    .map(text -> session.prepare(text).getId())
                    .toList();
            List<Node> nodes = session.getMetadata().getNodes().values().stream()
                    .filter(node -> keySet.equals("all") || node.getOpenConnections() > 0)
                    .sorted(Comparator.comparing(node -> !node.getEndPoint().resolve().equals(contact)))
                    .toList();
            addresses = nodes.stream().map(node -> (InetSocketAddress) node.getEndPoint().resolve()).toList();
            Map<Node, Integer> nodeIndexes = new IdentityHashMap<>();
            nodes.forEach(node -> nodeIndexes.put(node, nodeIndexes.size()));
            CqlIdentifier keyspace = CqlIdentifier.fromCql("overload");
            TokenMap tokens = session.getMetadata().getTokenMap().orElseThrow();
            keys = LongStream.iterate(Long.getLong("firstKey", 0), id -> id + 1)
                    .mapToObj(id -> new Key(id, tokens.getReplicas(keyspace, ByteBuffer.allocate(8).putLong(0, id)).stream()
                            .mapToInt(node -> nodeIndexes.getOrDefault(node, -1))
                            .filter(index -> index >= 0)
                            .sorted()
                            .toArray()))
                    .filter(key -> keySet.equals("all") || IntStream.of(key.replicas()).anyMatch(index -> index == 0))
                    .limit(Integer.getInteger("keys", 100_000))
                    .toList();
            hasHotRow = keySet.equals("hot");
        }
    }

    /** Prints each second as successes@p99/refusals/errors, and returns the rate of successes after the first two. */
    private static double runPhase(String name, int secondCount, double peakRate) throws InterruptedException {
        StringBuilder timeline = new StringBuilder();
        long successCount = 0;
        long startNanos = System.nanoTime();
        for (int second = 0; second < secondCount; second++) {
            Thread.sleep(1000);
            Histogram latency = LATENCY_MICROS.getIntervalHistogram();
            successCount += second < 2 ? 0 : latency.getTotalCount();
            timeline.append(" %d@%dms/%d/%d".formatted(
                    latency.getTotalCount(), latency.getValueAtPercentile(99) / 1000, REFUSALS.sumThenReset(), ERRORS.sumThenReset()));
        }
        double rate = successCount / (secondCount - 2.0);
        System.out.printf("%s: %.0f/s (%.0f%%)%s%n", name, rate, ratePerSecond == 0 ? 100 : 100 * rate / peakRate, timeline);
        System.out.println("Errors so far, by reason: " + ERROR_COUNTS);
        if (LAST_FAILED_START_NANOS.get() > startNanos) {
            System.out.printf("The last failed request was sent %d ms into this phase%n", (LAST_FAILED_START_NANOS.get() - startNanos) / 1_000_000);
        }
        return rate;
    }

    public static void main(String[] arguments) throws Exception {
        prepareCluster(arguments[0], arguments[1]);
        List<OverloadClients> generators = new ArrayList<>();
        while (generators.size() < THREAD_COUNT) {
            generators.add(new OverloadClients());
        }
        Thread.sleep(Math.max(2000, 1000 * Long.getLong("startEpochSecond", 0) - System.currentTimeMillis()));
        generators.forEach(generator -> Thread.ofPlatform().daemon().start(() -> {
            try {
                generator.runLoop();
            } catch (IOException | RuntimeException e) {
                e.printStackTrace();
                System.exit(1);
            }
        }));
        double peakRate = 0;
        for (String phase : List.of(arguments).subList(2, arguments.length)) {
            String[] fields = phase.split(":");
            ratePerSecond = fields[0].equals("peak") ? 0 : peakRate * Double.parseDouble(fields[0]);
            double rate = runPhase(fields[0], Integer.parseInt(fields[1]), peakRate);
            peakRate = ratePerSecond == 0 ? rate : peakRate;
        }
        System.out.println("Connections that nodes closed: " + CLOSED_CONNECTIONS + "; highest send lag in ms: " + LAG_MILLIS);
    }
}
