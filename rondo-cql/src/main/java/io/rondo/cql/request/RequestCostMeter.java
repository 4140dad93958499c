package io.rondo.cql.request;

import io.rondo.cql.CqlException;
import io.rondo.cql.OverloadedException;
import io.rondo.cql.plan.CostMeter;
import io.rondo.cql.plan.DeferredResultException;
import io.rondo.cql.priority.CostPredictor;
import io.rondo.cql.priority.Costs;
import io.rondo.cql.priority.LowPriorityScheduler;
import io.rondo.cql.priority.LowPriorityService;
import io.rondo.cql.request.Transition.Move;
import io.rondo.cql.request.Transition.Offload;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.host.Clock;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The cost of one request over all its attempts, and its job in a {@link LowPriorityScheduler} once it is expensive. */
final class RequestCostMeter implements CostMeter {
    /** This part of a cost arises on the event loops of all replicas, where it delays cheap requests the most. */
    private static final int KNOWN_COST_WEIGHT = 3;

    /** Computation up to this multiple of the cost of the input is scheduled by that cost. */
    private static final int INPUT_COST_FACTOR = 16;

    private static final long CHECK_INTERVAL_NANOS = 5_000_000;
    private static final long MAX_WRITE_COMPUTATION_NANOS = 2_000_000_000;
    private static final long COMPUTATION_TIMEOUT_MICROS = 60_000_000;

    private final Request request;
    private LowPriorityScheduler.@Nullable Job job;

    /** Null if the request is expensive whatever its rows are, since its cost then says nothing about its token. */
    private @Nullable CostPredictor predictor;

    private long firstToken;
    private long totalNanos;
    private long rowNanos;

    /** The likely cost of the next call of the database; 0 unless the request is expensive. */
    private long expectedNanos;

    private long computationNanos;

    /** Set when the request moves to the threads for long computations. */
    private long computationEndMicros = Long.MAX_VALUE;

    RequestCostMeter(Request request) {
        this.request = request;
    }

    void setPredictor(CostPredictor statementPredictor) {
        predictor = statementPredictor;
    }

    long getCostNanos() {
        return totalNanos + computationNanos;
    }

    boolean isExpensive() {
        return job != null || expectedNanos > 0 || totalNanos >= Costs.MIN_EXPENSIVE_NANOS;
    }

    @Override
    public boolean predictExpensive(long token, long knownNanos) {
        if (job != null || knownNanos >= Costs.MIN_EXPENSIVE_NANOS) {
            predictor = null;
            return true;
        }
        firstToken = token;
        totalNanos = 0;
        expectedNanos = predictor == null ? 0 : predictor.predictNanos(token);
        return isExpensive();
    }

    /** The rows of a system table are in memory, so all their cost is measured CPU time of the job. */
    @Override
    public void expectCost(long knownNanos) {
        if (request.getAttempt().isOnSystemTable()) {
            return;
        }
        totalNanos += knownNanos;
        if (job != null) {
            job.addCost(KNOWN_COST_WEIGHT * knownNanos);
            job.expectCost(expectedNanos);
        }
    }

    @Override
    public boolean addCost(long costNanos) {
        rowNanos += costNanos;
        if (request.getAttempt().isOnSystemTable()) {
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

    @Override
    public void addComputation(long costNanos) {
        boolean isCheckDue = computationNanos % CHECK_INTERVAL_NANOS + costNanos >= CHECK_INTERVAL_NANOS;
        computationNanos += costNanos;
        if (isCheckDue) {
            checkComputation(computationNanos
                    - INPUT_COST_FACTOR
                            * (rowNanos + Costs.estimateTerm(request.getFrame().byteCount())));
        }
    }

    private void checkComputation(long excessNanos) {
        Attempt attempt = request.getAttempt();
        if (attempt.isWrite() && excessNanos > MAX_WRITE_COMPUTATION_NANOS) {
            throw CqlException.invalid("The expressions of the write exceed the limit of %d ms of estimated CPU time"
                    .formatted(MAX_WRITE_COMPUTATION_NANOS / 1_000_000));
        }
        if (excessNanos < CHECK_INTERVAL_NANOS) {
            return;
        }
        long nowMicros = attempt.getClock().getMonotonicMicros();
        if (computationEndMicros == Long.MAX_VALUE) {
            computationEndMicros = nowMicros + COMPUTATION_TIMEOUT_MICROS;
            if (attempt.isWriteSubmitted()) {
                Executor executor = getScheduler(JobKind.COMPUTED_WRITE).createExecutor();
                throw new DeferredResultException(
                        step -> executor.execute(() -> request.resumeStage(() -> runStep(step))));
            }
            throw new LongComputationException();
        }
        if (request.isCancelled() || nowMicros > computationEndMicros) {
            throw attempt.isWrite()
                    ? CqlException.ofWriteFailure(Failure.TIMEOUT)
                    : CqlException.ofReadFailure(Failure.TIMEOUT);
        }
    }

    @Override
    public void runAtLowPriority(Runnable step) {
        JobKind kind = request.getAttempt().isWrite() ? JobKind.WRITE : JobKind.READ;
        request.resumeStage(() -> new Offload(kind, () -> runStep(step)));
    }

    private static Transition runStep(Runnable planStep) {
        planStep.run();
        return Move.SUSPEND;
    }

    /** Resumes the request in its job. If it has none, a new one of {@code kind} must start before the deadline. */
    void executeInJob(JobKind kind, Supplier<Transition> continuation) {
        if (job != null) {
            job.execute(() -> request.resumeStage(continuation));
            return;
        }
        Clock clock = request.getEnvironment().clock();
        LowPriorityScheduler.Job newJob = getScheduler(kind)
                .tryCreateJob(
                        request.getSession().getFlow(kind),
                        request.getDeadline().enterQueueOf(kind, clock));
        if (newJob == null) {
            throw new OverloadedException(Failure.EXPENSIVE_REQUESTS);
        }
        job = newJob;
        newJob.execute(() -> request.resumeStage(() -> {
            if (newJob.isOverdue() || request.isCancelled()) {
                throw new OverloadedException(
                        Failure.EXPENSIVE_REQUESTS,
                        "the request waited behind other expensive requests until its deadline");
            }
            request.getDeadline().pause(clock);
            return continuation.get();
        }));
    }

    private LowPriorityScheduler getScheduler(JobKind kind) {
        LowPriorityService lowPriority = request.getEnvironment().lowPriority();
        return switch (kind) {
            case METADATA -> lowPriority.getMetadataScheduler();
            case COMPUTED_READ, COMPUTED_WRITE -> lowPriority.getComputationScheduler();
            case READ, WRITE, LONG_TEXT -> lowPriority.getDataScheduler();
        };
    }

    /** Makes the next {@link #executeInJob} start a new job. */
    void leaveJob() {
        if (job != null) {
            job.addCost(0);
            job = null;
        }
    }

    /** Call once, however the request ends. */
    void finishMetering(boolean hasSucceeded) {
        if (hasSucceeded) {
            trainPredictor();
        }
        if (job != null) {
            job.addCost(0);
        } else if (totalNanos > 0 && !isExpensive()) {
            request.getEnvironment().lowPriority().countCheapRequest();
        }
    }

    private void trainPredictor() {
        if (predictor != null && totalNanos > 0) {
            predictor.recordCost(firstToken, totalNanos);
        }
    }
}
