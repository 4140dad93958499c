package io.rondo.server.backup;

import static io.rondo.server.backup.BlockingCalls.awaitResult;
import static io.rondo.server.backup.BlockingCalls.readRegister;
import static io.rondo.server.backup.BlockingCalls.writeRegister;

import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.cql.system.ClusterView;
import io.rondo.membership.state.AdminResult;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.backup.RestoreCommand;
import io.rondo.protocol.backup.WriteBlocks;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.util.List;

/**
 * The steps of a restore, in their order. A request for rows that the command has abandoned may still be in flight at the
 * end. So the restore fences such writes, and drains every range of them, before it admits clients. Every step but the first
 * may be repeated at any node and at any later time. They block, so they do not run on an event loop. Thread-safe.
 */
public final class RestoreService {

    private static final long FENCE_VERSION = RestoreCommand.SCHEMA_VERSION + 1;
    private static final SchemaCodec CODEC = new SchemaCodec();
    private static final AdminResult NOT_RESTORING = AdminResult.refuse("the cluster is not in that step of a restore");

    private final Database database;
    private final Register schema;
    private final Register roles;
    private final ClusterView cluster;
    private final Clock clock;

    public RestoreService(Database database, Register schema, Register roles, ClusterView cluster, Clock clock) {
        this.database = database;
        this.schema = schema;
        this.roles = roles;
        this.cluster = cluster;
        this.clock = clock;
    }

    /** Installs the schema if none was ever written, since rows carry its table IDs, and atomically with it the roles, if any. */
    public AdminResult startRestore(BackupMetadata metadata) throws IOException {

        if (!cluster.getFeatureLevel().supportsRelease07()) {
            return AdminResult.refuse("a restore needs release 0.7.0 on every node");
        }
        // No TTL gives a cell that is dated within a gap both its write time and its expiry.
        if (!clock.getGaps().gaps().isEmpty()) {
            return AdminResult.refuse("'step-clock' has run on this cluster; restore into a newly created cluster");
        }
        Schema restored = metadata.decodeSchema();
        byte[] encoded = CODEC.encode(restored.toRestored(restored.inheritedHorizon(), true));
        if (readRegister(schema).version() != 0 || !writeSchemaAndRoles(encoded, metadata.roles())) {
            return AdminResult.refuse(
                    schema.getCached().version() != 0
                            ? "the cluster has or had a schema; restore into a newly created cluster"
                            : "the cluster's roles have just changed; repeat the command");
        }
        return AdminResult.accept("restored the schema and the roles");
    }

    /** A failure is a refusal, since overload is expected. Some of the rows may have been written. */
    public AdminResult writeRows(RestoreRequest request) {
        List<Write> rows = decodeRows(request.rows());
        try {
            Register.Value current = schema.getCached().version() == 0 ? readRegister(schema) : schema.getCached();
            if (!SchemaCodec.isRestoringRows(current)) {
                return NOT_RESTORING;
            }
            RestoreWrites.submitRows(database, rows, RestoreCommand.SCHEMA_VERSION);
        } catch (IOException e) {
            return AdminResult.refuse(String.valueOf(e.getMessage()));
        }
        return AdminResult.accept("restored " + rows.size() + " rows");
    }

    /** Throws {@link IllegalArgumentException} unless {@code block} has only puts of keys in data ranges */
    public static List<Write> decodeRows(byte[] block) {
        List<Write> rows = WriteBlocks.decode(block);
        if (!rows.stream().allMatch(RestoreService::isDataRow)) {
            throw new IllegalArgumentException("rows must contain only puts of keys in data ranges");
        }
        return rows;
    }

    /** Raises the schema fence above the writes of the restore. Refuses until every majority stores it. */
    public AdminResult fenceWrites() throws IOException {
        Register.Value current = readRegister(schema);
        if (SchemaCodec.isRestoringRows(current)) {
            replaceSchema(current, CODEC.decode(current.bytes()).withFence(FENCE_VERSION));
        }
        if (!isFenced(schema.getCached())) {
            return NOT_RESTORING;
        }
        return awaitResult(cluster.checkSchemaCoverage(FENCE_VERSION))
                ? AdminResult.accept("fenced the writes of the restore")
                : AdminResult.refuse("a majority of some range has not confirmed schema version " + FENCE_VERSION);
    }

    /** After {@link #fenceWrites}, reads a range. The read waits for every write that got votes before the fence. */
    public AdminResult drainRange(DrainRequest request) throws IOException {
        Ranges ranges = cluster.getRanges();
        BackupService.checkRange(ranges, request.range());
        if (!isFenced(schema.getCached()) && !isFenced(readRegister(schema))) {
            return NOT_RESTORING;
        }
        Span span = new Span(
                Keys.getTokenStart(ranges.getFirstToken(request.range())),
                Keys.getTokenEnd(ranges.getLastToken(request.range())),
                false,
                1,
                Span.UNLIMITED);
        awaitResult(BlockingCalls.<ReadResult>startRequest(callback -> database.read(List.of(span), callback)));
        return AdminResult.accept("drained range " + request.range());
    }

    /** Lets clients use the tables. */
    public AdminResult finishRestore() throws IOException {
        Register.Value current = readRegister(schema);
        if (!isFenced(current)) {
            return NOT_RESTORING;
        }
        Schema decoded = CODEC.decode(current.bytes());
        if (decoded.isRestoring()) {
            replaceSchema(current, decoded.withRestoreFinished());
        }
        return AdminResult.accept("finished the restore");
    }

    private boolean writeSchemaAndRoles(byte[] schemaBytes, byte[] roleBytes) throws IOException {
        if (roleBytes.length == 0) {
            return writeRegister(schema, 0, schemaBytes);
        }
        Register.Update roleUpdate =
                new Register.Update(roles, readRegister(roles).version(), roleBytes);
        return awaitResult(BlockingCalls.<Boolean>startRequest(
                callback -> schema.compareAndSetBoth(0, schemaBytes, roleUpdate, callback)));
    }

    private void replaceSchema(Register.Value current, Schema replacement) throws IOException {
        if (!writeRegister(schema, current.version(), CODEC.encode(replacement))) {
            throw new IOException("another request has replaced schema version " + current.version());
        }
    }

    private static boolean isFenced(Register.Value value) {
        return SchemaCodec.readFenceVersion(value) >= FENCE_VERSION;
    }

    private static boolean isDataRow(Write write) {
        return write instanceof Write.Put
                && write.key().length > Keys.TOKEN_LENGTH
                && write.key()[Keys.TOKEN_LENGTH] != (byte) 0xFF
                && Keys.getToken(write.key()) != Ranges.METADATA_TOKEN;
    }
}
