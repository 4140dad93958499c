package io.rondo.cql.activity;

import io.rondo.protocol.host.Clock;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The activity of all event loops of a node. Thread-safe. */
public final class NodeActivity {
    /** The reads of a table, or its writes and transactions. */
    public record TableAccess(TableName table, boolean isRead) {}

    /** A matching request is refused if it is not a SELECT. */
    public record KillResult(int killedRequestCount, int refusedRequestCount, int closedConnectionCount) {}

    final Clock clock;
    private final Map<Executor, LoopActivity> loops = new ConcurrentHashMap<>();
    private final AtomicLong slowRequestMicros = new AtomicLong(Long.MAX_VALUE);
    private volatile Consumer<String> slowLogOutput = _ -> {};

    public NodeActivity(Clock clock) {
        this.clock = clock;
    }

    /** Passes a line to {@code output} for requests that take at least {@code thresholdMicros}. */
    public void setSlowLog(long thresholdMicros, Consumer<String> output) {
        slowLogOutput = output;
        slowRequestMicros.set(thresholdMicros);
    }

    /** Registers a connection that runs on {@code loop}. {@code closeAction} must be thread-safe. */
    public ClientActivity addClient(
            Executor loop, BooleanSupplier isOnLoop, InetSocketAddress address, Runnable closeAction) {
        LoopActivity activity = loops.computeIfAbsent(
                loop,
                _ -> new LoopActivity(
                        loop,
                        isOnLoop,
                        clock,
                        new SlowRequestLog(slowRequestMicros, line -> slowLogOutput.accept(line))));
        ClientActivity client = new ClientActivity(activity, address, closeAction);
        activity.clients.add(client);
        return client;
    }

    public Map<TableAccess, RequestTotals> sumTableTotals() {
        Map<TableAccess, RequestTotals> sums = new HashMap<>();
        streamLoops()
                .forEach(loop -> loop.tables.forEach((access, totals) ->
                        sums.computeIfAbsent(access, _ -> new RequestTotals()).addTotals(totals)));
        return sums;
    }

    public KillResult killRequest(String id) {
        return killRequests(request -> request.computeId().equals(id), List.of());
    }

    /** Closes the connections from {@code address}, which is {@code HOST} or {@code HOST:PORT}, and kills their reads. */
    public KillResult killClient(String address) {
        Predicate<ClientActivity> isMatch =
                client -> address.equals(client.getHost()) || address.equals(client.formatAddress());
        return killRequests(
                request -> isMatch.test(request.client),
                streamClients().filter(isMatch).toList());
    }

    private KillResult killRequests(Predicate<RequestActivity> isMatch, List<ClientActivity> clientsToClose) {
        List<RequestActivity> requests = streamRunningRequests().filter(isMatch).toList();
        int killedCount = 0;
        for (RequestActivity request : requests) {
            killedCount += request.tryKill() ? 1 : 0;
        }
        clientsToClose.forEach(client -> client.closeAction.run());
        return new KillResult(killedCount, requests.size() - killedCount, clientsToClose.size());
    }

    Map<StatementLabel, StatementStatistics> sumStatementStatistics() {
        Map<StatementLabel, StatementStatistics> sums = new HashMap<>();
        streamLoops()
                .forEach(loop -> loop.statements.forEach((label, statistics) -> sums.computeIfAbsent(
                                // A BATCH message and a BATCH statement can have the same text.
                                new StatementLabel.Single(label.getText(), label.getTables(), label.isSelect()),
                                _ -> new StatementStatistics())
                        .addStatistics(statistics)));
        return sums;
    }

    List<TopReport.RunningRequest> describeRunningRequests() {
        List<RequestActivity> requests = streamRunningRequests().toList();
        long nowMicros = clock.getMonotonicMicros();
        return requests.stream()
                .map(request -> new TopReport.RunningRequest(
                        request.computeId(),
                        nowMicros - request.arrivalMicros,
                        request.client.formatAddress(),
                        ClientActivity.sanitizeText(request.client.role),
                        request.getLabel().formatTables(),
                        request.getLabel().getText()))
                .toList();
    }

    Stream<LoopActivity> streamLoops() {
        return loops.values().stream();
    }

    Stream<ClientActivity> streamClients() {
        return streamLoops().flatMap(loop -> loop.clients.stream());
    }

    private Stream<RequestActivity> streamRunningRequests() {
        return streamLoops().flatMap(loop -> loop.listRunningRequests().stream());
    }
}
