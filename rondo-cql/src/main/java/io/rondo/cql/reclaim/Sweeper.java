package io.rondo.cql.reclaim;

import io.rondo.cql.command.RequestId;
import io.rondo.cql.row.Slice;
import io.rondo.cql.schema.Schema;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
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
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Walks through a node's share of the ring, and deletes the garbage that it finds. No answer depends on it. It keeps no
 * durable state, and two sweepers on one range only waste reads.
 *
 * <p>Its timer reads slowly. Each byte of garbage earns credit for further reads, which follow without a pause, so the
 * sweep speeds up to whatever rate garbage is produced at. See journal/reclamation.md.
 */
public final class Sweeper {
    /** The intended time between calls of {@link #runStep}. Without credit, those read at most about 2.5 MiB a second. */
    public static final long STEP_INTERVAL_MILLIS = 100;

    private static final long FIRST_PASS_DELAY_MICROS = TimeUnit.MINUTES.toMicros(10);
    private static final long PASS_INTERVAL_MICROS = TimeUnit.HOURS.toMicros(1);

    /** Between passes, one step in this many reads a page, in order to notice new garbage. */
    private static final int SAMPLE_INTERVAL_STEPS = 10;

    private static final int PAGE_ROWS = 2048;
    private static final int PAGE_BYTES = 256 << 10;

    /** The sweep keeps its speed while at least one byte in this many is garbage. */
    private static final int CREDIT_PER_GARBAGE_BYTE = 8;

    /** The cost of a read apart from its rows. It makes small ranges collect enough garbage to fill a command. */
    private static final int READ_OVERHEAD_BYTES = 32 << 10;

    private static final int MAX_CREDIT_BYTES = 8 << 20;

    private final Database database;
    private final Ranges ranges;
    private final Clock clock;
    private final IntPredicate isOwnRange;
    private final Supplier<Schema> schemas;

    /** The unanswered requests of the last step. The other fields belong to whoever holds one, or to the next step. */
    private final AtomicInteger pendingCount = new AtomicInteger();

    private long nextPassMicros;
    private int remainingRangeCount;
    private long stepCount;
    private long creditBytes;
    private int range;
    private byte @Nullable [] position;

    /**
     * Creates an idle sweeper.
     *
     * @param isOwnRange whether this node sweeps a range; true at one replica of each
     * @param schemas supplies a schema that no statement can precede any more, as {@link CoveredSchema} does
     */
    public Sweeper(Database database, Ranges ranges, Clock clock, IntPredicate isOwnRange, Supplier<Schema> schemas) {
        this.database = database;
        this.ranges = ranges;
        this.clock = clock;
        this.isOwnRange = isOwnRange;
        this.schemas = schemas;
        nextPassMicros = clock.getMonotonicMicros() + FIRST_PASS_DELAY_MICROS;
        // A node that restarts often must not sweep the same first ranges every time.
        range = Math.floorMod(clock.getClusterMicros() / 1000, ranges.dataRangeCount());
    }

    /** Starts a read if one is due and the last step has ended. Never blocks. Call from one thread. */
    public void runStep() {
        if (pendingCount.get() > 0) {
            return;
        }
        if (remainingRangeCount == 0 && clock.getMonotonicMicros() >= nextPassMicros) {
            remainingRangeCount = ranges.dataRangeCount();
            nextPassMicros = clock.getMonotonicMicros() + PASS_INTERVAL_MICROS;
        }
        if (remainingRangeCount > 0 || creditBytes > 0 || ++stepCount % SAMPLE_INTERVAL_STEPS == 0) {
            readNextPage();
        }
    }

    private void readNextPage() {
        byte[] start = position == null ? startNextRange() : position;
        if (start == null) {
            return;
        }
        // After a failure, the rest of the range waits for the next pass.
        position = null;
        Span span = new Span(start, Keys.getTokenEnd(ranges.getLastToken(range)), false, PAGE_ROWS, PAGE_BYTES);
        // The read waits for every statement of an older schema, so none can execute after the deletions.
        Schema schema = schemas.get();
        database.read(
                List.of(span),
                track(result -> reclaim(schema, span, result.pages().getFirst(), result.observedMicros())));
    }

    private byte @Nullable [] startNextRange() {
        for (int count = 0; count < ranges.dataRangeCount(); count++) {
            remainingRangeCount = Math.max(0, remainingRangeCount - 1);
            range = (range + 1) % ranges.dataRangeCount();
            if (isOwnRange.test(range)) {
                return Keys.getTokenStart(ranges.getFirstToken(range));
            }
        }
        return null;
    }

    private void reclaim(Schema schema, Span span, Page page, long nowMicros) {
        Garbage garbage = new Garbage(nowMicros, clock.getCalendarMicros(), schema.getRetiredTableIds());
        position = page.isTruncated() ? getResumeKey(page.rows().getLast(), garbage) : null;
        long earnedBytes = CREDIT_PER_GARBAGE_BYTE
                * Row.countBytes(page.rows().stream().filter(garbage::contains).toList());
        creditBytes =
                Math.clamp(creditBytes + earnedBytes - page.byteCount() - READ_OVERHEAD_BYTES, 0, MAX_CREDIT_BYTES);
        List<Command> commands = new ArrayList<>(garbage.createCommands(span, page, ranges.getLastToken(range)));
        DroppedCells.createCommands(schema, page.rows()).forEach(commands::add);
        submitInTurn(commands.iterator());
    }

    /** One at a time, because they share the token of the horizon, and together would hold up an event loop. */
    private void submitInTurn(Iterator<Command> commands) {
        if (commands.hasNext()) {
            database.submit(commands.next(), track(_ -> submitInTurn(commands)));
        } else if (creditBytes > 0) {
            readNextPage();
        }
    }

    /** Skips the outcomes after one that is still retained, because they are younger. */
    private static byte[] getResumeKey(Row lastRow, Garbage garbage) {
        return RequestId.isOutcomeKey(lastRow.key()) && !garbage.contains(lastRow)
                ? Slice.getPrefixEnd(Arrays.copyOf(lastRow.key(), Keys.TOKEN_LENGTH + 1))
                : Keys.getSuccessor(lastRow.key());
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
