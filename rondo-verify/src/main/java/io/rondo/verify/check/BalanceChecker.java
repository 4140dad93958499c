package io.rondo.verify.check;

import io.rondo.verify.history.Result;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks amounts that requests add to and subtract from. An amount must lie between the bounds that the finished and
 * the concurrent writes allow. The bounds coincide once every write is resolved, so the final read is checked exactly.
 */
final class BalanceChecker {
    private final Findings findings;
    private final Map<String, Account> accounts = new HashMap<>();

    private BalanceChecker(Findings findings) {
        this.findings = findings;
    }

    static void checkBalances(List<Operation> operations, Findings findings) {
        BalanceChecker checker = new BalanceChecker(findings);
        operations.stream().filter(Operation::mayHaveApplied).forEach(checker::addWrite);
        checker.accounts.values().forEach(Account::accumulateSums);
        for (Operation operation : operations) {
            operation.observed().forEach((key, amount) -> checker.checkAmount(operation, key, amount));
            if (operation.result() == Result.READ) {
                operation.request().expected().forEach((asset, total) -> checker.checkTotal(operation, asset, total));
            } else if (operation.result() == Result.NOT_APPLIED) {
                checker.checkConditionFailed(operation);
            }
        }
    }

    private void addWrite(Operation write) {
        write.request().written().forEach((key, difference) -> {
            Account account = getAccount(key);
            (difference < 0 ? account.debits : account.credits).addWrite(write, difference);
        });
    }

    private void checkAmount(Operation read, String key, long amount) {
        Account account = getAccount(key);
        long minimum = account.getMinimum(read);
        long maximum = account.getMaximum(read);
        findings.countChecked(Promise.EXACTLY_ONCE, 1);
        if (amount < minimum || amount > maximum) {
            findings.addViolation(
                    Promise.EXACTLY_ONCE,
                    "%s is %d, but the writes allow only %d to %d".formatted(key, amount, minimum, maximum),
                    read);
        }
        if (amount < 0) {
            findings.addViolation(Promise.CONSERVATION, key + " is negative: " + amount, read);
        }
    }

    private void checkTotal(Operation snapshot, String asset, long expectedTotal) {
        long total = snapshot.observed().entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(asset + "@"))
                .mapToLong(Map.Entry::getValue)
                .sum();
        findings.countChecked(Promise.CONSERVATION, 1);
        if (total != expectedTotal) {
            findings.addViolation(
                    Promise.CONSERVATION,
                    "a snapshot holds %d of %s, expected %d".formatted(total, asset, expectedTotal),
                    snapshot);
        }
    }

    private void checkConditionFailed(Operation write) {
        if (write.request().written().entrySet().stream()
                .allMatch(entry -> entry.getValue() >= 0
                        || getAccount(entry.getKey()).getMinimum(write) + entry.getValue() >= 0)) {
            findings.addViolation(
                    Promise.EXACTLY_ONCE, "a write was not applied although every amount sufficed", write);
        }
    }

    private Account getAccount(String key) {
        return accounts.computeIfAbsent(key, _ -> new Account());
    }

    private static final class Account {
        private final Sums credits = new Sums();
        private final Sums debits = new Sums();

        void accumulateSums() {
            credits.accumulateSums();
            debits.accumulateSums();
        }

        long getMinimum(Operation operation) {
            return credits.getCertainSum(operation) + debits.getPossibleSum(operation);
        }

        long getMaximum(Operation operation) {
            return credits.getPossibleSum(operation) + debits.getCertainSum(operation);
        }
    }

    /** Prefix sums of differences with one sign, by start time and by end time. */
    private static final class Sums {
        private final NavigableMap<Long, Long> byStart = new TreeMap<>();
        private final NavigableMap<Long, Long> byEnd = new TreeMap<>();

        void addWrite(Operation write, long difference) {
            byStart.merge(write.startMicros(), difference, Long::sum);
            byEnd.merge(write.endMicros(), difference, Long::sum);
        }

        void accumulateSums() {
            for (NavigableMap<Long, Long> differences : List.of(byStart, byEnd)) {
                long sum = 0;
                for (Map.Entry<Long, Long> entry : differences.entrySet()) {
                    sum += entry.getValue();
                    entry.setValue(sum);
                }
            }
        }

        /** The sum of the writes that ended before {@code operation} started. */
        long getCertainSum(Operation operation) {
            Map.Entry<Long, Long> entry = byEnd.lowerEntry(operation.startMicros());
            return entry == null ? 0 : entry.getValue();
        }

        /** The sum of the writes that started before {@code operation} ended. */
        long getPossibleSum(Operation operation) {
            Map.Entry<Long, Long> entry = byStart.floorEntry(operation.endMicros());
            return entry == null ? 0 : entry.getValue();
        }
    }
}
