package io.rondo.server;

import io.rondo.cql.reclaim.CoveredSchema;
import io.rondo.cql.reclaim.LocalExpiry;
import io.rondo.cql.reclaim.RowRewriter;
import io.rondo.cql.schema.Schema;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.ExpiryBound;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.row.Span;
import io.rondo.server.routing.EngineGroup;
import io.rondo.storage.Storage;
import java.util.function.Supplier;

/** Connects a node's removal of expired and dropped data to its engines and its storage. */
final class Reclamation {
    private final Storage storage;
    private final LocalExpiry expiry;
    private final RowRewriter rewriter;
    private final Supplier<Schema> coveredSchemas;
    private long indexedFenceVersion;

    Reclamation(
            Database database,
            Storage storage,
            EngineGroup engines,
            DriverView view,
            Clock clock,
            Supplier<Schema> schemas) {
        this.storage = storage;
        coveredSchemas = new CoveredSchema(schemas, view::checkSchemaCoverage);
        LocalExpiry.Replicas replicas = new LocalExpiry.Replicas() {
            @Override
            public boolean holdsRange(int range) {
                return view.getFeatureLevel().supportsRelease07() && view.isSweeper(range, true);
            }

            @Override
            public void requestBound(Span span, Callback<ExpiryBound> callback) {
                engines.runOnOwner(
                        view.getRanges().getRange(span.getFirstToken()),
                        engine -> engine.requestExpiryBound(span, callback));
            }
        };
        expiry = new LocalExpiry(
                database, replicas, view.getRanges(), clock, coveredSchemas, LocalExpiry.DEFAULT_PASS_INTERVAL_STEPS);
        rewriter = new RowRewriter(
                database,
                view.getRanges(),
                clock,
                () -> view.getFeatureLevel().supportsRelease07(),
                range -> view.isSweeper(range, false),
                coveredSchemas);
        storage.setGarbageFilters(expiry, expiry::getCurrentFilter);
    }

    /** Never blocks. Call from one thread. */
    void runStep() {
        expiry.runStep(storage.getDiskPressure());
        rewriter.runStep();
        Schema schema = coveredSchemas.get();
        if (schema.fenceVersion() != indexedFenceVersion) {
            indexedFenceVersion = schema.fenceVersion();
            storage.removeFromTableIndex(schema.getRetiredTableIds());
        }
    }
}
