package io.rondo.cql.request;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.command.BoundedDatabase;
import io.rondo.cql.ddl.ConstraintEditor;
import io.rondo.cql.plan.Caller;
import io.rondo.cql.plan.ClusterMetadata;
import io.rondo.cql.plan.CostMeter;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.InternalCaller;
import io.rondo.cql.plan.MemoryMeter;
import io.rondo.cql.plan.NoLimits;
import io.rondo.cql.plan.Result;
import io.rondo.cql.row.Limits;
import io.rondo.cql.schema.Constraint;
import io.rondo.cql.schema.Constraint.Validation;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.Table;
import io.rondo.cql.select.ValidationScan;
import io.rondo.cql.select.ValidationScan.Violation;
import io.rondo.cql.system.ClusterView;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.Ranges;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tests stored rows against the constraints that are not validated yet, and records the verdict in the schema. Writes obey those
 * constraints from before the scan, so any node may run or repeat it. Thread-safe. See journal/constraints.md.
 */
final class ConstraintValidator {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConstraintValidator.class);
    private static final int PAGE_SIZE = 5000;

    private final Environment environment;
    private final LongFunction<CompletableFuture<Boolean>> fenceAwaiter;
    private final Executor scanExecutor;
    private final Map<Validation, Job> jobs = new ConcurrentHashMap<>();
    private final Set<InetSocketAddress> downAddresses = ConcurrentHashMap.newKeySet();

    /** The last schema version in which {@link #resumeValidations} has found all constraints validated. */
    private volatile long validatedVersion;

    /** @param fenceAwaiter tells whether a schema version has reached every majority */
    ConstraintValidator(Environment environment, LongFunction<CompletableFuture<Boolean>> fenceAwaiter) {
        this.environment = environment;
        this.fenceAwaiter = fenceAwaiter;
        scanExecutor = environment.lowPriority().getDataScheduler().createExecutor();
        environment.cluster().addListener((change, address) -> {
            if (change == ClusterView.Change.DOWN) {
                downAddresses.add(address);
            } else if (change != ClusterView.Change.MOVED) {
                downAddresses.remove(address);
            }
        });
    }

    /** Starts or joins {@code validation}. The result is the violation that has removed its constraints, if this node found one. */
    CompletableFuture<Optional<Violation>> validateTable(Table table, Validation validation) {
        Job job = jobs.computeIfAbsent(validation, _ -> new Job(table, validation));
        job.resumeIfIdle();
        return job.result.copy();
    }

    /** Tests only the first rows of {@code table}, which need not be in the schema yet, and changes nothing. */
    CompletableFuture<Optional<Violation>> testFirstPage(Table table, Validation validation) {
        ValidationScan scan = new ValidationScan(table, table.getConstraints(validation));
        return scanPage(scan, null).thenApply(_ -> Optional.ofNullable(scan.getViolation()));
    }

    /** Retries this node's validations after a failure, and takes over those of a node that is down. Call it periodically. */
    void resumeValidations() {
        jobs.values().forEach(Job::resumeIfIdle);
        if (environment.schema().getVersion() != validatedVersion) {
            environment.executor().execute(this::adoptValidations);
        }
    }

    private void adoptValidations() {
        StoredValue.Snapshot<Schema> schema = environment.schema().getSnapshot();
        boolean isValidated = true;
        for (Table table : schema.value().getTables().toList()) {
            for (Constraint constraint : table.constraints()) {
                Validation validation = constraint.validation();
                isValidated &= validation == null;
                if (validation != null && !schema.value().isRestoring() && isResponsibleFor(validation)) {
                    var _ = validateTable(table, validation);
                }
            }
        }
        if (isValidated) {
            validatedVersion = schema.version();
        }
    }

    private boolean isResponsibleFor(Validation validation) {
        UUID localId = environment.cluster().getLocalNode().hostId();
        return validation.hostId().equals(localId)
                || environment.cluster().getPeers().stream()
                        .filter(peer -> !downAddresses.contains(peer.clientAddress()))
                        .allMatch(peer -> !peer.hostId().equals(validation.hostId())
                                && peer.hostId().compareTo(localId) > 0);
    }

    private CompletableFuture<Result.Rows> scanPage(ValidationScan scan, byte @Nullable [] pagingState) {
        PageExecution execution = new PageExecution(pagingState);
        execution.getCostMeter().runAtLowPriority(() -> scan.scanPage(execution));
        return execution.page;
    }

    private final class Job {
        final CompletableFuture<Optional<Violation>> result = new CompletableFuture<>();
        private final Table table;
        private final Validation validation;
        private final ValidationScan scan;
        private final AtomicBoolean isRunning = new AtomicBoolean();
        private byte @Nullable [] pagingState;

        Job(Table table, Validation validation) {
            this.table = table;
            this.validation = validation;
            scan = new ValidationScan(table, table.getConstraints(validation));
        }

        /** Until the fence is complete, a node could still write a row behind the scan without the constraint. */
        void resumeIfIdle() {
            if (isRunning.compareAndSet(false, true)) {
                continueAfter(fenceAwaiter.apply(validation.schemaVersion()), isCovered -> {
                    if (isCovered) {
                        scanNextPage();
                    } else {
                        isRunning.set(false);
                    }
                });
            }
        }

        private void scanNextPage() {
            continueAfter(scanPage(scan, pagingState), page -> {
                if (page.pagingState() == null || scan.getViolation() != null) {
                    recordVerdict(scan.getViolation());
                } else if (findPendingTable(environment.schema().getSnapshot().value()) == null) {
                    finishJob(null);
                } else {
                    pagingState = page.pagingState();
                    scanNextPage();
                }
            });
        }

        private void recordVerdict(@Nullable Violation violation) {
            var update = environment.schema().updateSnapshot(current -> {
                Schema schema = current.value();
                Table pending = findPendingTable(schema);
                return pending == null
                        ? schema
                        : schema.withKeyspace(requireNonNull(schema.keyspaces().get(table.keyspace()))
                                        .withTable(ConstraintEditor.finishValidation(
                                                pending, validation, violation == null)))
                                .withFence(current.version() + 1);
            });
            continueAfter(update, _ -> finishJob(violation));
        }

        private void finishJob(@Nullable Violation violation) {
            if (violation != null) {
                LOGGER.warn("A stored row violates {}, which was therefore not added", violation.constraint());
            }
            jobs.remove(validation);
            result.complete(Optional.ofNullable(violation));
        }

        /** Null if another node has finished the validation, or a statement has removed its constraints. */
        private @Nullable Table findPendingTable(Schema schema) {
            Table current = schema.findTable(table.keyspace(), table.name());
            return current == null || current.getConstraints(validation).isEmpty() ? null : current;
        }

        private <T> void continueAfter(CompletableFuture<T> step, Consumer<T> action) {
            var _ = step.thenAccept(action).whenComplete((_, error) -> {
                if (error != null) {
                    LOGGER.warn(
                            "The validation of the constraints of table {} will be retried after: {}",
                            table,
                            error.getMessage());
                    isRunning.set(false);
                }
            });
        }
    }

    /** The read of one page at low priority. It outlives the request that has started the validation. */
    private final class PageExecution implements Execution, CostMeter {
        final CompletableFuture<Result.Rows> page = new CompletableFuture<>();
        private final byte @Nullable [] pagingState;

        PageExecution(byte @Nullable [] pagingState) {
            this.pagingState = pagingState;
        }

        @Override
        public byte[] @Nullable [] getValues() {
            return new byte[0][];
        }

        @Override
        public long getSchemaVersion() {
            return Command.ANY_SCHEMA_VERSION;
        }

        @Override
        public Caller getCaller() {
            return new InternalCaller(PAGE_SIZE, pagingState, null);
        }

        @Override
        public ClusterMetadata getCluster() {
            return environment;
        }

        @Override
        public CostMeter getCostMeter() {
            return this;
        }

        @Override
        public MemoryMeter getMemoryMeter() {
            return NoLimits.INSTANCE;
        }

        @Override
        public boolean predictExpensive(long token, long knownNanos) {
            return false;
        }

        @Override
        public void expectCost(long knownNanos) {}

        @Override
        public void addComputation(long costNanos) {}

        @Override
        public boolean addCost(long costNanos) {
            return true;
        }

        @Override
        public void runAtLowPriority(Runnable step) {
            var _ = CompletableFuture.runAsync(step, scanExecutor).whenComplete((_, error) -> {
                if (error != null) {
                    page.completeExceptionally(error);
                }
            });
        }

        @Override
        public Database getDatabase() {
            return new BoundedDatabase(environment.database(), Limits.MAX_INPUT_BYTES);
        }

        @Override
        public Ranges getRanges() {
            return environment.cluster().getRanges();
        }

        @Override
        public Clock getClock() {
            return environment.clock();
        }

        @Override
        public void complete(Result result) {
            page.complete((Result.Rows) result);
        }

        @Override
        public void fail(CqlException error) {
            page.completeExceptionally(error);
        }
    }
}
