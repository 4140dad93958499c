import com.datastax.oss.driver.api.core.*;
import com.datastax.oss.driver.api.core.config.*;
import com.datastax.oss.driver.api.core.connection.*;
import com.datastax.oss.driver.api.core.cql.*;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.servererrors.*;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import com.fasterxml.jackson.databind.ObjectMapper;
import module java.base;
import org.jspecify.annotations.Nullable;

/**
 * Usage: java -cp 'LIB/*' Recorder.java HOST REQUESTS_PER_SECOND OUTPUT_DIRECTORY
 *
 * <p>Inserts the rows, creates the file "started", and sends an open-loop load until the file "stop" exists. It then resolves every request
 * ID, repeats some, and reads all rows through each node. Every attempt goes to history.jsonl.
 */
final class Recorder {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final long ORIGIN_MICROS = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000;
    private static final Duration SETUP_TIMEOUT = Duration.ofSeconds(20);

    private final CqlSession session;
    private final Workload workload;
    private final PrintWriter history;
    private final Semaphore firstAttemptPermits = new Semaphore(3000);
    private final Semaphore resolutionPermits = new Semaphore(200);
    private final Queue<Runnable> finalTasks = new ConcurrentLinkedQueue<>();

    private Recorder(CqlSession session, PrintWriter history) {
        this.session = session;
        this.workload = new Workload(session);
        this.history = history;
    }

    static void main(String[] arguments) throws IOException {
        Path outputDirectory = Path.of(arguments[2]);
        // The default backoff would keep the load off a node during its first seconds.
        DriverConfigLoader configuration = DriverConfigLoader.programmaticBuilder().withDuration(DefaultDriverOption.RECONNECTION_MAX_DELAY, Duration.ofSeconds(1)).build();
        try (CqlSession session = CqlSession.builder().addContactPoint(new InetSocketAddress(arguments[0], 9042)).withLocalDatacenter("dc1").withConfigLoader(configuration).build();
                PrintWriter history = new PrintWriter(Files.newBufferedWriter(outputDirectory.resolve("history.jsonl")))) {
            Recorder recorder = new Recorder(session, history);
            recorder.insertRows();
            Files.createFile(outputDirectory.resolve("started"));
            recorder.sendLoad(Integer.parseInt(arguments[1]), outputDirectory.resolve("stop"));
            recorder.readFinalState();
            Workload.requireTrue(!history.checkError(), "cannot write history.jsonl");
        }
    }

    private void insertRows() {
        Workload.SCHEMA.forEach(cql -> session.execute(SimpleStatement.newInstance(cql).setTimeout(SETUP_TIMEOUT)));
        // Prepares every statement before the faults.
        IntStream.range(0, 20_000).forEach(_ -> workload.createRandomRequest());
        createStatusQuery(Uuids.timeBased(), 0);
        runTasks(IntStream.range(0, Workload.REGISTER_COUNT).mapToObj(key -> () -> {
            Statement<?> batch = addId(BatchStatement.newInstance(BatchType.LOGGED).addAll(workload.createInitialRows(key)), Uuids.timeBased());
            repeatUntil(() -> session.execute(batch).wasApplied());
        }));
    }

    private void sendLoad(int requestsPerSecond, Path stopFile) {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (long dueMicros = getMicros(); !Files.exists(stopFile); dueMicros += 1000) {
                LockSupport.parkNanos(1000 * (dueMicros - getMicros()));
                for (int index = 0; index < requestsPerSecond / 1000 && firstAttemptPermits.tryAcquire(); index++) {
                    executor.execute(() -> runRequest(workload.createRandomRequest(), executor));
                }
            }
        }
    }

    private void runRequest(Workload.Request request, Executor executor) {
        UUID id = request.hasId() ? Uuids.timeBased() : null;
        if (id != null && Workload.drawInt(15) == 0) {
            executor.execute(() -> sendAttempt(request, id, Workload.drawInt(2) == 0, drawNode(session)));
        }
        boolean isFinal = sendAttempt(request, id, false, drawNode(session)).isFinal();
        firstAttemptPermits.release();
        if (id != null && (!isFinal || Workload.drawInt(20) == 0)) {
            resolutionPermits.acquireUninterruptibly();
            resolveId(request, id);
            resolutionPermits.release();
        }
        if (id != null && Workload.drawInt(isFinal ? 25 : 5) == 0) {
            finalTasks.add(() -> resolveId(request, id));
        }
    }

    /** Gets both the status and the answer to a repetition, in a random order. */
    private void resolveId(Workload.Request request, UUID id) {
        boolean isStatusFirst = Workload.drawInt(2) == 0;
        repeatUntil(() -> isSettled(sendAttempt(request, id, isStatusFirst, drawNode(session))));
        repeatUntil(() -> isSettled(sendAttempt(request, id, !isStatusFirst, drawNode(session))));
    }

    private void readFinalState() {
        runTasks(finalTasks.stream());
        Collection<Node> nodes = session.getMetadata().getNodes().values();
        Stream<Workload.Request> reads = Stream.concat(
                IntStream.range(0, Workload.BALANCE_COUNT).mapToObj(index -> workload.createBalanceRead(-index)),
                IntStream.range(0, Workload.PLAYER_COUNT).boxed().flatMap(player ->
                        Stream.of(workload.createWalletRead(List.of(player)), workload.createSlice(player, 0, Workload.ITEM_COUNT))));
        runTasks(reads.flatMap(read -> nodes.stream().map(node -> () -> repeatUntil(() -> isSettled(sendAttempt(read, null, false, node))))));
        runTasks(nodes.stream().map(node -> () -> repeatUntil(() -> scanRegisters(node))));
    }

    /** Records a scan as one read of each register. */
    private boolean scanRegisters(Node node) {
        long startMicros = getMicros();
        Map<Integer, List<Row>> rows = session.execute(SimpleStatement.newInstance("SELECT * FROM c.registers").setNode(node).setTimeout(SETUP_TIMEOUT))
                .all().stream().collect(Collectors.groupingBy(row -> row.getInt("id")));
        System.out.printf("Scan through %s took %.1f s%n", node.getEndPoint(), (getMicros() - startMicros) / 1e6);
        for (int key = 0; key < Workload.REGISTER_COUNT; key++) {
            recordRows(workload.createRegisterRead(key), false, node, startMicros, rows.getOrDefault(key, List.of()));
        }
        return true;
    }

    private Attempt.Outcome sendAttempt(Workload.Request request, @Nullable UUID id, boolean isStatusQuery, @Nullable Node node) {
        Statement<?> statement = id == null ? request.statement()
                : isStatusQuery ? createStatusQuery(id, request.keys().get(Workload.drawInt(request.keys().size())))
                : addId(request.statement(), id);
        long startMicros = getMicros();
        try {
            ResultSet result = session.execute(statement.setNode(node));
            return recordRows(request, isStatusQuery, result.getExecutionInfo().getCoordinator(), startMicros, result.all());
        } catch (DriverException e) {
            return recordAnswer(request, isStatusQuery, node, startMicros, new Workload.Answer(classifyError(e), List.of()), getCauses(e).toList().toString());
        }
    }

    private Attempt.Outcome recordRows(Workload.Request request, boolean isStatusQuery, @Nullable Node node, long startMicros, List<Row> rows) {
        Workload.Answer answer;
        String error = "";
        try {
            answer = isStatusQuery ? new Workload.Answer(Attempt.Outcome.valueOf(rows.getFirst().getString(0)), List.of()) : request.parser().apply(rows);
        } catch (RuntimeException e) {
            answer = new Workload.Answer(Attempt.Outcome.INVALID, List.of());
            error = e + " in " + rows.stream().map(Row::getFormattedContents).toList();
        }
        return recordAnswer(request, isStatusQuery, node, startMicros, answer, error);
    }

    private Attempt.Outcome recordAnswer(Workload.Request request, boolean isStatusQuery, @Nullable Node node, long startMicros, Workload.Answer answer, String error) {
        try {
            history.println(MAPPER.writeValueAsString(new Attempt(request.number(), request.kind(), request.keys().getFirst(), request.expected(), isStatusQuery,
                    node == null ? "" : node.getEndPoint().toString(), startMicros, getMicros(), answer.outcome(), answer.accesses(), error)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return answer.outcome();
    }

    static Attempt.Outcome classifyError(Throwable error) {
        return switch (error) {
            case AllNodesFailedException e -> getCauses(e).map(Recorder::classifyError).max(Comparator.naturalOrder()).orElse(Attempt.Outcome.REFUSED);
            case UnavailableException _, OverloadedException _, BootstrappingException _, NodeUnavailableException _, BusyConnectionException _ -> Attempt.Outcome.REFUSED;
            case InvalidQueryException e when e.getMessage().toLowerCase(Locale.ROOT).contains("aborted") -> Attempt.Outcome.ABORTED;
            case WriteTimeoutException _, ReadTimeoutException _ -> Attempt.Outcome.UNKNOWN;
            case CoordinatorException _ -> Attempt.Outcome.INVALID;
            default -> Attempt.Outcome.UNKNOWN;
        };
    }

    static Stream<Throwable> getCauses(Throwable error) {
        return error instanceof AllNodesFailedException e ? e.getAllErrors().values().stream().flatMap(List::stream) : Stream.of(error);
    }

    private BoundStatement createStatusQuery(UUID id, int key) {
        return workload.bindValues("SELECT transaction_status(?) FROM c.wallets WHERE id = ?", id, key);
    }

    static Statement<?> addId(Statement<?> statement, UUID id) {
        return statement.setCustomPayload(Map.of("request-id", ByteBuffer.allocate(16).putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits()).flip()));
    }

    /** A connected node for half of the calls. Null leaves the choice to the driver. */
    static @Nullable Node drawNode(CqlSession session) {
        List<Node> nodes = session.getMetadata().getNodes().values().stream().filter(node -> node.getOpenConnections() > 0).toList();
        return nodes.isEmpty() || Workload.drawInt(2) == 0 ? null : nodes.get(Workload.drawInt(nodes.size()));
    }

    private static boolean isSettled(Attempt.Outcome outcome) {
        return outcome.isFinal() || outcome == Attempt.Outcome.INVALID;
    }

    static void repeatUntil(BooleanSupplier action) {
        while (true) {
            try {
                if (action.getAsBoolean()) {
                    return;
                }
            } catch (DriverException e) {
                System.err.println("Repeating after " + e);
            }
            LockSupport.parkNanos(100_000_000);
        }
    }

    static void runTasks(Stream<Runnable> tasks) {
        Semaphore permits = new Semaphore(256);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            tasks.forEach(task -> {
                permits.acquireUninterruptibly();
                executor.execute(() -> {
                    task.run();
                    permits.release();
                });
            });
        }
    }

    static long getMicros() {
        return ORIGIN_MICROS + System.nanoTime() / 1000;
    }
}
