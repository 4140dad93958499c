package io.rondo.workload.rows;

import io.rondo.workload.check.Violations;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Assigns the positions of one queue and checks that deleted entries stay deleted. Thread-safe. */
final class QueueChecker {
    private final long queueId;
    private final Violations violations;
    /** Positions that have been assigned and whose delete has not been acknowledged. */
    private final NavigableSet<Integer> livePositions = new TreeSet<>();

    private int nextPosition;

    QueueChecker(long queueId, int firstPosition, Violations violations) {
        this.queueId = queueId;
        this.nextPosition = firstPosition;
        this.violations = violations;
    }

    synchronized int assignPosition() {
        livePositions.add(nextPosition);
        return nextPosition++;
    }

    synchronized void acknowledgeDelete(int position) {
        livePositions.remove(position);
    }

    /** Returns the lowest position that a read starting now may return. */
    synchronized int getFloor() {
        return livePositions.isEmpty() ? nextPosition : livePositions.first();
    }

    /** Checks the head that a read returned while the entry at {@code presentPosition} was in the queue. */
    void checkHead(int floor, int presentPosition, @Nullable Integer head) {
        if (head == null || head < floor || head > presentPosition) {
            violations.add(
                    "The head of queue " + queueId + " is " + head + ", expected " + floor + " to " + presentPosition);
        }
    }

    /** Checks an entry that is stored after all requests have ended. */
    synchronized void checkRemainingEntry(int position) {
        if (!livePositions.contains(position)) {
            violations.add(
                    "Entry " + position + " of queue " + queueId + " exists although its delete was acknowledged");
        }
    }
}
