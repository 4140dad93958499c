package io.rondo.verify.client;

import io.rondo.verify.Tasks;
import io.rondo.verify.history.Request;
import io.rondo.verify.history.Result;
import io.rondo.verify.history.Timeline;
import io.rondo.verify.workload.Call;
import io.rondo.verify.workload.Keyspace;
import io.rondo.verify.workload.Workload;
import io.rondo.verify.workload.WorkloadType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Runs the three phases of a recording: set-up, open-loop load, and a final audit of every status and row. */
public final class Recorder {
    private static final int MAX_REQUESTS_IN_FLIGHT = 8192;
    private static final int MAX_AUDITS_IN_FLIGHT = 64;
    private static final int AUDITED_STATUS_PERCENT = 10;
    private static final int REQUEST_ID_PERCENT = 65;
    private static final long RETRY_TIMEOUT_MICROS = 60_000_000;
    private static final long RETRY_INTERVAL_MILLIS = 200;

    private final RecordedRequest.Context context;
    private final SplittableRandom random;
    private final List<Workload> workloads;
    private final List<RecordedRequest> requests = new ArrayList<>();

    /** Creates a new keyspace with the workloads' tables and initial rows. */
    public Recorder(Connection connection, Timeline timeline, List<WorkloadType> workloadTypes, SplittableRandom random)
            throws IOException, InterruptedException {
        // Otherwise the driver spends a second on its copy of the schema after each table.
        connection.getSession().setSchemaMetadataEnabled(false);
        Keyspace keyspace = new Keyspace(connection.getSession(), "verify_" + System.currentTimeMillis());
        this.context = new RecordedRequest.Context(connection, keyspace, timeline);
        this.random = random;
        workloads = workloadTypes.stream()
                .map(type -> type.createWorkload(keyspace))
                .toList();
        connection.getSession().setSchemaMetadataEnabled(null);
        connection.getSession().refreshSchema();
        List<Supplier<Result>> attempts = new ArrayList<>();
        for (Workload workload : workloads) {
            workload.createSetupCalls()
                    .forEach(call -> attempts.add(
                            createDelivery(addRequest(call, Request.Phase.SETUP, true))::sendToRandomNode));
        }
        retryUntilFinal(attempts, timeline.getMicros() + RETRY_TIMEOUT_MICROS);
    }

    /**
     * Starts calls at a fixed rate, whatever the cluster answers, until {@code finished}. Returns when they have ended.
     *
     * @param stepsPerSecond how often a workload is asked for calls
     */
    public void runLoad(Request.Phase phase, int stepsPerSecond, BooleanSupplier finished)
            throws IOException, InterruptedException {
        Semaphore permits = new Semaphore(MAX_REQUESTS_IN_FLIGHT);
        long startMicros = context.timeline().getMicros();
        List<Future<?>> deliveries = new ArrayList<>();
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            for (long step = 0; !finished.getAsBoolean(); step++) {
                context.timeline().sleepUntil(startMicros + TimeUnit.SECONDS.toMicros(step) / stepsPerSecond);
                for (Call call : workloads.get(random.nextInt(workloads.size())).createCalls(random)) {
                    boolean withRequestId = !call.written().isEmpty()
                            && !call.isIdempotent()
                            && (call.needsRequestId() || random.nextInt(100) < REQUEST_ID_PERCENT);
                    Delivery delivery = createDelivery(addRequest(call, phase, withRequestId));
                    deliveries.add(Tasks.submitWithPermit(clients, permits, delivery::deliverRequest));
                }
            }
        }
        Tasks.awaitAll(deliveries);
    }

    /**
     * Resolves every open request ID, asks again for the answer of those that met an error and of a sample of the
     * others, and then reads every partition through every node.
     */
    public void auditCluster() throws IOException, InterruptedException {
        long deadlineMicros = context.timeline().getMicros() + RETRY_TIMEOUT_MICROS;
        List<Supplier<Result>> resolutions = new ArrayList<>();
        List<Supplier<Result>> repetitions = new ArrayList<>();
        for (RecordedRequest request : requests) {
            if (request.hasRequestId()
                    && (request.hasFailedAttempt() || random.nextInt(100) < AUDITED_STATUS_PERCENT)) {
                Delivery delivery = createDelivery(request);
                if (!request.hasFinalResult()) {
                    resolutions.add(delivery::queryStatus);
                }
                repetitions.add(random.nextBoolean() ? delivery::queryStatus : delivery::sendToRandomNode);
            }
        }
        retryUntilFinal(resolutions, deadlineMicros);
        retryUntilFinal(repetitions, deadlineMicros);

        List<Supplier<Result>> reads = new ArrayList<>();
        for (int node : context.connection().getMembers()) {
            for (Workload workload : workloads) {
                for (Call call : workload.createFinalReads()) {
                    RecordedRequest request = addRequest(call, Request.Phase.FINAL, false);
                    reads.add(() -> request.sendWithDriver(node));
                }
            }
        }
        retryUntilFinal(reads, deadlineMicros);
    }

    public Keyspace getKeyspace() {
        return context.keyspace();
    }

    /** Reads every partition of the keyspace {@code copyName}, which must equal the original at some time in the given interval. */
    public void readCopy(String copyName, long startMicros, long endMicros) {
        int node = context.connection().getMembers().iterator().next();
        for (Workload workload : workloads) {
            for (Call call : workload.createFinalReads()) {
                addRequest(call, Request.Phase.FINAL, false).readCopy(node, copyName, startMicros, endMicros);
            }
        }
    }

    /** The requests that have been attempted. */
    public List<Request> listRequests() {
        return requests.stream()
                .map(RecordedRequest::toRequest)
                .filter(request -> !request.attempts().isEmpty())
                .toList();
    }

    /** The replicas of each partition in {@code recorded}, according to the driver. */
    public Map<Long, Set<Integer>> findReplicas(List<Request> recorded) {
        return recorded.stream()
                .flatMap(request -> request.partitions().stream())
                .distinct()
                .collect(Collectors.toMap(
                        partition -> partition,
                        partition -> context.connection()
                                .getNumbers(context.keyspace().getReplicas(partition))));
    }

    private RecordedRequest addRequest(Call call, Request.Phase phase, boolean withRequestId) {
        requests.add(new RecordedRequest(context, call, phase, withRequestId));
        return requests.getLast();
    }

    private Delivery createDelivery(RecordedRequest request) {
        return new Delivery(context.connection(), request, random.split());
    }

    /**
     * Repeats each of {@code attempts} until it has a final result. Once one has failed after the deadline, the others are skipped, so that a
     * stalled cluster does not stall the run.
     */
    private void retryUntilFinal(List<Supplier<Result>> attempts, long deadlineMicros)
            throws IOException, InterruptedException {
        Semaphore permits = new Semaphore(MAX_AUDITS_IN_FLIGHT);
        AtomicBoolean expired = new AtomicBoolean();
        List<Future<?>> tasks = new ArrayList<>();
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < attempts.size() && !expired.get(); index++) {
                Supplier<Result> attempt = attempts.get(index);
                tasks.add(Tasks.submitWithPermit(clients, permits, () -> {
                    while (!attempt.get().isFinal()) {
                        if (context.timeline().getMicros() > deadlineMicros) {
                            expired.set(true);
                            return;
                        }
                        Thread.sleep(RETRY_INTERVAL_MILLIS);
                    }
                }));
            }
        }
        Tasks.awaitAll(tasks);
    }
}
