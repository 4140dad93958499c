package io.rondo.cql.activity;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.CqlException;
import io.rondo.protocol.host.Clock;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The connections, running requests and statistics of one event loop. Only that loop writes them. Readers never stop the loop: they
 * iterate over its collections while it runs, and tolerate slightly old values. See journal/diagnosis.md.
 */
final class LoopActivity {
    static final int MAX_STATEMENT_COUNT = 512;
    private static final int MAX_TABLE_COUNT = 16_384;

    final Set<ClientActivity> clients = ConcurrentHashMap.newKeySet();
    final Map<StatementLabel, StatementStatistics> statements = new ConcurrentHashMap<>();
    final Map<NodeActivity.TableAccess, RequestTotals> tables = new ConcurrentHashMap<>();
    final List<RequestSampler> samplers = new CopyOnWriteArrayList<>();

    private final Executor loop;
    private final BooleanSupplier isOnLoop;
    private final Clock clock;
    private final SlowRequestLog slowLog;
    private volatile @Nullable RequestActivity[] runningRequests = new RequestActivity[64];
    private int runningCount;

    LoopActivity(Executor loop, BooleanSupplier isOnLoop, Clock clock, SlowRequestLog slowLog) {
        this.loop = loop;
        this.isOnLoop = isOnLoop;
        this.clock = clock;
        this.slowLog = slowLog;
    }

    void addRunningRequest(RequestActivity request) {
        @Nullable RequestActivity[] requests = runningRequests;
        if (runningCount == requests.length) {
            requests = Arrays.copyOf(requests, 2 * runningCount);
            runningRequests = requests;
        }
        request.runningIndex = runningCount;
        requests[runningCount++] = request;
    }

    /** Thread-safe. */
    void finishRequest(RequestActivity request, @Nullable CqlException error) {
        if (!isOnLoop.getAsBoolean()) {
            loop.execute(() -> finishRequest(request, error));
            return;
        }
        removeRunningRequest(request);
        long nowMicros = clock.getMonotonicMicros();
        long durationMicros = Math.max(0, nowMicros - request.arrivalMicros);
        StatementStatistics statistics = statements.get(request.getLabel());
        if (statistics == null) {
            statistics = addStatement(request.getLabel());
        }
        statistics.lastRequestMicros = nowMicros;
        statistics.recordRequest(durationMicros, error != null);
        request.client.totals.recordRequest(durationMicros, error != null);
        if (slowLog.isSlow(durationMicros)) {
            slowLog.logRequest(request, error, statistics, nowMicros);
        }
        if (!samplers.isEmpty()) {
            samplers.forEach(sampler -> sampler.sampleFinishedRequest(request, nowMicros));
        }
    }

    /** Thread-safe. A removal moves another request only to a lower index, so a descending scan misses none that keeps running. */
    Set<RequestActivity> listRunningRequests() {
        @Nullable RequestActivity[] requests = runningRequests;
        Set<RequestActivity> found = new LinkedHashSet<>();
        for (int index = requests.length - 1; index >= 0; index--) {
            RequestActivity request = requests[index];
            if (request != null) {
                found.add(request);
            }
        }
        return found;
    }

    private void removeRunningRequest(RequestActivity request) {
        @Nullable RequestActivity[] requests = runningRequests;
        RequestActivity last = requireNonNull(requests[--runningCount]);
        last.runningIndex = request.runningIndex;
        requests[last.runningIndex] = last;
        requests[runningCount] = null;
    }

    /** At the limit, it evicts the half of the statements that were used least recently. */
    private StatementStatistics addStatement(StatementLabel label) {
        if (tables.size() >= MAX_TABLE_COUNT) {
            tables.clear();
            statements.clear();
        } else if (statements.size() >= MAX_STATEMENT_COUNT) {
            statements.entrySet().stream()
                    .sorted(Comparator.comparingLong(entry -> entry.getValue().lastRequestMicros))
                    .limit(MAX_STATEMENT_COUNT / 2)
                    .toList()
                    .forEach(entry -> statements.remove(entry.getKey()));
        }
        StatementStatistics statistics = new StatementStatistics(label.getTables().stream()
                .map(table -> tables.computeIfAbsent(
                        new NodeActivity.TableAccess(table, label.isSelect()), _ -> new RequestTotals()))
                .toArray(RequestTotals[]::new));
        statements.put(label, statistics);
        return statistics;
    }
}
