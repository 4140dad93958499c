import module java.base;

/** Checks a history of {@link Recorder} against the promises. It shares no code with rondo-verify. */
final class Checker {
    enum Rule { VALID_ANSWER, FINAL_STATUS, DEFINITE_ERROR, CONDITION, ONE_WINNER, UNWRITTEN_VALUE, LINEARIZABILITY, REPLAY, SERIALIZABILITY, EXACTLY_ONCE, EARLY_EXPIRY, LATE_EXPIRY, RESURRECTION, MINORITY_ANSWER }

    /** An interval in which the coordinators that match {@code nodePattern} reach no majority. */
    record Isolation(long startMicros, long endMicros, String nodePattern) {}

    private record Version(int object, long number) {}

    /** The earliest end and the latest start among a plain write, the CASes that follow from it, and their reads. */
    private record Zone(long minEndMicros, long maxStartMicros, long value) {}

    private static final long NEVER = Long.MAX_VALUE / 2;
    /** 0.5 s, and 0.1% of the longest TTL. */
    private static final long EXPIRY_TOLERANCE_MICROS = 503_000;

    private final Map<Rule, List<String>> violations = new TreeMap<>();

    static long getInitialState(int object) {
        return object % 2 == 0 ? 1000 : new SplittableRandom(object).nextInt(1 << 16) | 0b1000_0100_0010_0001;
    }

    static Map<Rule, List<String>> findViolations(List<Attempt> history, List<Isolation> isolations) {
        Checker checker = new Checker();
        history.forEach(attempt -> checker.checkAttempt(attempt, isolations));
        List<Attempt> requests = history.stream().collect(Collectors.groupingBy(Attempt::request)).values().stream().map(checker::mergeAttempts).toList();
        groupByKey(requests, Attempt.Kind.REGISTER_READ, Attempt.Kind.REGISTER_CAS).forEach(checker::checkRegister);
        checker.checkTransactions(selectKinds(requests, Attempt.Kind.WALLET_READ, Attempt.Kind.TRANSACTION_TRADE).filter(Attempt::hasResult).toList());
        groupByKey(requests, Attempt.Kind.DEBIT, Attempt.Kind.BALANCE_READ).forEach(checker::checkBalance);
        NavigableMap<Long, Long> outages = findOutages(history);
        groupByKey(requests, Attempt.Kind.TTL_WRITE, Attempt.Kind.TTL_READ).forEach(lease -> checker.checkLease(lease, outages));
        return checker.violations;
    }

    /** The start and length of each interval of over 0.5 s without any result. */
    static NavigableMap<Long, Long> findOutages(List<Attempt> history) {
        long[] ends = history.stream().filter(Attempt::hasResult).mapToLong(Attempt::endMicros).sorted().toArray();
        NavigableMap<Long, Long> outages = new TreeMap<>();
        IntStream.range(1, ends.length).filter(index -> ends[index] - ends[index - 1] > 500_000).forEach(index -> outages.put(ends[index - 1], ends[index] - ends[index - 1]));
        return outages;
    }

    private void checkAttempt(Attempt attempt, List<Isolation> isolations) {
        checkRule(Rule.VALID_ANSWER, attempt.outcome() != Attempt.Outcome.INVALID, attempt);
        for (Isolation isolation : isolations) {
            boolean isIsolated = attempt.startMicros() > isolation.startMicros() && attempt.endMicros() < isolation.endMicros() && attempt.node().matches(isolation.nodePattern());
            checkRule(Rule.MINORITY_ANSWER, !isIsolated || !attempt.outcome().isFinal(), attempt);
        }
        if (attempt.hasResult() && attempt.outcome() == Attempt.Outcome.NOT_APPLIED) {
            checkRule(Rule.CONDITION, attempt.kind() != Attempt.Kind.REGISTER_CAS || attempt.readValue() != attempt.expected(), attempt);
            checkRule(Rule.CONDITION, attempt.kind() != Attempt.Kind.WALLET_CAS || attempt.accesses().getFirst().version() != attempt.expected(), attempt);
        }
    }

    /** A request takes effect after the start of its first attempt that was not refused, and before its first final answer. */
    private Attempt mergeAttempts(List<Attempt> attempts) {
        List<Attempt> answers = attempts.stream().filter(attempt -> attempt.outcome().isFinal()).toList();
        long startMicros = attempts.stream().filter(attempt -> !attempt.isStatusQuery() && attempt.outcome() != Attempt.Outcome.REFUSED).mapToLong(Attempt::startMicros).min().orElse(NEVER);
        if (answers.isEmpty()) {
            return attempts.getFirst().withAnswer(startMicros == NEVER ? Attempt.Outcome.REFUSED : Attempt.Outcome.UNKNOWN, List.of()).withInterval(startMicros, NEVER);
        }
        Attempt result = answers.stream().filter(Attempt::hasResult).findFirst().orElse(answers.getFirst());
        long endMicros = answers.stream().mapToLong(Attempt::endMicros).min().orElseThrow();
        checkRule(Rule.FINAL_STATUS, answers.stream().allMatch(answer -> answer.outcome() == result.outcome() && (!answer.hasResult() || answer.accesses().equals(result.accesses()))), attempts);
        checkRule(Rule.DEFINITE_ERROR, result.outcome() == Attempt.Outcome.ABORTED || startMicros <= endMicros, attempts);
        return result.withInterval(startMicros, endMicros);
    }

    /** Values are unique, so the order within a zone is known, and no two zones may each have to precede the other. */
    private void checkRegister(List<Attempt> requests) {
        Map<Long, Attempt> writes = new HashMap<>();
        Map<Long, List<Attempt>> reads = new HashMap<>();
        Deque<Long> pendingValues = new ArrayDeque<>();
        for (Attempt request : requests) {
            if (!request.accesses().isEmpty()) {
                reads.computeIfAbsent(request.readValue(), _ -> new ArrayList<>()).add(request);
                pendingValues.add(request.readValue());
            } else if (request.kind() != Attempt.Kind.REGISTER_READ && mayBeApplied(request)) {
                writes.put(request.request(), request);
                if (request.outcome() == Attempt.Outcome.APPLIED) {
                    pendingValues.add(request.request());
                }
            }
        }
        Set<Long> writtenValues = new HashSet<>(Set.of(0L));
        List<Long> firstValues = new ArrayList<>(writtenValues);
        Map<Long, Long> successors = new HashMap<>();
        writes.put(0L, requests.getFirst().withInterval(0, 0));
        for (Long value; (value = pendingValues.poll()) != null; ) {
            Attempt write = writes.get(value);
            if (!writtenValues.add(value) || !checkRule(Rule.UNWRITTEN_VALUE, write != null, value, reads.getOrDefault(value, List.of()))) {
                continue;
            }
            if (write.kind() == Attempt.Kind.REGISTER_CAS) {
                checkRule(Rule.ONE_WINNER, successors.put(write.expected(), value) == null, write);
                pendingValues.add(write.expected());
            } else {
                firstValues.add(value);
            }
        }
        List<Zone> zones = new ArrayList<>();
        for (Long firstValue : firstValues) {
            long minEndMicros = NEVER;
            long maxStartMicros = 0;
            for (Long value = firstValue; value != null; value = successors.get(value)) {
                for (List<Attempt> step : List.of(List.of(writes.get(value)), reads.getOrDefault(value, List.of()))) {
                    long earlierStartMicros = maxStartMicros;
                    for (Attempt request : step) {
                        checkRule(Rule.LINEARIZABILITY, request.endMicros() >= earlierStartMicros, request, earlierStartMicros);
                        minEndMicros = Math.min(minEndMicros, request.endMicros());
                        maxStartMicros = Math.max(maxStartMicros, request.startMicros());
                    }
                }
            }
            zones.add(new Zone(minEndMicros, maxStartMicros, firstValue));
        }
        checkZones(requests.getFirst().key(), zones);
    }

    private void checkZones(int key, List<Zone> zones) {
        zones.sort(Comparator.comparingLong(Zone::minEndMicros));
        NavigableMap<Long, Zone> latestZoneByEnd = new TreeMap<>();
        for (Zone zone : zones) {
            Map.Entry<Long, Zone> earlier = latestZoneByEnd.lowerEntry(zone.maxStartMicros());
            if (earlier != null) {
                checkRule(Rule.LINEARIZABILITY, earlier.getValue().maxStartMicros() <= zone.minEndMicros(), key, earlier.getValue(), zone);
            }
            if (latestZoneByEnd.isEmpty() || latestZoneByEnd.lastEntry().getValue().maxStartMicros() < zone.maxStartMicros()) {
                latestZoneByEnd.put(zone.minEndMicros(), zone);
            }
        }
    }

    private void checkTransactions(List<Attempt> unsortedRequests) {
        List<Attempt> requests = unsortedRequests.stream().sorted(Comparator.comparingLong(Attempt::endMicros)).toList();
        int count = requests.size();
        long[] ends = requests.stream().mapToLong(Attempt::endMicros).toArray();
        Map<Version, Integer> writers = new HashMap<>();
        Map<Version, Long> states = new HashMap<>();
        for (int index = 0; index < count; index++) {
            for (Attempt.Access access : requests.get(index).accesses()) {
                states.put(new Version(access.object(), 0), getInitialState(access.object()));
                if (access.mode() == Attempt.Mode.WRITE) {
                    Version version = new Version(access.object(), access.version() + 1);
                    checkRule(Rule.ONE_WINNER, writers.put(version, index) == null, requests.get(index));
                    states.put(version, access.delta());
                }
            }
        }
        writers.keySet().stream().sorted(Comparator.comparingLong(Version::number))
                .forEach(version -> states.merge(version, states.getOrDefault(new Version(version.object(), version.number() - 1), 0L), Long::sum));
        List<List<Integer>> edges = createRealTimeEdges(requests.stream().mapToLong(Attempt::startMicros).toArray(), ends);
        for (int index = 0; index < count; index++) {
            Attempt request = requests.get(index);
            for (Attempt.Access access : request.accesses()) {
                Version next = new Version(access.object(), access.version() + 1);
                Version seen = access.mode() == Attempt.Mode.READ_LATER ? next : new Version(access.object(), access.version());
                if (checkRule(Rule.UNWRITTEN_VALUE, states.containsKey(seen), seen, request)) {
                    checkRule(Rule.REPLAY, (states.get(seen) & access.mask()) == access.state(), seen, states.get(seen), request);
                }
                if (writers.containsKey(seen)) {
                    edges.get(writers.get(seen)).add(index);
                }
                if (access.mode() == Attempt.Mode.READ && writers.containsKey(next)) {
                    edges.get(index).add(writers.get(next));
                }
            }
        }
        findCycle(edges).ifPresent(cycle -> checkRule(Rule.SERIALIZABILITY, false, cycle.stream().filter(vertex -> vertex < count).limit(6).map(requests::get).toList()));
    }

    /** Vertex {@code index} is a request, and {@code ends.length + index} the time of its end. {@code ends} is sorted. */
    static List<List<Integer>> createRealTimeEdges(long[] starts, long[] ends) {
        int count = ends.length;
        List<List<Integer>> edges = Stream.<List<Integer>>generate(ArrayList::new).limit(2L * count).toList();
        for (int index = 0; index < count; index++) {
            edges.get(index).add(count + index);
            if (index > 0) {
                edges.get(count + index - 1).add(count + index);
            }
            int finishedCount = countBelow(ends, starts[index]);
            if (finishedCount > 0) {
                edges.get(count + finishedCount - 1).add(index);
            }
        }
        return edges;
    }

    /** The vertices of one cycle, against the direction of its edges. */
    static Optional<List<Integer>> findCycle(List<List<Integer>> edges) {
        int[] inDegrees = new int[edges.size()];
        edges.forEach(targets -> targets.forEach(target -> inDegrees[target]++));
        Deque<Integer> ready = IntStream.range(0, edges.size()).filter(vertex -> inDegrees[vertex] == 0).boxed().collect(Collectors.toCollection(ArrayDeque::new));
        while (!ready.isEmpty()) {
            for (int target : edges.get(ready.remove())) {
                if (--inDegrees[target] == 0) {
                    ready.add(target);
                }
            }
        }
        Map<Integer, Integer> predecessors = new TreeMap<>();
        IntStream.range(0, edges.size()).filter(vertex -> inDegrees[vertex] > 0).forEach(vertex -> edges.get(vertex).forEach(target -> predecessors.putIfAbsent(target, vertex)));
        return predecessors.keySet().stream().findFirst().map(first -> {
            Set<Integer> path = new LinkedHashSet<>();
            int repeated = Stream.iterate(first, predecessors::get).filter(vertex -> !path.add(vertex)).findFirst().orElseThrow();
            return path.stream().dropWhile(vertex -> vertex != repeated).toList();
        });
    }

    private void checkBalance(List<Attempt> requests) {
        List<Attempt> debits = requests.stream().filter(request -> request.outcome() == Attempt.Outcome.APPLIED).toList();
        long[] starts = debits.stream().mapToLong(Attempt::startMicros).sorted().toArray();
        long[] ends = debits.stream().mapToLong(Attempt::endMicros).sorted().toArray();
        NavigableMap<Long, Long> maxCountByEnd = new TreeMap<>(Map.of(0L, 0L));
        for (Attempt read : sortReads(requests)) {
            long minCount = Math.max(countBelow(ends, read.startMicros()), maxCountByEnd.lowerEntry(read.startMicros()).getValue());
            long maxCount = countBelow(starts, read.endMicros() + 1);
            checkRule(Rule.EXACTLY_ONCE, minCount <= read.readValue() && read.readValue() <= maxCount, minCount, maxCount, read);
            maxCountByEnd.put(read.endMicros(), Math.max(read.readValue(), maxCountByEnd.lastEntry().getValue()));
        }
    }

    /** An outage of the whole cluster need not count toward a TTL. */
    private void checkLease(List<Attempt> requests, NavigableMap<Long, Long> outages) {
        Attempt write = requests.stream().filter(request -> request.kind() == Attempt.Kind.TTL_WRITE && mayBeApplied(request)).findFirst().orElse(null);
        List<Attempt> reads = sortReads(requests);
        if (write == null) {
            reads.forEach(read -> checkRule(Rule.UNWRITTEN_VALUE, read.readValue() == 0, read));
            return;
        }
        long ttlMicros = write.expected() * 1_000_000;
        long writtenMicros = reads.stream().filter(read -> read.readValue() != 0).mapToLong(Attempt::endMicros).reduce(write.endMicros(), Math::min);
        long expiredMicros = NEVER;
        for (Attempt read : reads) {
            if (read.readValue() != 0) {
                long outageMicros = outages.headMap(read.endMicros()).entrySet().stream().filter(outage -> outage.getKey() + outage.getValue() > writtenMicros).mapToLong(Map.Entry::getValue).sum();
                checkRule(Rule.UNWRITTEN_VALUE, read.readValue() == write.request() && read.endMicros() >= write.startMicros(), write, read);
                checkRule(Rule.RESURRECTION, read.startMicros() <= expiredMicros, write, expiredMicros, read);
                checkRule(Rule.LATE_EXPIRY, read.startMicros() <= writtenMicros + ttlMicros + outageMicros + EXPIRY_TOLERANCE_MICROS, write, read);
            } else if (read.startMicros() > writtenMicros) {
                checkRule(Rule.EARLY_EXPIRY, read.endMicros() >= write.startMicros() + ttlMicros - EXPIRY_TOLERANCE_MICROS, write, read);
                expiredMicros = Math.min(expiredMicros, read.endMicros());
            }
        }
    }

    private boolean checkRule(Rule rule, boolean isSatisfied, Object... evidence) {
        if (!isSatisfied) {
            violations.computeIfAbsent(rule, _ -> new ArrayList<>()).add(Arrays.toString(evidence));
        }
        return isSatisfied;
    }

    private static boolean mayBeApplied(Attempt request) {
        return request.outcome() == Attempt.Outcome.APPLIED || request.outcome() == Attempt.Outcome.UNKNOWN;
    }

    private static List<Attempt> sortReads(List<Attempt> requests) {
        return requests.stream().filter(request -> request.outcome() == Attempt.Outcome.READ).sorted(Comparator.comparingLong(Attempt::endMicros)).toList();
    }

    static int countBelow(long[] sortedValues, long bound) {
        int index = Arrays.binarySearch(sortedValues, bound);
        while (index > 0 && sortedValues[index - 1] == bound) {
            index--;
        }
        return index < 0 ? -index - 1 : index;
    }

    private static Stream<Attempt> selectKinds(List<Attempt> requests, Attempt.Kind first, Attempt.Kind last) {
        Set<Attempt.Kind> kinds = EnumSet.range(first, last);
        return requests.stream().filter(request -> kinds.contains(request.kind()));
    }

    private static Collection<List<Attempt>> groupByKey(List<Attempt> requests, Attempt.Kind first, Attempt.Kind last) {
        return selectKinds(requests, first, last).collect(Collectors.groupingBy(Attempt::key)).values();
    }
}
