import com.fasterxml.jackson.databind.ObjectMapper;
import module java.base;

/**
 * Usage: java -cp 'LIB/*' Report.java OUTPUT_DIRECTORY
 *
 * <p>Prints the outcomes after each line "MICROS TEXT" of faults.log, and the violations. The text "isolated PATTERN" says that those
 * coordinators reach no majority until the next line. The exit code is 1 after a violation.
 */
final class Report {
    static void main(String[] arguments) throws IOException {
        Path outputDirectory = Path.of(arguments[0]);
        List<Attempt> history = readHistory(outputDirectory);
        long originMicros = history.stream().mapToLong(Attempt::startMicros).min().orElseThrow();
        NavigableMap<Long, String> faults = readEvents(outputDirectory.resolve("faults.log"), originMicros, "load");
        List<Checker.Isolation> isolations = faults.entrySet().stream().filter(fault -> fault.getValue().startsWith("isolated "))
                .map(fault -> new Checker.Isolation(fault.getKey(), faults.higherKey(fault.getKey()), fault.getValue().split(" ")[1])).toList();
        history.stream().collect(Collectors.groupingBy(attempt -> faults.floorKey(attempt.startMicros()), TreeMap::new, countOutcomes()))
                .forEach((micros, counts) -> System.out.printf("%5.1f s %-42s %s%n", (micros - originMicros) / 1e6, faults.get(micros), counts));
        history.stream().collect(Collectors.groupingBy(attempt -> attempt.isStatusQuery() ? "STATUS" : attempt.kind().name(), TreeMap::new, countOutcomes()))
                .forEach((kind, counts) -> System.out.println(kind + " " + counts));
        Checker.findOutages(history).forEach((micros, length) -> System.out.printf("No result from %.1f s for %.1f s%n", (micros - originMicros) / 1e6, length / 1e6));
        Map<Checker.Rule, List<String>> violations = Checker.findViolations(history, isolations);
        violations.forEach((rule, evidence) -> evidence.stream().limit(3).forEach(text -> System.out.printf("%s (%d): %.1500s%n", rule, evidence.size(), text)));
        System.out.println(history.size() + " attempts, " + violations.values().stream().mapToInt(List::size).sum() + " violations");
        System.exit(violations.isEmpty() ? 0 : 1);
    }

    /** The lines "MICROS TEXT" of {@code file}, and {@code firstText} at {@code originMicros}. */
    static NavigableMap<Long, String> readEvents(Path file, long originMicros, String firstText) throws IOException {
        NavigableMap<Long, String> events = new TreeMap<>(Map.of(originMicros, firstText));
        Files.readAllLines(file).stream().map(line -> line.split(" ", 2)).forEach(fields -> events.put(Long.parseLong(fields[0]), fields[1]));
        return events;
    }

    static List<Attempt> readHistory(Path outputDirectory) throws IOException {
        return new ObjectMapper().readerFor(Attempt.class).<Attempt>readValues(outputDirectory.resolve("history.jsonl").toFile()).readAll();
    }

    private static Collector<Attempt, ?, TreeMap<Attempt.Outcome, Long>> countOutcomes() {
        return Collectors.groupingBy(Attempt::outcome, TreeMap::new, Collectors.counting());
    }
}
