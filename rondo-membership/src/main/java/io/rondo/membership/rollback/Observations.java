package io.rondo.membership.rollback;

import java.util.List;
import java.util.Map;

/** What all event loops of this node have observed of its peers. Thread-safe. */
public final class Observations {
    private final List<ObservingJournal> journals;
    private final Map<Integer, Progress> initialProgress;

    /**
     * @param journals one for each event loop
     * @param initialProgress by node ID, the observations that precede {@code journals}
     */
    public Observations(List<ObservingJournal> journals, Map<Integer, Progress> initialProgress) {
        this.journals = journals;
        this.initialProgress = initialProgress;
    }

    public ObservingJournal getJournal(int loopIndex) {
        return journals.get(loopIndex);
    }

    /** The highest progress of {@code nodeId} that came with any message on which this node's state rests. */
    public Progress getProgress(int nodeId) {
        return journals.stream()
                .map(journal -> journal.getProgress(nodeId))
                .reduce(
                        initialProgress.getOrDefault(nodeId, Progress.NONE),
                        (highest, next) -> next.isAfter(highest) ? next : highest);
    }

    /**
     * Rejects the messages of the runs of {@code nodeId} before {@code incarnation}. One that is still in a queue could
     * otherwise count after {@link #getProgress} has omitted it.
     */
    public void rejectEarlierRuns(int nodeId, int incarnation) {
        journals.forEach(journal -> journal.rejectEarlierRuns(nodeId, incarnation));
    }
}
