import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import module java.base;

/**
 * Usage: java -cp 'LIB/*' FeatureReport.java OUTPUT_DIRECTORY
 *
 * <p>Checks calls.jsonl, feed.jsonl and each dump-MICROS-NAME.json, and prints the failures after each line of faults.log. The exit code is 1 after a violation.
 */
final class FeatureReport {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final TypeReference<HashMap<String, Long>> ROW_TYPE = new TypeReference<>() {};

    static void main(String[] arguments) throws IOException {
        Path outputDirectory = Path.of(arguments[0]);
        List<Call> calls = readCalls(outputDirectory);
        List<FeedChecker.Commit> feed = readFeed(outputDirectory);
        List<FeedChecker.Dump> dumps = readDumps(outputDirectory);
        printFailures(calls, outputDirectory);
        for (Function<Call, Object> group : List.<Function<Call, Object>>of(Call::operation, Call::driver)) {
            calls.stream().collect(Collectors.groupingBy(group, TreeMap::new, Collectors.groupingBy(call -> call.answer().outcome(), TreeMap::new, Collectors.counting())))
                    .forEach((name, counts) -> System.out.println(name + " " + counts));
        }
        FeedChecker checker = new FeedChecker(calls, feed, dumps, readWrongDates(outputDirectory));
        Map<Object, List<String>> violations = new LinkedHashMap<>(checker.violations);
        Checker.findViolations(convertCalls(calls), List.of()).forEach((rule, evidence) -> violations.put(rule + " without a feed", evidence));
        violations.forEach((rule, evidence) -> evidence.stream().limit(3).forEach(text -> System.out.printf("%s (%d): %.2500s%n", rule, evidence.size(), text)));
        System.out.println(checker.statistics);
        System.out.printf("%d calls, %d requests in the feed, %d dumps, %d violations%n", calls.size(), feed.size(), dumps.size(), violations.values().stream().mapToInt(List::size).sum());
        System.exit(violations.isEmpty() && !feed.isEmpty() ? 0 : 1);
    }

    static List<Call> readCalls(Path outputDirectory) throws IOException {
        return MAPPER.readerFor(Call.class).<Call>readValues(outputDirectory.resolve("calls.jsonl").toFile()).readAll();
    }

    static List<FeedChecker.Commit> readFeed(Path outputDirectory) throws IOException {
        List<FeedChecker.Commit> feed = new ArrayList<>();
        List<JsonNode> events = new ArrayList<>();
        for (Iterator<JsonNode> lines = MAPPER.readerFor(JsonNode.class).readValues(outputDirectory.resolve("feed.jsonl").toFile()); lines.hasNext(); ) {
            JsonNode event = lines.next();
            if (!List.of("create", "alter").contains(event.get("operation").asText()) && events.add(event) && event.get("last").asBoolean()) {
                boolean isWellFormed = events.stream().allMatch(other -> other.get("event_count").asInt() == events.size()
                        && Stream.of("transaction", "request_id", "commit_time").allMatch(field -> other.get(field).equals(event.get(field))));
                feed.add(new FeedChecker.Commit(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(event.get("commit_time").asText())), event.get("request_id").asText(""), isWellFormed,
                        events.stream().map(FeatureReport::convertEvent).toList()));
                events.clear();
            }
        }
        Workload.requireTrue(events.isEmpty(), "feed.jsonl ends within a request");
        return feed;
    }

    static List<FeedChecker.Dump> readDumps(Path outputDirectory) throws IOException {
        List<FeedChecker.Dump> dumps = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(outputDirectory, "dump-*.json")) {
            for (Path file : files) {
                String name = file.getFileName().toString();
                dumps.add(new FeedChecker.Dump(name, Long.parseLong(name.split("-")[1]), MAPPER.readValue(file.toFile(), new TypeReference<>() {})));
            }
        }
        return dumps;
    }

    /** A line of dates.log is "MICROS wrong" before the clocks of all zones are wrong, or "MICROS right" once they are corrected. */
    static LongPredicate readWrongDates(Path outputDirectory) throws IOException {
        NavigableMap<Long, String> events = Report.readEvents(outputDirectory.resolve("dates.log"), 0, "right");
        return micros -> events.floorEntry(micros).getValue().equals("wrong");
    }

    /** The registers and leases without a feed, as {@link Checker} takes them. */
    static List<Attempt> convertCalls(List<Call> calls) {
        Map<Operation, Attempt.Kind> kinds = Map.of(Operation.PLAIN_READ, Attempt.Kind.REGISTER_READ, Operation.PLAIN_WRITE, Attempt.Kind.REGISTER_WRITE, Operation.PLAIN_CAS, Attempt.Kind.REGISTER_CAS,
                Operation.LEASE_WRITE, Attempt.Kind.TTL_WRITE, Operation.LEASE_READ, Attempt.Kind.TTL_READ);
        List<Attempt> attempts = new ArrayList<>();
        for (Call call : calls.stream().filter(call -> kinds.containsKey(call.operation())).toList()) {
            Call.Outcome outcome = call.answer().outcome();
            Map<String, Long> row = call.answer().rows().isEmpty() ? Map.of() : call.answer().rows().getFirst();
            Attempt.Outcome converted = outcome != Call.Outcome.RESULT ? Attempt.Outcome.valueOf(outcome.name())
                    : call.operation().retry == Operation.Retry.READ ? Attempt.Outcome.READ : row.getOrDefault("[applied]", 1L) == 1 ? Attempt.Outcome.APPLIED : Attempt.Outcome.NOT_APPLIED;
            boolean hasValue = outcome == Call.Outcome.RESULT && converted != Attempt.Outcome.APPLIED;
            BiFunction<Boolean, Attempt.Outcome, Attempt> create = (isStatusQuery, result) -> new Attempt(call.request(), kinds.get(call.operation()), (int) call.getArgument("a"),
                    call.arguments().getOrDefault("seconds", call.arguments().getOrDefault("expected", 0L)), isStatusQuery, call.driver().name(), call.startMicros(), call.endMicros(), result,
                    hasValue ? Attempt.Access.ofValue(row.getOrDefault("writer", 0L)) : List.of(), call.answer().error());
            attempts.add(create.apply(outcome.isStatus(), converted));
            // The call of a plug-in includes the write before the status query.
            if (outcome.isStatus() && call.requestId().isEmpty()) {
                attempts.add(create.apply(false, Attempt.Outcome.UNKNOWN));
            }
        }
        return attempts;
    }

    private static FeedChecker.Change convertEvent(JsonNode event) {
        Map<String, Long> key = MAPPER.convertValue(event.get("key"), ROW_TYPE);
        Function<String, Map<String, Long>> convertRow = field -> {
            Map<String, Long> row = new HashMap<>();
            if (event.hasNonNull(field)) {
                row.putAll(key);
                row.putAll(MAPPER.convertValue(event.get(field), ROW_TYPE));
                row.values().removeIf(Objects::isNull);
            }
            return Map.copyOf(row);
        };
        return new FeedChecker.Change(Model.Key.ofRow(event.get("table").asText().substring("f.".length()), key), convertRow.apply("before"), convertRow.apply("after"));
    }

    /** A line of down.log is "MICROS DIGITS": the nodes that are down, paused or cut off from then on. A call counts if each of its partitions had a majority throughout. */
    private static void printFailures(List<Call> calls, Path outputDirectory) throws IOException {
        long originMicros = calls.stream().mapToLong(Call::startMicros).min().orElseThrow();
        NavigableMap<Long, String> faults = Report.readEvents(outputDirectory.resolve("faults.log"), originMicros, "load");
        NavigableMap<Long, String> downNodes = Report.readEvents(outputDirectory.resolve("down.log"), originMicros, "0");
        Predicate<Call> hasMajority = call -> downNodes.subMap(downNodes.floorKey(call.startMicros()), true, call.endMicros(), true).values().stream()
                .mapToInt(digits -> digits.chars().map(digit -> 1 << digit - '0').sum()).allMatch(mask -> call.replicaMasks().stream().allMatch(replicas -> Integer.bitCount(replicas & ~mask) >= 2));
        NavigableMap<Long, String> feedDelays = Report.readEvents(outputDirectory.resolve("feed-delay.log"), originMicros, "0");
        System.out.println("First calls whose partitions had a majority: count, failures, 99th percentile, failures of purchases, the longest delay of the feed, and the most frequent error");
        calls.stream().collect(Collectors.toMap(Call::request, call -> call, (first, _) -> first)).values().stream().filter(hasMajority)
                .collect(Collectors.groupingBy(call -> faults.floorKey(call.startMicros()), TreeMap::new, Collectors.toList())).forEach((micros, group) -> {
                    List<Call> failures = group.stream().filter(call -> call.answer().outcome().compareTo(Call.Outcome.APPLIED) >= 0).toList();
                    long[] latencies = group.stream().mapToLong(call -> call.endMicros() - call.startMicros()).sorted().toArray();
                    String error = failures.stream().collect(Collectors.groupingBy(call -> call.answer().error().replaceAll("com\\.datastax[a-z.]*|[0-9a-f]*[0-9][0-9a-f]*", ""), Collectors.counting()))
                            .entrySet().stream().max(Map.Entry.comparingByValue()).map(entry -> entry.getValue() + " x " + entry.getKey()).orElse("");
                    int delaySeconds = feedDelays.subMap(micros, Objects.requireNonNullElse(faults.higherKey(micros), FeedChecker.NEVER)).values().stream().mapToInt(Integer::parseInt).max().orElse(0);
                    System.out.printf("%5.1f s %-34.34s %6d %5d %5d ms %4d/%-5d %3d s %.130s%n", (micros - originMicros) / 1e6, faults.get(micros), group.size(), failures.size(), latencies[latencies.length * 99 / 100] / 1000,
                            countPurchases(failures), countPurchases(group), delaySeconds, error);
                });
    }

    private static long countPurchases(List<Call> calls) {
        return calls.stream().filter(call -> call.operation() == Operation.PURCHASE).count();
    }
}
