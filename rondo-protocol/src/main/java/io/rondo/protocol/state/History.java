package io.rondo.protocol.state;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * Where the journal has the outcomes that a range has evicted, in timestamp order, so that a replica that lags can catch
 * up without a snapshot. It holds every applied transaction from its floor up to the watermark. Once the journal's limit has
 * raised the floor past a replica, it records which tokens change, so that the replica's snapshot can skip the others.
 */
public final class History {
    public static final long NOT_PINNED = Long.MAX_VALUE;

    /** An outcome waits for a barrier, for a lagging replica and for a backup's next request, which take seconds each. */
    private static final long MAX_BACKUP_LAG_MICROS = 15_000_000;

    private final LongArrayList timestampsMicros = new LongArrayList();
    private final LongArrayList positions = new LongArrayList();
    private final LongArrayList tokens = new LongArrayList();

    /** The tokens of all evicted transactions from {@code changesFloorMicros} on. Null unless the history's limit has passed a replica. */
    private @Nullable LongSet changedTokens;

    private long changesFloorMicros;
    private long floorMicros;
    private long pinnedMicros = NOT_PINNED;
    private long oldestPosition = ReplicaState.NO_POSITION;

    public long getFloorMicros() {
        return floorMicros;
    }

    /** The lowest timestamp that a backup needs. The floor passes it only if the history is too long or has a gap. */
    public long getPinnedMicros() {
        return pinnedMicros;
    }

    public void setPinnedMicros(long micros) {
        pinnedMicros = micros;
    }

    /** Whether a backup needs transactions of this history, and has copied all but those that it could not copy yet. */
    public boolean isFollowedByBackup(long currentMicros) {
        int index = countBelow(pinnedMicros);
        return index < timestampsMicros.size()
                && timestampsMicros.getLong(index) >= currentMicros - MAX_BACKUP_LAG_MICROS;
    }

    public long getOldestPosition() {
        return oldestPosition;
    }

    /** The positions of the transactions at or above {@code micros}. */
    public LongList getPositionsFrom(long micros) {
        return positions.subList(countBelow(micros), positions.size());
    }

    /** The positions of the transactions at or above {@code fromMicros} and below {@code toMicros}. */
    public LongList getPositionsBetween(long fromMicros, long toMicros) {
        return positions.subList(countBelow(Math.min(fromMicros, toMicros)), countBelow(toMicros));
    }

    /** Whether {@code token} has a transaction above {@code micros} here. */
    public boolean hasTransactionAbove(long token, long micros) {
        return tokens.subList(countBelow(micros + 1), tokens.size()).lastIndexOf(token) >= 0;
    }

    /** Forgets the transactions below {@code micros}. */
    public void raiseFloor(long micros) {
        floorMicros = Math.max(floorMicros, micros);
        int count = countBelow(floorMicros);
        if (count > 0) {
            timestampsMicros.removeElements(0, count);
            positions.removeElements(0, count);
            tokens.removeElements(0, count);
            tokens.trim(2 * positions.size());
            timestampsMicros.trim(2 * positions.size());
            positions.trim(2 * positions.size());
            oldestPosition = positions.longStream().min().orElse(ReplicaState.NO_POSITION);
        }
    }

    /** Raises the floor until no record below {@code position} is needed, or if {@code keepsPinned}, at most to the pin. */
    public void forgetRecordsBelow(long position, boolean keepsPinned) {
        if (oldestPosition < position) {
            if (changedTokens == null) {
                changedTokens = new LongOpenHashSet();
                tokens.forEach(changedTokens::add);
                changesFloorMicros = floorMicros;
            }
            int index = positions.size() - 1;
            while (positions.getLong(index) >= position) {
                index--;
            }
            raiseFloor(Math.min(timestampsMicros.getLong(index) + 1, keepsPinned ? pinnedMicros : NOT_PINNED));
        }
    }

    /** The sorted tokens of the evicted transactions at or above {@code micros}, and perhaps others. Null if they are unknown. */
    public long @Nullable [] findChangedTokens(long micros) {
        return changedTokens == null || micros < changesFloorMicros
                ? null
                : changedTokens.longStream().sorted().toArray();
    }

    /** 0 unless they are being recorded. */
    public int getChangedTokenCount() {
        return changedTokens == null ? 0 : changedTokens.size();
    }

    public void forgetChangedTokens() {
        changedTokens = null;
    }

    void addChangedToken(long token) {
        requireNonNull(changedTokens).add(token);
    }

    /** Only the transactions of a former exception of the watermark belong before the end. */
    void add(long micros, long position, long token) {
        int index = countBelow(micros + 1);
        timestampsMicros.add(index, micros);
        positions.add(index, position);
        tokens.add(index, token);
        oldestPosition = Math.min(oldestPosition, position);
    }

    private int countBelow(long micros) {
        int low = 0;
        int high = timestampsMicros.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (timestampsMicros.getLong(middle) < micros) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
