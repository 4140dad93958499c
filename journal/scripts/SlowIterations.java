import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/**
 * Arguments: a node's trace (see summarize_trace.py) and its JFR profile. Prints the methods that ran in iterations whose tasks do
 * not explain their CPU time, and the threads that ran while a loop waited for a CPU.
 */
void main(String[] arguments) throws IOException {
    record Iteration(String thread, long startMicros, long micros, long cpuMicros, long waitMicros, long taskCount) {}
    TreeMap<Long, Iteration> iterations = new TreeMap<>();
    for (String line : Files.readAllLines(Path.of(arguments[0]))) {
        long[] numbers = Stream.of(line.split(" ")).skip(1).mapToLong(Long::parseLong).toArray();
        iterations.put(numbers[0], new Iteration(line.split(" ")[0], numbers[0], numbers[1], numbers[2], numbers[3], numbers[4]));
    }
    Map<String, Integer> allCounts = new HashMap<>();
    Map<String, Integer> slowCounts = new HashMap<>();
    Map<String, Integer> competingThreads = new TreeMap<>();
    for (RecordedEvent event : RecordingFile.readAllEvents(Path.of(arguments[1]))) {
        if (!event.getEventType().getName().equals("jdk.ExecutionSample")) {
            continue;
        }
        String thread = event.getThread("sampledThread").getOSName();
        long micros = ChronoUnit.MICROS.between(Instant.EPOCH, event.getStartTime());
        Set<String> methods = event.getStackTrace().getFrames().stream()
                .map(frame -> frame.getMethod().getType().getName().replaceAll(".*[./]", "") + "." + frame.getMethod().getName())
                .collect(Collectors.toSet());
        methods.forEach(method -> allCounts.merge(method, 1, Integer::sum));
        for (Iteration iteration : iterations.subMap(micros - 100_000, micros).values()) {
            if (micros > iteration.startMicros() + iteration.micros()) {
                continue;
            }
            if (iteration.thread().equals(thread) && iteration.cpuMicros() > 800 + 8 * iteration.taskCount()) {
                methods.forEach(method -> slowCounts.merge(method, 1, Integer::sum));
            } else if (!iteration.thread().equals(thread) && 2 * iteration.waitMicros() > iteration.micros()) {
                competingThreads.merge(thread, 1, Integer::sum);
            }
        }
    }
    double slowShare = (double) slowCounts.get("EventLoop.runIterations") / allCounts.get("EventLoop.runIterations");
    IO.println("Share of samples in such iterations: " + slowShare + "; competing threads: " + competingThreads);
    slowCounts.entrySet().stream()
            .filter(entry -> entry.getValue() > 2.5 * slowShare * allCounts.get(entry.getKey()))
            .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
            .limit(50)
            .forEach(entry -> IO.print(entry + "/" + allCounts.get(entry.getKey()) + " "));
}
