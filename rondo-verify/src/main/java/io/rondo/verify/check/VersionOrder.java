package io.rondo.verify.check;

import io.rondo.verify.history.Request;
import io.rondo.verify.history.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recovers from unique versions which writes took effect, and which version each conditional write replaced.
 *
 * <p>A write with an unknown result took effect if some operation saw its version. Otherwise it is left out, which
 * never makes a valid history invalid.
 */
final class VersionOrder {
    record Version(String key, long value) {}

    private final Findings findings;
    private final Map<Long, Operation> writers = new HashMap<>();
    private final Map<Version, Operation> successors = new HashMap<>();
    private final List<Operation> executed = new ArrayList<>();
    private final Set<Long> inferredIds = new HashSet<>();

    VersionOrder(List<Operation> operations, Findings findings) {
        this.findings = findings;
        for (Operation operation : operations) {
            if (!operation.request().isRead()) {
                writers.put(operation.getId(), operation);
            }
            if (operation.result().isFinal() && operation.result() != Result.ABORTED) {
                executed.add(operation);
            }
        }
        // The list grows while writes are inferred.
        for (int index = 0; index < executed.size(); index++) {
            Operation operation = executed.get(index);
            listReads(operation).forEach(version -> resolveWriter(operation, version));
            if (operation.mayHaveApplied()) {
                linkToReplacedVersions(operation);
            } else if (operation.result() == Result.NOT_APPLIED) {
                checkConditionFailed(operation);
            }
        }
    }

    /** The reads, the failed conditions and the writes that took effect. */
    List<Operation> getExecuted() {
        return executed;
    }

    /** The write that took effect and produced {@code version}. */
    @Nullable
    Operation findWriter(Version version) {
        Operation writer = writers.get(version.value());
        return writer != null && writer.mayHaveApplied() && isWrittenBy(writer, version) ? writer : null;
    }

    /** The conditional write that replaced {@code version}. */
    @Nullable
    Operation findSuccessor(Version version) {
        return successors.get(version);
    }

    /** The versions that were current when {@code operation} executed. */
    static List<Version> listReads(Operation operation) {
        Map<String, Long> held =
                operation.mayHaveApplied() ? operation.request().expected() : Map.of();
        return Stream.concat(held.entrySet().stream(), operation.observed().entrySet().stream())
                .map(entry -> new Version(entry.getKey(), entry.getValue()))
                .distinct()
                .toList();
    }

    private void resolveWriter(Operation reader, Version version) {
        if (version.value() == Request.ABSENT) {
            return;
        }
        Operation writer = writers.get(version.value());
        if (writer == null || !isWrittenBy(writer, version)) {
            findings.addViolation(Promise.VALID_ANSWERS, "no request wrote " + version, reader);
        } else if (!writer.mayHaveApplied()) {
            writer.reportVisible(reader, version.key(), findings);
        } else if (writer.result() == Result.UNKNOWN && inferredIds.add(writer.getId())) {
            executed.add(writer);
        }
    }

    private void linkToReplacedVersions(Operation writer) {
        writer.request().expected().forEach((key, value) -> {
            if (writer.request().written().containsKey(key)) {
                Version replaced = new Version(key, value);
                Operation other = successors.putIfAbsent(replaced, writer);
                findings.countChecked(Promise.ONE_WINNER, 1);
                if (other != null) {
                    findings.addViolation(Promise.ONE_WINNER, "two writes replaced " + replaced, other, writer);
                }
            }
        });
    }

    private void checkConditionFailed(Operation operation) {
        if (operation
                .observed()
                .entrySet()
                .containsAll(operation.request().expected().entrySet())) {
            findings.addViolation(
                    Promise.VALID_ANSWERS, "a write was not applied although its condition held", operation);
        }
    }

    private static boolean isWrittenBy(Operation writer, Version version) {
        return writer.request().written().containsKey(version.key());
    }
}
