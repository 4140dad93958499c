package io.rondo.simulator.load;

import io.rondo.protocol.message.CrashVectorEnvelope;
import io.rondo.protocol.message.Message;
import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.cluster.EngineLoop;
import io.rondo.simulator.cluster.Machine;
import java.io.PrintStream;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Collectors;

/** The events, messages and CPU time of a cluster since the construction of this object. */
final class Usage {
    private final Cluster cluster;
    private final long startMicros;
    private final Map<String, Long> initialEventCounts;
    private final Map<EngineLoop, Long> initialBusyMicros = new HashMap<>();
    private final Map<Machine, Long> initialSentBytes = new HashMap<>();
    private final Map<Class<?>, LongSummaryStatistics> lengthsByType = new HashMap<>();

    Usage(Cluster cluster) {
        this.cluster = cluster;
        this.startMicros = cluster.getEnvironment().getNowMicros();
        this.initialEventCounts = Map.copyOf(cluster.getEventCounts());
        listLoops().forEach(loop -> initialBusyMicros.put(loop, loop.getBusyMicros()));
        cluster.getMachines()
                .forEach(machine -> initialSentBytes.put(
                        machine, machine.getNetworkInterface().getSentByteCount()));
        cluster.setMessageListener(this::recordMessage);
    }

    /** {@code successesPerSecond} is that of all loads. */
    void print(PrintStream output, double successesPerSecond) {
        double seconds = (cluster.getEnvironment().getNowMicros() - startMicros) / 1e6;
        output.println("events/s: "
                + cluster.getEventCounts().entrySet().stream()
                        .map(entry -> Map.entry(
                                entry.getKey(), entry.getValue() - initialEventCounts.getOrDefault(entry.getKey(), 0L)))
                        .filter(entry -> entry.getValue() > 0)
                        .map(entry -> "%s=%.0f"
                                .formatted(
                                        entry.getKey().toLowerCase(Locale.ROOT), Math.ceil(entry.getValue() / seconds)))
                        .collect(Collectors.joining(" ")));
        output.println("messages/s (kB/s): "
                + lengthsByType.entrySet().stream()
                        .sorted(Comparator.comparingLong(
                                entry -> -entry.getValue().getSum()))
                        .map(entry -> "%s=%.0f (%.0f)"
                                .formatted(
                                        entry.getKey().getSimpleName(),
                                        Math.ceil(entry.getValue().getCount() / seconds),
                                        entry.getValue().getSum() / seconds / 1e3))
                        .collect(Collectors.joining(" ")));
        List<EngineLoop> loops = listLoops().stream()
                .sorted(Comparator.comparingLong(loop -> -getBusyMicros(loop)))
                .toList();
        long busyMicros = loops.stream().mapToLong(this::getBusyMicros).sum();
        output.printf(
                "CPU: %.0f us for each success; mean loop %.0f%%; busiest %s%n",
                busyMicros / seconds / successesPerSecond,
                busyMicros / seconds / 1e4 / loops.size(),
                loops.stream()
                        .limit(4)
                        .map(loop -> "%s=%.0f%%".formatted(loop, getBusyMicros(loop) / seconds / 1e4))
                        .toList());
        LongSummaryStatistics sentBytes = cluster.getMachines().stream()
                .mapToLong(machine -> machine.getNetworkInterface().getSentByteCount() - initialSentBytes.get(machine))
                .summaryStatistics();
        output.printf(
                "network: %.0f bytes for each success; busiest node sends %.0f Mbit/s; %d messages dropped at full connections%n",
                sentBytes.getSum() / seconds / successesPerSecond,
                sentBytes.getMax() * Byte.SIZE / seconds / 1e6,
                cluster.getMachines().stream()
                        .mapToLong(machine -> machine.getNetworkInterface().getDroppedMessageCount())
                        .sum());
    }

    private void recordMessage(Message message, int byteCount) {
        Message content = message instanceof CrashVectorEnvelope envelope ? envelope.content() : message;
        lengthsByType
                .computeIfAbsent(content.getClass(), _ -> new LongSummaryStatistics())
                .accept(byteCount);
    }

    private long getBusyMicros(EngineLoop loop) {
        return loop.getBusyMicros() - initialBusyMicros.getOrDefault(loop, 0L);
    }

    private List<EngineLoop> listLoops() {
        return cluster.getServingProcesses().stream()
                .flatMap(process -> process.getLoops().stream())
                .toList();
    }
}
