package io.rondo.simulator.claim;

import io.rondo.protocol.message.CommandRows;
import io.rondo.protocol.message.Inputs;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.Rows;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TokenRows;
import io.rondo.simulator.check.ProtocolChecker;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.Trace;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Labelled rows are those of the serial order at their label, and a complete replica stores every transaction below its bound. */
final class RowChecker implements ClaimChecker {
    private final Ranges ranges;
    private final ProtocolChecker decisions;
    private final Trace trace;

    /** By token, its rows after each transaction. */
    private final Map<Long, NavigableMap<Timestamp, NavigableMap<byte[], byte[]>>> versionsByToken = new TreeMap<>();

    RowChecker(Ranges ranges, ProtocolChecker decisions, Trace trace) {
        this.ranges = ranges;
        this.decisions = decisions;
        this.trace = trace;
    }

    @Override
    public void onExecution(Timestamp timestamp, List<Effect> effects) {
        for (Effect effect : effects) {
            var versions = getVersions(effect.token());
            if (timestamp.isAfter(versions.lastKey())) {
                NavigableMap<byte[], byte[]> rows =
                        new TreeMap<>(versions.lastEntry().getValue());
                effect.writes().forEach(write -> write.applyTo(rows));
                versions.put(timestamp, rows);
            }
        }
    }

    @Override
    public void onSend(Replica sender, int receiverNodeId, Message message) {
        if (message instanceof Rows rows) {
            checkLabel(sender, rows);
        } else if (message instanceof CommandRows reply) {
            checkLabel(sender, reply.rows());
        } else if (message instanceof Inputs reply) {
            for (Inputs.TokenInput input : reply.inputs()) {
                TokenRows rows = input.rows();
                checkLabel(sender, new Rows(reply.id(), rows.token(), rows.label(), rows.rows(), false));
            }
        }
    }

    @Override
    public void onCompletion(Replica replica, int range, Bound complete, int drainedEpoch) {
        versionsByToken.forEach((token, versions) -> {
            List<Row> stored = ranges.getRange(token) == range ? replica.findRows(token) : null;
            if (stored == null) {
                return;
            }
            Timestamp required = decisions.getLastCommitProposedBelow(token, complete.getMicros(token));
            if (versions.tailMap(required, true).values().stream()
                    .noneMatch(version -> isEqualExceptForGarbage(token, version, stored))) {
                throw trace.createViolation(
                        Invariant.ROW_LABELS,
                        replica,
                        "is complete up to",
                        complete,
                        "without the rows of",
                        token,
                        "at",
                        required);
            }
        });
    }

    private boolean isEqualExceptForGarbage(long token, NavigableMap<byte[], byte[]> version, List<Row> stored) {
        List<Row> expected = Span.ofInterval(Keys.getTokenStart(token), Keys.getTokenEnd(token))
                .readFrom(version)
                .rows();
        return containsAll(version, stored)
                && decisions.omitRemovedGarbage(expected, stored).size() == stored.size();
    }

    private void checkLabel(Replica sender, Rows rows) {
        if (!containsAll(
                getVersions(rows.token())
                        .headMap(rows.label(), true)
                        .lastEntry()
                        .getValue(),
                rows.rows())) {
            throw trace.createViolation(Invariant.ROW_LABELS, sender, "sends rows of another version in", rows);
        }
    }

    private static boolean containsAll(NavigableMap<byte[], byte[]> version, List<Row> rows) {
        return rows.stream().allMatch(row -> Arrays.equals(version.get(row.key()), row.value()));
    }

    private NavigableMap<Timestamp, NavigableMap<byte[], byte[]>> getVersions(long token) {
        return versionsByToken.computeIfAbsent(
                token, _ -> new TreeMap<>(Map.of(Timestamp.ZERO, new TreeMap<>(Keys.ORDER))));
    }
}
