package io.rondo.cql.reclaim;

import io.rondo.cql.schema.Schema;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Supplies the newest schema whose fence every majority of every range is known to store. Until then, a replica that has only received the fence in
 * a frame forgets it in a restart, and can vote for a statement on a table whose rows are already being removed. Thread-safe.
 */
public final class CoveredSchema implements Supplier<Schema> {
    private final Supplier<Schema> schemas;
    private final LongFunction<CompletableFuture<Boolean>> coverageCheck;
    private final AtomicBoolean isChecking = new AtomicBoolean();
    private volatile Schema covered = Schema.EMPTY;

    /** @param coverageCheck tells whether every majority has a node that stores a schema version */
    public CoveredSchema(Supplier<Schema> schemas, LongFunction<CompletableFuture<Boolean>> coverageCheck) {
        this.schemas = schemas;
        this.coverageCheck = coverageCheck;
    }

    /** Never blocks. It starts to check a newer schema, for a later call. */
    @Override
    public Schema get() {
        Schema newest = schemas.get();
        if (newest.fenceVersion() <= covered.fenceVersion()) {
            return newest;
        }
        if (isChecking.compareAndSet(false, true)) {
            var _ = coverageCheck
                    .apply(newest.fenceVersion())
                    .exceptionally(_ -> false)
                    .thenAccept(isCovered -> {
                        if (isCovered) {
                            covered = newest;
                        }
                        isChecking.set(false);
                    });
        }
        return covered;
    }
}
