package io.rondo.server.restore;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.rondo.membership.state.AdminResult;
import io.rondo.protocol.backup.RowImporter;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Write;
import io.rondo.server.backup.BackupService;
import io.rondo.server.backup.RestoreService;
import io.rondo.server.routing.EngineGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/** The steps of the {@linkplain RowImporter imports} at one node. None may be repeated, and all block. A failure is a refusal. Thread-safe. */
public final class ImportService {
    /** An import waits this long for the other replicas. It holds one batch of rows and one open file at most. */
    private static final Duration LEASE = Duration.ofMinutes(10);

    private static final int MAX_IMPORTS = 1024;

    @FunctionalInterface
    private interface Step {
        void runStep() throws IOException;
    }

    private final EngineGroup engines;
    private final Ranges ranges;
    private final Cache<UUID, NodeImport> importsById = Caffeine.newBuilder()
            .expireAfterAccess(LEASE)
            .maximumSize(MAX_IMPORTS)
            .scheduler(Scheduler.systemScheduler())
            .<UUID, NodeImport>removalListener(
                    (_, nodeImport, _) -> requireNonNull(nodeImport).cancelImports())
            .build();

    public ImportService(EngineGroup engines, Ranges ranges) {
        this.engines = engines;
        this.ranges = ranges;
    }

    public AdminResult startImport(ImportRequest request) {
        request.ranges().forEach(range -> BackupService.checkRange(ranges, range));
        return tryStep(
                request.importId(),
                () -> importsById.put(request.importId(), new NodeImport(engines, ranges, request)));
    }

    public AdminResult addRows(ImportStep request) {
        List<Write> rows = RestoreService.decodeRows(request.rows());
        return tryStep(request.importId(), () -> {
            NodeImport nodeImport = getImport(request.importId());
            synchronized (nodeImport) {
                for (Write row : rows) {
                    nodeImport.addRow((Write.Put) row);
                }
            }
        });
    }

    public AdminResult finishImport(ImportStep request) {
        return tryStep(request.importId(), () -> {
            NodeImport nodeImport = getImport(request.importId());
            synchronized (nodeImport) {
                nodeImport.flushRows();
            }
        });
    }

    /** Call once every replica has finished. */
    public AdminResult confirmImport(ImportStep request) {
        return tryStep(request.importId(), () -> {
            getImport(request.importId()).checkCompleteness();
            importsById.invalidate(request.importId());
        });
    }

    void renewLease(UUID importId) {
        var _ = importsById.getIfPresent(importId);
    }

    NodeImport getImport(UUID importId) throws IOException {
        NodeImport nodeImport = importsById.getIfPresent(importId);
        if (nodeImport == null) {
            throw new IOException("import " + importId + " has expired, or the node has restarted");
        }
        return nodeImport;
    }

    private AdminResult tryStep(UUID importId, Step step) {
        try {
            step.runStep();
            return AdminResult.accept("the import is valid");
        } catch (IOException e) {
            importsById.invalidate(importId);
            return AdminResult.refuse(String.valueOf(e.getMessage()));
        }
    }
}
