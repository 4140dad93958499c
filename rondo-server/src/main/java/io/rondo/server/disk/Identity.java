package io.rondo.server.disk;

import io.rondo.membership.rollback.Progress;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The history of a data directory, against which the node checks its files and what its peers have observed.
 *
 * @param hostId null until the first run as a member
 * @param runs the most recent runs as a member, oldest first, each with the journal offset at its start
 */
public record Identity(int loopCount, @Nullable UUID hostId, List<Progress> runs) {
    /**
     * This identity with {@code run} as its current run.
     *
     * @throws InvalidDiskException if the files that yielded the arguments are older than this history
     */
    public Identity addRun(UUID currentHostId, Progress run) throws InvalidDiskException {
        if (!runs.isEmpty()) {
            Progress previous = runs.getLast();
            if (!currentHostId.equals(hostId)
                    || run.incarnation() <= previous.incarnation()
                    || run.journalOffset() < previous.journalOffset()) {
                throw new InvalidDiskException("host %s starts at %s, but the identity file records host %s at %s"
                        .formatted(currentHostId, run, hostId, previous));
            }
        }
        Stream<Progress> retained = runs.stream().skip(Math.max(0, runs.size() + 1 - Progress.MAX_RUN_COUNT));
        return new Identity(
                loopCount,
                currentHostId,
                Stream.concat(retained, Stream.of(run)).toList());
    }
}
