package io.rondo.verify.check;

import io.rondo.verify.history.Attempt;
import io.rondo.verify.history.Fault;
import io.rondo.verify.history.Fault.Effect;
import io.rondo.verify.history.History;
import io.rondo.verify.history.Model;
import io.rondo.verify.history.Request;
import io.rondo.verify.history.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Compares the first attempt of each request with the faults in effect. An answer without a majority is always a
 * violation. A timeout can also come from an overloaded test machine, so the two liveness rules have a small
 * tolerance; the report counts every miss.
 */
final class AvailabilityChecker {
    /** The time that nodes have to detect the loss of a majority. */
    static final long DETECTION_MICROS = 3_000_000;
    /** The time that nodes have to serve again after a fault has ended. */
    static final long RECOVERY_MICROS = 3_000_000;

    /** The requests on the row of a lasting drop, which is the anchor of its purchases. */
    private static final Set<String> DROP_ROW_ACTIONS = Set.of("lasting-decrement", "lasting-read-drops");

    private static final double MAX_UNSERVED_SHARE = 0.01;
    private static final double MAX_UNREFUSED_SHARE = 0.05;

    private final History history;
    private final Findings findings;
    private final Tally service = new Tally();
    private final Tally refusal = new Tally();

    AvailabilityChecker(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
    }

    void checkRequests() {
        for (Request request : history.requests()) {
            request.attempts().stream()
                    .filter(attempt -> attempt.type() != Attempt.Type.STATUS)
                    .findFirst()
                    .filter(attempt -> request.phase() == Request.Phase.LOAD && attempt.result() != Result.NOT_SENT)
                    .ifPresent(attempt -> checkAttempt(request, attempt));
        }
        service.reportMisses(Promise.AVAILABILITY, MAX_UNSERVED_SHARE, "with a majority got no answer");
        refusal.reportMisses(Promise.REFUSAL, MAX_UNREFUSED_SHARE, "without a majority were not refused");
    }

    /** The number of requests that failed although no fault justified it. */
    int getUnservedCount() {
        return service.missedIds.size();
    }

    private void checkAttempt(Request request, Attempt attempt) {
        if (mustBeServed(request, attempt)) {
            service.addRequest(request, attempt.result().isFinal());
        }
        if (attempt.node() == Attempt.ANY_NODE) {
            return;
        }
        if (attempt.result().isFinal() && lacksMajority(request, attempt.node(), listFaultsThroughout(attempt, 0))) {
            findings.addViolation(
                    Promise.REFUSAL, "node " + attempt.node() + " answered without a majority", List.of(request.id()));
        }
        List<Fault> detected = listFaultsThroughout(attempt, DETECTION_MICROS);
        if (lacksMajority(request, attempt.node(), detected)
                && listFaultsDuring(attempt).stream()
                        .noneMatch(fault -> fault.effect() != Effect.ISOLATED
                                && fault.nodes().contains(attempt.node()))) {
            refusal.addRequest(request, attempt.result() == Result.REFUSED);
        }
    }

    private boolean mustBeServed(Request request, Attempt attempt) {
        Set<Integer> impaired = listFaultsDuring(attempt).stream()
                .flatMap(fault -> fault.nodes().stream())
                .collect(Collectors.toSet());
        boolean mayUseImpairedCoordinator = attempt.node() == Attempt.ANY_NODE
                ? attempt.type() == Attempt.Type.DRIVER && !impaired.isEmpty()
                : impaired.contains(attempt.node());
        if (mayUseImpairedCoordinator) {
            return false;
        }
        if (impaired.stream().map(history.zones()::get).distinct().count() <= 1) {
            return true;
        }
        // A transaction that is stuck on another range may block any other token.
        Set<Integer> replicas = history.replicas().get(request.partitions().getFirst());
        return (request.model() == Model.REGISTER
                        || request.model() == Model.DELETION
                        || DROP_ROW_ACTIONS.contains(request.action()))
                && request.partitions().size() == 1
                && replicas != null
                && isMajority(
                        replicas.stream()
                                .filter(node -> !impaired.contains(node))
                                .count(),
                        replicas);
    }

    private boolean lacksMajority(Request request, int coordinator, List<Fault> faults) {
        for (long partition : request.partitions()) {
            Set<Integer> replicas = history.replicas().get(partition);
            if (replicas != null
                    && !isMajority(
                            replicas.stream()
                                    .filter(node -> isReachable(coordinator, node, faults))
                                    .count(),
                            replicas)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isReachable(int coordinator, int node, List<Fault> faults) {
        return faults.stream().noneMatch(fault -> switch (fault.effect()) {
            case DOWN -> fault.nodes().contains(node);
            case ISOLATED -> fault.nodes().contains(node) != fault.nodes().contains(coordinator);
            case NONE, DEGRADED -> false;
        });
    }

    private static boolean isMajority(long count, Set<Integer> replicas) {
        return count > replicas.size() / 2;
    }

    /** The faults that certainly held from {@code leadMicros} before {@code attempt} to its end. */
    private List<Fault> listFaultsThroughout(Attempt attempt, long leadMicros) {
        return history.faults().stream()
                .filter(fault -> fault.injectedMicros() + leadMicros <= attempt.startMicros()
                        && attempt.endMicros() <= fault.healingMicros())
                .toList();
    }

    /** The faults that can have impaired a node at some time during {@code attempt}. */
    private List<Fault> listFaultsDuring(Attempt attempt) {
        return history.faults().stream()
                .filter(fault -> fault.effect() != Effect.NONE
                        && fault.startMicros() <= attempt.endMicros()
                        && attempt.startMicros() - RECOVERY_MICROS <= fault.endMicros())
                .toList();
    }

    private final class Tally {
        private final List<Long> missedIds = new ArrayList<>();
        private int requestCount;

        void addRequest(Request request, boolean satisfied) {
            requestCount++;
            if (!satisfied) {
                missedIds.add(request.id());
            }
        }

        void reportMisses(Promise promise, double maxShare, String description) {
            findings.countChecked(promise, requestCount);
            if (missedIds.size() > maxShare * requestCount) {
                findings.addViolation(
                        promise,
                        "%d of %d requests %s".formatted(missedIds.size(), requestCount, description),
                        missedIds);
            }
        }
    }
}
