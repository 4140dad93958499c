package io.rondo.cql.request;

import io.rondo.cql.OverloadedException;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.priority.CostPredictor;
import io.rondo.cql.priority.Costs;
import io.rondo.cql.priority.LowPriorityScheduler;
import io.rondo.cql.priority.LowPriorityService;
import io.rondo.protocol.api.Failure;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Request} that counts its cost, and moves it to the {@link LowPriorityScheduler} once it is expensive. */
abstract class MeteredExecution implements Execution {
    /** This part of a cost arises on the event loops of all replicas, where it delays cheap requests the most. */
    private static final int KNOWN_COST_WEIGHT = 3;

    private final LowPriorityService lowPriority;
    private final Session session;
    private LowPriorityScheduler.@Nullable Job job;
    /** Null if the request is expensive whatever its rows are, since its cost then says nothing about its token. */
    private @Nullable CostPredictor predictor;

    private long firstToken;
    private long totalNanos;
    private long rowNanos;
    /** The likely cost of the next call of the database; 0 unless the request is expensive. */
    private long expectedNanos;

    MeteredExecution(LowPriorityService lowPriority, Session session) {
        this.lowPriority = lowPriority;
        this.session = session;
    }

    /** Wraps {@code step} so that an exception from it fails this request. */
    abstract Runnable wrapWithErrorHandler(Runnable step);

    /** Whether the rows are in memory, so that all their cost is measured CPU time of a job. */
    abstract boolean isOnSystemTable();

    final Session getSession() {
        return session;
    }

    final void setPredictor(CostPredictor statementPredictor) {
        predictor = statementPredictor;
    }

    final boolean isExpensive() {
        return job != null || expectedNanos > 0 || totalNanos >= Costs.MIN_EXPENSIVE_NANOS;
    }

    @Override
    public final boolean isCancelled() {
        return session.isClosed();
    }

    @Override
    public final boolean predictExpensive(long token, long knownNanos) {
        if (job != null || knownNanos >= Costs.MIN_EXPENSIVE_NANOS) {
            predictor = null;
            return true;
        }
        firstToken = token;
        totalNanos = 0;
        expectedNanos = predictor == null ? 0 : predictor.predictNanos(token);
        return isExpensive();
    }

    @Override
    public final void expectCost(long knownNanos) {
        if (isOnSystemTable()) {
            return;
        }
        totalNanos += knownNanos;
        if (job != null) {
            job.addCost(KNOWN_COST_WEIGHT * knownNanos);
            job.expectCost(expectedNanos);
        }
    }

    @Override
    public final boolean addCost(long costNanos) {
        rowNanos += costNanos;
        if (isOnSystemTable()) {
            return false;
        }
        totalNanos += costNanos;
        if (job != null) {
            job.addCost(costNanos);
        }
        if (totalNanos >= Costs.MIN_EXPENSIVE_NANOS) {
            expectedNanos = Math.max(expectedNanos, 4 * costNanos);
            trainPredictor();
        }
        return isExpensive();
    }

    final void runAtLowPriority(JobKind kind, Runnable step) {
        if (job != null) {
            job.execute(wrapWithErrorHandler(step));
            return;
        }
        LowPriorityScheduler scheduler = switch (kind) {
            case METADATA -> lowPriority.getMetadataScheduler();
            case COMPUTED_READ, COMPUTED_WRITE -> lowPriority.getComputationScheduler();
            default -> lowPriority.getDataScheduler();
        };
        LowPriorityScheduler.Job newJob = scheduler.tryCreateJob(session.getFlow(kind), kind.getStartTimeout());
        if (newJob == null) {
            fail(new OverloadedException(Failure.EXPENSIVE_REQUESTS));
            return;
        }
        job = newJob;
        newJob.execute(wrapWithErrorHandler(() -> {
            if (newJob.isOverdue() || isCancelled()) {
                throw new OverloadedException(
                        Failure.EXPENSIVE_REQUESTS,
                        "the request waited behind other expensive requests for more than "
                                + kind.getStartTimeout().toMillis() + " ms");
            }
            step.run();
        }));
    }

    /** Leaves the current job, if any, and runs {@code step} in a new one of {@code kind}. */
    final void runInNewJob(JobKind kind, Runnable step) {
        if (job != null) {
            job.addCost(0);
            job = null;
        }
        runAtLowPriority(kind, step);
    }

    /** The cost of all rows that this request has read. */
    final long getRowNanos() {
        return rowNanos;
    }

    /** Call when the cost is final, or already expensive. */
    final void trainPredictor() {
        if (predictor != null && totalNanos > 0) {
            predictor.recordCost(firstToken, totalNanos);
        }
    }

    /** Call once, however the request ends. */
    final void finishMetering() {
        if (job != null) {
            job.addCost(0);
        } else if (totalNanos > 0 && !isExpensive()) {
            lowPriority.countCheapRequest();
        }
    }
}
