package io.rondo.simulator.cql;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.command.Status;
import io.rondo.cql.type.Values;
import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.core.Invariant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request with an ID, and the checks of all answers about it. */
final class Deposit {
    private final Cluster cluster;
    private final int number;
    private final UUID id;
    private final List<Integer> players;
    private final Set<Integer> reportingPlayers = new HashSet<>();
    private @Nullable Status status;

    /** @param players two, which may be equal */
    Deposit(Cluster cluster, int number, long idMillis, List<Integer> players) {
        this.cluster = cluster;
        this.number = number;
        this.id = new UUID(idMillis << 16 | 0x7000, number);
        this.players = players;
    }

    boolean isApplied() {
        return status == Status.APPLIED;
    }

    void send(CqlNode node, Consumer<CqlNode.Answer> continuation) {
        node.execute(Query.DEPOSIT, List.of(players.getFirst(), players.getLast(), number), id, answer -> {
            if (answer.error() == null) {
                cluster.countEvent(CqlEvent.RESULT_REPEATED, isApplied() ? 1 : 0);
                recordStatus(Status.APPLIED);
            } else if (answer.hasError("was ABORTED")) {
                cluster.countEvent(CqlEvent.REQUEST_ABORTED, 1);
                recordStatus(Status.ABORTED);
            } else {
                checkError(answer);
            }
            continuation.accept(answer);
        });
    }

    void queryStatus(CqlNode node, Consumer<CqlNode.Answer> continuation) {
        int player = cluster.getEnvironment().random().choose(players);
        boolean wasReported = reportingPlayers.contains(player);
        node.execute(Query.SELECT_STATUS, List.of(id, player), null, answer -> {
            if (answer.error() == null) {
                reportingPlayers.add(player);
                recordStatus(Status.valueOf(
                        Values.toText(requireNonNull(answer.rows().getFirst()[0]))));
            } else {
                checkError(answer);
                Invariant.FINAL_STATUS.require(
                        answer.isTransient() || !wasReported,
                        "%s had the status %s, and then: %s",
                        this,
                        status,
                        answer.error());
            }
            continuation.accept(answer);
        });
    }

    /** @param copyCountsByPlayer how often each deposit, by its number, has been applied to each player */
    void checkCopies(Map<Integer, Map<Integer, Integer>> copyCountsByPlayer) {
        List<Integer> counts = players.stream()
                .map(player -> requireNonNull(copyCountsByPlayer.get(player)).getOrDefault(number, 0))
                .distinct()
                .toList();
        Invariant.EXACTLY_ONCE.require(
                counts.size() == 1 && counts.getFirst() <= 1, "%s was applied %s times", this, counts);
        recordStatus(counts.getFirst() == 1 ? Status.APPLIED : Status.ABORTED);
    }

    @Override
    public String toString() {
        return "deposit " + number + " (" + id + ")";
    }

    private void recordStatus(Status reported) {
        Invariant.FINAL_STATUS.require(
                status == null || status == reported, "%s was %s, and then %s", this, status, reported);
        status = reported;
    }

    private void checkError(CqlNode.Answer answer) {
        boolean isDeleted = answer.hasError("retention period");
        Invariant.NO_INTERNAL_ERROR.require(
                answer.isTransient() || isDeleted || answer.hasError("hours ahead"),
                "%s gets: %s",
                this,
                answer.error());
        cluster.countEvent(CqlEvent.OUTCOME_DELETED, isDeleted && isApplied() ? 1 : 0);
    }
}
