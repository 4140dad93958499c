package io.rondo.server.backup;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.membership.Membership;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.state.AdminResult;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.backup.BackupChunk;
import io.rondo.protocol.backup.BackupRequest;
import io.rondo.protocol.backup.HoldReport;
import io.rondo.protocol.backup.RestoreCommand;
import io.rondo.protocol.backup.WriteBlocks;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import io.rondo.server.routing.EngineGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** The operations of backup and restore on one node. They block, so they do not run on an event loop. Thread-safe. */
public final class BackupService {
    private static final long TIMEOUT_SECONDS = 30;
    private static final int ROWS_PER_COMMAND = 64;

    private final EngineGroup engines;
    private final Database database;
    private final Register schema;
    private final Register roles;
    private final Ranges ranges;
    private final Clock clock;

    public BackupService(EngineGroup engines, Database database, Membership membership) {
        this.engines = engines;
        this.database = database;
        this.schema = membership.getRegister(RegisterName.SCHEMA);
        this.roles = membership.getRegister(RegisterName.ROLES);
        this.ranges = requireNonNull(membership.getState()).topology().ranges();
        this.clock = membership.getClock();
    }

    /** Reads the registers linearizably. */
    public BackupMetadata readMetadata() throws IOException {
        byte[] schemaBytes = readRegister(schema).bytes();
        byte[] roleBytes = readRegister(roles).bytes();
        return new BackupMetadata(ranges.dataRangeCount(), clock.getClusterMicros(), schemaBytes, roleBytes);
    }

    public BackupChunk readChunk(BackupRequest request) throws IOException {
        checkRange(request.range());
        CompletableFuture<BackupChunk> chunk = new CompletableFuture<>();
        engines.runOnOwner(request.range(), engine -> engine.getBackupSource().readChunk(request, chunk::complete));
        return awaitResult(chunk);
    }

    public HoldResponse startHold(HoldRequest request) throws IOException {
        List<HoldReport> reports = new ArrayList<>();
        for (Optional<HoldReport> report :
                awaitResult(engines.query(engine -> engine.getVoteHold().startHold(request.holdId())))) {
            reports.add(report.orElseThrow(() -> new IOException("another backup is choosing its point")));
        }
        return new HoldResponse(reports);
    }

    public AdminResult endHold(ResumeRequest request) throws IOException {
        if (request.rangesByPoint().isEmpty()) {
            engines.runOnEach(engine -> engine.getVoteHold().cancelHold(request.holdId()));
            return AdminResult.accept("cancelled the hold");
        }
        long[] pointMicros = request.toPoints(ranges.dataRangeCount());
        List<CompletableFuture<Boolean>> results = awaitResult(engines.query(engine -> {
            CompletableFuture<Boolean> isFenced = new CompletableFuture<>();
            engine.getVoteHold().finishHold(request.holdId(), pointMicros, isFenced::complete);
            return isFenced;
        }));
        for (CompletableFuture<Boolean> isFenced : results) {
            if (!awaitResult(isFenced)) {
                return AdminResult.refuse("the hold has expired, or a point is far ahead of this node's timestamps");
            }
        }
        return AdminResult.accept("fenced the ranges at their points");
    }

    public AdminResult renewLease(LeaseRequest request) {
        engines.runOnEach(engine -> engine.getBackupSource().renewLease(request.backupId()));
        return AdminResult.accept("renewed the lease");
    }

    public AdminResult releaseLease(LeaseRequest request) {
        engines.runOnEach(engine -> engine.getBackupSource().releaseLease(request.backupId()));
        return AdminResult.accept("released the lease");
    }

    /** Installs the schema if none was ever written, since rows carry its table IDs. Then installs the roles, if any. */
    public AdminResult restoreMetadata(BackupMetadata metadata) throws IOException {
        if (readRegister(schema).version() != 0
                || (metadata.schema().length > 0 && !writeRegister(schema, 0, resetFence(metadata.schema())))) {
            return AdminResult.refuse("the cluster has or had a schema; restore into a newly created cluster");
        }
        if (metadata.roles().length > 0
                && !writeRegister(roles, readRegister(roles).version(), metadata.roles())) {
            return AdminResult.refuse("the cluster's roles changed during the restore");
        }
        return AdminResult.accept("restored the schema and the roles");
    }

    /** Lets clients use the tables. Idempotent. */
    public AdminResult finishRestore() throws IOException {
        Register.Value current = readRegister(schema);
        SchemaCodec codec = new SchemaCodec();
        return current.version() == 0
                        || writeRegister(
                                schema,
                                current.version(),
                                codec.encode(codec.decode(current.bytes()).withRestoreFinished()))
                ? AdminResult.accept("finished the restore")
                : AdminResult.refuse("the schema changed meanwhile");
    }

    /** A failure is a refusal, since overload is expected. Some of the rows may have been written. */
    public AdminResult restoreRows(RestoreRequest request) {
        List<Write> rows = WriteBlocks.decode(request.rows());
        if (!rows.stream().allMatch(BackupService::isDataRow)) {
            throw new IllegalArgumentException("rows must contain only puts of keys in data ranges");
        }
        CompletableFuture<?>[] results = rows.stream()
                .gather(Gatherers.windowFixed(ROWS_PER_COMMAND))
                .map(batch -> BackupService.<byte[]>startRequest(
                        callback -> database.submit(new RestoreCommand(batch), callback)))
                .toArray(CompletableFuture<?>[]::new);
        try {
            awaitResult(CompletableFuture.allOf(results).thenApply(_ -> true));
        } catch (IOException e) {
            return AdminResult.refuse(String.valueOf(e.getMessage()));
        }
        return AdminResult.accept("restored " + rows.size() + " rows");
    }

    private void checkRange(int range) {
        if (range < 0 || range >= ranges.dataRangeCount()) {
            throw new IllegalArgumentException(
                    "range must be from 0 to " + (ranges.dataRangeCount() - 1) + ": " + range);
        }
    }

    private static byte[] resetFence(byte[] schemaBytes) {
        SchemaCodec codec = new SchemaCodec();
        Schema decoded = codec.decode(schemaBytes);
        return codec.encode(decoded.toRestored(decoded.inheritedHorizon(), decoded.isRestoring()));
    }

    private static boolean isDataRow(Write write) {
        return write instanceof Write.Put
                && write.key().length > Keys.TOKEN_LENGTH
                && write.key()[Keys.TOKEN_LENGTH] != (byte) 0xFF
                && Keys.getToken(write.key()) != Ranges.METADATA_TOKEN;
    }

    private static Register.Value readRegister(Register register) throws IOException {
        return awaitResult(BackupService.<Register.Value>startRequest(register::refresh));
    }

    private static boolean writeRegister(Register register, long expectedVersion, byte[] bytes) throws IOException {
        return awaitResult(BackupService.<Boolean>startRequest(
                callback -> register.compareAndSet(expectedVersion, bytes, callback)));
    }

    private static <T> CompletableFuture<T> startRequest(Consumer<Callback<T>> request) {
        CompletableFuture<T> future = new CompletableFuture<>();
        request.accept(new Callback<>() {
            @Override
            public void onSuccess(T result) {
                future.complete(result);
            }

            @Override
            public void onFailure(Failure failure) {
                future.completeExceptionally(new IOException("the request failed with " + failure));
            }
        });
        return future;
    }

    private static <T> T awaitResult(CompletableFuture<T> future) throws IOException {
        try {
            return future.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof IOException failure
                    ? failure
                    : new IOException("no result after " + TIMEOUT_SECONDS + " s", e);
        }
    }
}
