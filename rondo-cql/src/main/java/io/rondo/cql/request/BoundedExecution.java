package io.rondo.cql.request;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.DeferredResultException;
import io.rondo.cql.priority.Costs;
import io.rondo.cql.priority.LowPriorityScheduler;
import io.rondo.cql.priority.LowPriorityService;
import io.rondo.cql.syntax.ParsedStatement;
import io.rondo.cql.syntax.StatementParser;
import io.rondo.protocol.api.Failure;

/** The part of a {@link Request} that bounds the memory and the computation to which its statement expands. */
abstract class BoundedExecution extends MeteredExecution {
    /** The limits on the number of requests bound this much for each. */
    private static final int UNCOUNTED_BYTES = 16 << 10;

    /** The limits on frames and on stored rows allow for this many copies of them. */
    private static final int FRAME_COPY_COUNT = 2;

    private static final int ROW_COPY_COUNT = 4;

    /** Computation up to this multiple of the cost of the input is scheduled by that cost. */
    private static final int INPUT_COST_FACTOR = 16;

    private static final long CHECK_INTERVAL_NANOS = 5_000_000;
    private static final long MAX_WRITE_COMPUTATION_NANOS = 2_000_000_000;
    private static final long READ_TIMEOUT_MICROS = 60_000_000;

    private static final WorkingMemory WORKING_MEMORY =
            new WorkingMemory(Runtime.getRuntime().maxMemory());

    private final LowPriorityScheduler computationScheduler;
    private final int frameBytes;

    private long workingBytes;
    private long reservedRowBytes;
    private long shareBytes;
    private long computationNanos;
    private long nextCheckNanos = CHECK_INTERVAL_NANOS;

    /** Set when the request moves to the threads for long computations. */
    private long deadlineMicros = Long.MAX_VALUE;

    BoundedExecution(LowPriorityService lowPriority, Session session, int frameBytes) {
        super(lowPriority, session);

        this.computationScheduler = lowPriority.getComputationScheduler();
        this.frameBytes = frameBytes;
    }

    abstract boolean isWrite();

    /** Whether a write may have reached the database, so that it cannot start again. */
    abstract boolean isWriteSubmitted();

    @Override
    public final synchronized void addWorkingBytes(long byteCount) {
        long coveredBytes = UNCOUNTED_BYTES + (long) FRAME_COPY_COUNT * frameBytes + ROW_COPY_COUNT * reservedRowBytes;
        long newShareBytes = Math.max(0, workingBytes + byteCount - coveredBytes);
        if (newShareBytes != shareBytes) {
            WORKING_MEMORY.resizeShare(shareBytes, newShareBytes);
            shareBytes = newShareBytes;
        }
        workingBytes += byteCount;
    }

    @Override
    public final synchronized void recordRowReservation(long byteCount) {
        reservedRowBytes = Math.max(reservedRowBytes, byteCount);
    }

    final synchronized boolean holdsWorkingMemory() {
        return shareBytes > 0;
    }

    final synchronized void releaseWorkingBytes() {
        addWorkingBytes(-workingBytes);
    }

    /** Parses {@code text}. Its parse tree counts meanwhile, and its syntax tree and plan until the answer. */
    final ParsedStatement parseStatement(String text) {
        ParsedStatement parsed = StatementParser.parse(
                text, tokenCount -> addWorkingBytes((long) tokenCount * ParsedStatement.PARSING_BYTES_PER_TOKEN));
        addWorkingBytes(
                parsed.estimateHeapBytes() - (long) parsed.tokenCount() * ParsedStatement.PARSING_BYTES_PER_TOKEN);
        return parsed;
    }

    @Override
    public final void addComputation(long costNanos) {
        computationNanos += costNanos;
        if (computationNanos >= nextCheckNanos) {
            nextCheckNanos = computationNanos + CHECK_INTERVAL_NANOS;
            checkComputation(computationNanos - INPUT_COST_FACTOR * (getRowNanos() + Costs.estimateTerm(frameBytes)));
        }
    }

    private void checkComputation(long excessNanos) {
        if (isWrite() && excessNanos > MAX_WRITE_COMPUTATION_NANOS) {
            throw CqlException.invalid("The expressions of the write exceed the limit of %d ms of estimated CPU time"
                    .formatted(MAX_WRITE_COMPUTATION_NANOS / 1_000_000));
        }
        if (excessNanos < CHECK_INTERVAL_NANOS) {
            return;
        }
        long nowMicros = getClock().getMonotonicMicros();
        if (deadlineMicros == Long.MAX_VALUE) {
            deadlineMicros = nowMicros + READ_TIMEOUT_MICROS;
            if (isWriteSubmitted()) {
                throw new DeferredResultException(
                        step -> computationScheduler.createExecutor().execute(wrapWithErrorHandler(step)));
            }
            throw new LongComputationException();
        }
        if (isCancelled() || nowMicros > deadlineMicros) {
            throw isWrite()
                    ? CqlException.ofWriteFailure(Failure.TIMEOUT)
                    : CqlException.ofReadFailure(Failure.TIMEOUT);
        }
    }
}
