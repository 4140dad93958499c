import com.fasterxml.jackson.databind.ObjectMapper;
import module java.base;

/** A process of python_client.py. */
final class PythonClient implements AutoCloseable {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private record Reply(long number, Call.Answer answer) {}

    private final Process process;
    private final PrintWriter input;
    private final AtomicLong lastNumber = new AtomicLong();
    private final Map<Long, CompletableFuture<Call.Answer>> pendingAnswers = new ConcurrentHashMap<>();

    PythonClient(String host, String mode) throws IOException {
        process = new ProcessBuilder(System.getenv("PYTHON"), System.getProperty("python.client"), host, mode).redirectError(ProcessBuilder.Redirect.INHERIT).start();
        input = new PrintWriter(process.outputWriter(), true);
        Thread.ofPlatform().daemon().start(() -> process.inputReader().lines().forEach(this::handleReply));
    }

    Call.Answer execute(Operation operation, Map<String, Long> arguments) {
        long number = lastNumber.incrementAndGet();
        CompletableFuture<Call.Answer> answer = pendingAnswers.computeIfAbsent(number, _ -> new CompletableFuture<>());
        input.println(MAPPER.valueToTree(Map.of("number", number, "cql", operation.cql, "arguments", arguments)));
        Call.Answer result = answer.completeOnTimeout(new Call.Answer(Call.Outcome.UNKNOWN, List.of(), "no answer from python_client.py"), 100, TimeUnit.SECONDS).join();
        return result.outcome() == Call.Outcome.INVALID ? Call.Answer.ofInvalidQuery(result.error()) : result;
    }

    private void handleReply(String line) {
        try {
            Reply reply = MAPPER.readValue(line, Reply.class);
            Optional.ofNullable(pendingAnswers.remove(reply.number())).ifPresent(answer -> answer.complete(reply.answer()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        process.destroy();
    }
}
