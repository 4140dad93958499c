package io.rondo.cql.reclaim;

import io.rondo.cql.command.ReclaimCommand;
import io.rondo.cql.command.RequestId;
import io.rondo.cql.row.KeySpace;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Walks through a node's share of the ring, one page for each call of {@link #sweepNextPage}, and deletes the garbage that it
 * finds. No answer depends on it. It keeps no durable state, and two sweepers on one range only waste reads.
 */
public final class Sweeper {
    /** The intended time between calls of {@link #sweepNextPage}, which then reads at most about 2.5 MiB a second. */
    public static final long STEP_INTERVAL_MILLIS = 100;

    private static final long FIRST_PASS_DELAY_MICROS = TimeUnit.MINUTES.toMicros(10);
    private static final long PASS_INTERVAL_MICROS = TimeUnit.HOURS.toMicros(1);
    private static final int PAGE_ROWS = 2048;
    private static final int PAGE_BYTES = 256 << 10;
    private static final int MAX_COMMANDS_PER_STEP = 64;

    private final Database database;
    private final Ranges ranges;
    private final Clock clock;
    private final IntPredicate isOwnRange;
    private final Supplier<IntPredicate> retiredTableIds;

    /** The unanswered requests of the last step. The other fields belong to whoever holds one, or to the next step. */
    private final AtomicInteger pendingCount = new AtomicInteger();

    private long nextPassMicros;
    private int remainingRangeCount;
    private int range;
    private byte @Nullable [] position;

    /**
     * Creates an idle sweeper.
     *
     * @param isOwnRange whether this node sweeps a range; true at one replica of each
     * @param retiredTableIds supplies a test for the tables that have been dropped or truncated
     */
    public Sweeper(
            Database database,
            Ranges ranges,
            Clock clock,
            IntPredicate isOwnRange,
            Supplier<IntPredicate> retiredTableIds) {
        this.database = database;
        this.ranges = ranges;
        this.clock = clock;
        this.isOwnRange = isOwnRange;
        this.retiredTableIds = retiredTableIds;
        nextPassMicros = clock.getMonotonicMicros() + FIRST_PASS_DELAY_MICROS;
        // A node that restarts often must not sweep the same first ranges every time.
        range = Math.floorMod(clock.getClusterMicros() / 1000, ranges.dataRangeCount());
    }

    /** Starts the next read, unless the last step is unfinished or no pass is due. Never blocks. Call from one thread. */
    public void sweepNextPage() {
        if (pendingCount.get() > 0) {
            return;
        }
        byte[] start = position == null ? startNextRange() : position;
        if (start == null) {
            return;
        }
        // After a failure, the rest of the range waits for the next pass.
        position = null;
        Span span = new Span(start, Keys.getTokenEnd(ranges.getLastToken(range)), false, PAGE_ROWS, PAGE_BYTES);
        database.read(List.of(span), track(result -> reclaim(result.pages().getFirst(), result.observedMicros())));
    }

    private byte @Nullable [] startNextRange() {
        if (remainingRangeCount == 0 && clock.getMonotonicMicros() >= nextPassMicros) {
            remainingRangeCount = ranges.dataRangeCount();
            nextPassMicros = clock.getMonotonicMicros() + PASS_INTERVAL_MICROS;
        }
        while (remainingRangeCount > 0) {
            remainingRangeCount--;
            range = (range + 1) % ranges.dataRangeCount();
            if (isOwnRange.test(range)) {
                return Keys.getTokenStart(ranges.getFirstToken(range));
            }
        }
        return null;
    }

    private void reclaim(Page page, long nowMicros) {
        IntPredicate isRetired = retiredTableIds.get();
        Map<Long, List<byte[]>> garbageByToken = new LinkedHashMap<>();
        position = page.isTruncated() ? getResumeKey(page.rows().getLast().key(), nowMicros) : null;
        for (Row row : page.rows()) {
            int tableId = Partition.getTableId(row.key());
            boolean isGarbage = tableId == Partition.NO_TABLE
                    ? RequestId.isExpiredOutcome(row.key(), nowMicros)
                    : isRetired.test(tableId) || ReclaimCommand.isExpiredRow(row.value(), nowMicros);
            if (!isGarbage) {
                continue;
            }
            long token = Keys.getToken(row.key());
            if (garbageByToken.size() == MAX_COMMANDS_PER_STEP && !garbageByToken.containsKey(token)) {
                position = row.key();
                break;
            }
            garbageByToken.computeIfAbsent(token, _ -> new ArrayList<>()).add(row.key());
        }
        garbageByToken.forEach((token, keys) -> {
            int[] tableIds = keys.stream()
                    .mapToInt(Partition::getTableId)
                    .distinct()
                    .filter(id -> id != Partition.NO_TABLE && isRetired.test(id))
                    .sorted()
                    .toArray();
            // An interval deletion slows later reads more than a few point deletions, so only a full page earns one.
            boolean fillsPage = page.isTruncated() && keys.size() == page.rows().size();
            database.submit(new ReclaimCommand(token, keys, tableIds, fillsPage), track(_ -> {}));
        });
    }

    /** Skips the outcomes after one that is still retained, because they are younger. */
    private static byte[] getResumeKey(byte[] lastKey, long nowMicros) {
        boolean isRetainedOutcome = lastKey[Keys.TOKEN_LENGTH] == KeySpace.RECENT_OUTCOME
                && !RequestId.isExpiredOutcome(lastKey, nowMicros);
        return isRetainedOutcome
                ? Slice.getPrefixEnd(Arrays.copyOf(lastKey, Keys.TOKEN_LENGTH + 1))
                : Keys.getSuccessor(lastKey);
    }

    private <T> Callback<T> track(Consumer<T> action) {
        pendingCount.incrementAndGet();
        return new Callback<>() {
            @Override
            public void onSuccess(T result) {
                action.accept(result);
                pendingCount.decrementAndGet();
            }

            @Override
            public void onFailure(Failure failure) {
                pendingCount.decrementAndGet();
            }
        };
    }
}
