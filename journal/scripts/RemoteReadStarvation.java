import io.rondo.cql.priority.LowPriorityService;
import io.rondo.cql.priority.LowPriorityThread;

// Counts the steps of one empty job while other nodes keep the reader threads busy.
// Usage: java -cp RONDO_JARS RemoteReadStarvation.java READER_COUNT CHEAP_REQUESTS_PER_LOOP_SECOND
static final int LOOP_COUNT = 4;

final LowPriorityService service = new LowPriorityService(LOOP_COUNT, System::nanoTime, () -> 0);
final Executor jobExecutor = service.getDataScheduler().createExecutor();
final AtomicInteger stepCount = new AtomicInteger();

void main(String[] arguments) throws InterruptedException {
    Thread.ofPlatform().daemon().start(() -> countCheapRequests(LOOP_COUNT * Integer.parseInt(arguments[1])));
    for (int index = 0; index < Integer.parseInt(arguments[0]); index++) {
        service.executeRead(this::repeatRead);
    }
    Thread.sleep(1500);
    jobExecutor.execute(this::repeatStep);
    Thread.sleep(5000);
    IO.println(stepCount + " steps in 5 s");
}

void countCheapRequests(int requestsPerSecond) {
    long startNanos = System.nanoTime();
    for (long requestCount = 0; ; LockSupport.parkNanos(1_000_000)) {
        for (; requestCount < (System.nanoTime() - startNanos) / 1e9 * requestsPerSecond; requestCount++) {
            service.countCheapRequest();
        }
    }
}

void repeatRead() {
    for (int index = 0; index < 100; index++) {
        for (long endNanos = System.nanoTime() + 20_000; System.nanoTime() < endNanos; ) {
            Thread.onSpinWait();
        }
        LowPriorityThread.pauseIfDue();
    }
    service.executeRead(this::repeatRead);
}

void repeatStep() {
    stepCount.incrementAndGet();
    jobExecutor.execute(this::repeatStep);
}
