package io.rondo.verify.check;

import io.rondo.verify.history.Fault;
import io.rondo.verify.history.History;
import io.rondo.verify.history.Request;
import io.rondo.verify.history.Result;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Checks by the client's monotonic clock that each row lives for its time to live, whatever the nodes' clocks show. */
final class ExpiryChecker {
    /** The nodes' cluster times may differ by the delay of their messages. */
    static final long TOLERANCE_MICROS = 500_000;

    private static final int SLEW_DIVISOR = 1000;

    /** A cluster resumes from a time that it has saved at most this long before a full stop. */
    private static final long SAVE_INTERVAL_MICROS = 5_000_000;

    private ExpiryChecker() {}

    static void checkLifetimes(History history, List<Operation> operations, Findings findings) {
        Map<String, Operation> inserts = new HashMap<>();
        for (Operation operation : operations) {
            if (operation.result() == Result.APPLIED) {
                operation.request().written().keySet().forEach(key -> inserts.put(key, operation));
            }
        }
        for (Operation read : operations) {
            read.observed().forEach((key, version) -> {
                Operation insert = inserts.get(key);
                Long ttlSeconds =
                        insert == null ? null : insert.request().expected().get(Request.TTL_KEY);
                if (insert != null && ttlSeconds != null && read.startMicros() > insert.endMicros()) {
                    findings.countChecked(Promise.EXPIRY, 1);
                    long ttlMicros = TimeUnit.SECONDS.toMicros(ttlSeconds);
                    boolean isAbsent = version == Request.ABSENT;
                    long errorMicros = isAbsent
                            ? ttlMicros - (read.endMicros() - insert.startMicros())
                            : getMinAgeMicros(history, insert, read) - ttlMicros;
                    if (errorMicros > TOLERANCE_MICROS + ttlMicros / SLEW_DIVISOR) {
                        String message = isAbsent
                                ? "row %s expired at least %d ms early"
                                : "row %s outlived its TTL by at least %d ms";
                        findings.addViolation(Promise.EXPIRY, message.formatted(key, errorMicros / 1000), insert, read);
                    }
                }
            });
        }
    }

    /** Time need not count while all nodes are down, which in an external history may be at any time. */
    private static long getMinAgeMicros(History history, Operation insert, Operation read) {
        long outageMicros = history.faults().stream()
                .filter(fault -> fault.effect() == Fault.Effect.DOWN
                        && fault.nodes().containsAll(history.zones().keySet())
                        && fault.startMicros() < read.startMicros()
                        && fault.endMicros() > insert.endMicros() - SAVE_INTERVAL_MICROS)
                .mapToLong(fault ->
                        Math.min(fault.endMicros(), read.startMicros()) - fault.startMicros() + SAVE_INTERVAL_MICROS)
                .sum();
        return history.external() ? 0 : read.startMicros() - insert.endMicros() - outageMicros;
    }
}
