import module java.base;

/**
 * Usage: java -cp 'LIB/*' Mutations.java OUTPUT_DIRECTORY
 *
 * <p>Adds wrong answers to a valid history, and fails unless each violates the expected rule.
 */
final class Mutations {
    private static final long NEW_REQUEST = 1L << 50;

    private List<Attempt> history = List.of();

    void main(String[] arguments) throws IOException {
        history = Report.readHistory(Path.of(arguments[0]));
        Workload.requireTrue(Checker.findViolations(history, List.of()).isEmpty(), "the unchanged history has violations");
        long endMicros = history.stream().mapToLong(Attempt::endMicros).max().orElseThrow() + 1;
        Attempt write = findResult(Attempt.Kind.REGISTER_WRITE, attempt -> attempt.key() == 0);
        Attempt read = findResult(Attempt.Kind.REGISTER_READ, attempt -> attempt.key() == 0 && attempt.readValue() != 0);
        Attempt cas = findResult(Attempt.Kind.REGISTER_CAS, attempt -> attempt.outcome() == Attempt.Outcome.APPLIED);
        Attempt failedCas = findResult(Attempt.Kind.REGISTER_CAS, attempt -> attempt.key() == 0 && attempt.outcome() == Attempt.Outcome.NOT_APPLIED);
        Attempt trade = findResult(Attempt.Kind.TRANSACTION_TRADE, attempt -> attempt.outcome() == Attempt.Outcome.APPLIED);
        Attempt slice = findResult(Attempt.Kind.SLICE, attempt -> attempt.key() == 0);
        Attempt lease = findResult(Attempt.Kind.TTL_READ, attempt -> attempt.readValue() != 0);
        Attempt leaseWrite = findResult(Attempt.Kind.TTL_WRITE, attempt -> attempt.endMicros() - attempt.startMicros() < 100_000);
        Attempt.Access items = slice.accesses().getFirst();
        Attempt.Access seller = trade.accesses().get(0);
        Attempt.Access buyer = trade.accesses().get(1);

        expectViolation("corrupt row", Checker.Rule.VALID_ANSWER, copyRequest(read).withAnswer(Attempt.Outcome.INVALID, List.of()));
        expectViolation("changed status", Checker.Rule.FINAL_STATUS, trade.withAnswer(Attempt.Outcome.ABORTED, List.of()));
        expectViolation("changed result", Checker.Rule.FINAL_STATUS, trade.withAnswer(Attempt.Outcome.APPLIED, trade.accesses().reversed()));
        expectViolation("refused write is applied", Checker.Rule.DEFINITE_ERROR, copyRequest(write).withAnswer(Attempt.Outcome.REFUSED, List.of()),
                new Attempt(NEW_REQUEST, write.kind(), 0, 0, true, "", endMicros, endMicros, Attempt.Outcome.APPLIED, List.of(), ""));
        expectViolation("true condition fails", Checker.Rule.CONDITION, copyRequest(cas).withAnswer(Attempt.Outcome.NOT_APPLIED, Attempt.Access.ofValue(cas.expected())));
        expectViolation("two CASes win", Checker.Rule.ONE_WINNER, copyRequest(cas));
        expectViolation("item is sold twice", Checker.Rule.ONE_WINNER, copyRequest(trade));
        expectViolation("failed CAS is read", Checker.Rule.UNWRITTEN_VALUE, copyRequest(read).withAnswer(Attempt.Outcome.READ, Attempt.Access.ofValue(failedCas.request())));
        expectViolation("stale read", Checker.Rule.LINEARIZABILITY, copyRequest(read).withInterval(endMicros, endMicros));
        expectViolation("read before its write", Checker.Rule.LINEARIZABILITY, copyRequest(read).withInterval(1, 2));
        expectViolation("lost item", Checker.Rule.REPLAY, copyRequest(slice).withAnswer(Attempt.Outcome.READ,
                List.of(new Attempt.Access(Attempt.Mode.READ, items.object(), items.version(), items.state() & items.state() - 1, items.mask(), 0))));
        expectViolation("stale slice", Checker.Rule.SERIALIZABILITY, copyRequest(slice).withInterval(endMicros, endMicros));
        expectViolation("half of a trade", Checker.Rule.SERIALIZABILITY, copyRequest(trade).withAnswer(Attempt.Outcome.READ, List.of(
                new Attempt.Access(Attempt.Mode.READ, seller.object(), seller.version() + 1, 0, 0, 0), new Attempt.Access(Attempt.Mode.READ, buyer.object(), buyer.version(), 0, 0, 0))));
        expectViolation("lost debit", Checker.Rule.EXACTLY_ONCE, copyRequest(findResult(Attempt.Kind.DEBIT, _ -> true)));
        expectViolation("expired row returns", Checker.Rule.RESURRECTION, copyRequest(lease).withInterval(endMicros, endMicros));
        expectViolation("late expiry", Checker.Rule.LATE_EXPIRY, copyRequest(lease).withInterval(endMicros, endMicros));
        expectViolation("early expiry", Checker.Rule.EARLY_EXPIRY, new Attempt(NEW_REQUEST, Attempt.Kind.TTL_READ, leaseWrite.key(), 0, false, "",
                leaseWrite.endMicros() + 1, leaseWrite.endMicros() + 2, Attempt.Outcome.READ, Attempt.Access.ofValue(0), ""));
        requireRule("answer of a minority", Checker.Rule.MINORITY_ANSWER, Checker.findViolations(history, List.of(new Checker.Isolation(read.startMicros() - 1, read.endMicros() + 1, ".*"))).keySet());
    }

    private Attempt findResult(Attempt.Kind kind, Predicate<Attempt> condition) {
        return history.stream().filter(attempt -> attempt.kind() == kind && attempt.hasResult()).filter(condition).findFirst().orElseThrow();
    }

    private static Attempt copyRequest(Attempt attempt) {
        return new Attempt(NEW_REQUEST, attempt.kind(), attempt.key(), attempt.expected(), false, "", attempt.startMicros(), attempt.endMicros(), attempt.outcome(), attempt.accesses(), "");
    }

    private void expectViolation(String name, Checker.Rule expected, Attempt... added) {
        requireRule(name, expected, Checker.findViolations(Stream.concat(history.stream(), Stream.of(added)).toList(), List.of()).keySet());
    }

    private static void requireRule(String name, Checker.Rule expected, Set<Checker.Rule> actual) {
        System.out.println(name + ": " + actual);
        Workload.requireTrue(actual.contains(expected), "expected " + expected + " for mutation '" + name + "'");
    }
}
