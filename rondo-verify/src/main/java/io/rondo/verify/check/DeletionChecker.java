package io.rondo.verify.check;

import io.rondo.verify.history.Model;
import io.rondo.verify.history.Request;
import io.rondo.verify.history.Result;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides linearizability of rows that are absent, then present, then absent for good. Each row has one insert, and at
 * most one delete, which is sent after the insert was acknowledged. A row with a time to live may vanish without a
 * delete; {@link ExpiryChecker} checks when.
 */
final class DeletionChecker {
    private DeletionChecker() {}

    static void checkRows(List<Operation> operations, Findings findings) {
        Map<String, RowHistory> rows = new TreeMap<>();
        for (Operation operation : operations) {
            operation.request().written().forEach((key, version) -> {
                RowHistory row = rows.computeIfAbsent(key, RowHistory::new);
                if (version == Request.ABSENT) {
                    row.delete = operation;
                } else {
                    row.insert = operation;
                }
            });
            operation.observed().forEach((key, version) -> {
                RowHistory row = rows.computeIfAbsent(key, RowHistory::new);
                (version == Request.ABSENT ? row.absentReads : row.presentReads).add(operation);
            });
        }
        findings.countChecked(Promise.DELETION, operations.size());
        rows.values().forEach(row -> row.checkReads(findings));
    }

    private static final class RowHistory {
        private final String key;
        private final List<Operation> presentReads = new ArrayList<>();
        private final List<Operation> absentReads = new ArrayList<>();
        private @Nullable Operation insert;
        private @Nullable Operation delete;

        RowHistory(String key) {
            this.key = key;
        }

        void checkReads(Findings findings) {
            presentReads.forEach(read -> checkOrigin(read, findings));
            Operation inserted = findFirstEnded(presentReads, insert);
            if (inserted == null) {
                return;
            }
            List<Operation> deletedReads = absentReads.stream()
                    .filter(read -> read.startMicros() > inserted.endMicros())
                    .toList();
            Operation deleted = findFirstEnded(deletedReads, delete);
            if (deleted == null) {
                return;
            }
            boolean mayBeDeleted =
                    delete != null && delete.mayHaveApplied() && delete.startMicros() <= deleted.endMicros();
            if (!mayBeDeleted && deleted.request().model() != Model.EXPIRY) {
                String cause = delete == null ? "no delete" : "its delete " + delete.getId() + " " + delete.result();
                findings.addViolation(Promise.DELETION, "row " + key + " was lost, with " + cause, inserted, deleted);
                return;
            }
            presentReads.stream()
                    .filter(read -> read.startMicros() > deleted.endMicros())
                    .findFirst()
                    .ifPresent(read ->
                            findings.addViolation(Promise.DELETION, "deleted row " + key + " returned", deleted, read));
        }

        private void checkOrigin(Operation read, Findings findings) {
            if (insert == null
                    || !Long.valueOf(insert.getId()).equals(read.observed().get(key))) {
                findings.addViolation(Promise.VALID_ANSWERS, "no request wrote the version of row " + key, read);
            } else if (!insert.mayHaveApplied()) {
                insert.reportVisible(read, key, findings);
            } else if (read.endMicros() < insert.startMicros()) {
                findings.addViolation(Promise.DELETION, "row " + key + " was read before its insert", read, insert);
            }
        }

        /** The first answer that proves that {@code write} has taken effect: its own, or one of {@code reads}. */
        private static @Nullable Operation findFirstEnded(List<Operation> reads, @Nullable Operation write) {
            List<Operation> proofs = new ArrayList<>(reads);
            if (write != null && write.result() == Result.APPLIED) {
                proofs.add(write);
            }
            return proofs.stream()
                    .min(Comparator.comparingLong(Operation::endMicros))
                    .orElse(null);
        }
    }
}
