package io.rondo.simulator.scenario;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ranges;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.workload.Operation;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Prints the failed trades, the p99 and the recoveries of simulated loads, each summed or averaged over six seeds. Compile it against the
 * test classes of rondo-simulator. An argument selects the loads whose name contains it.
 */
final class ContentionMatrix {
    private static final int SEED_COUNT = 6;
    private static final int STEP_MICROS = 1000;
    private static final int WARM_UP_MICROS = 12_000_000;

    /** @param tradesPerGroup the trades after which the load moves to new tokens */
    private record Load(
            String name, int nodeCount, int coordinatorCount, int delayMillis, int taskMicros, int lossPercent,
            int tokenCount, int tokensPerTrade, int burstCount, int tradeCount, int intervalMicros, int tradesPerGroup) {}

    private static final List<Load> LOADS = List.of(
            new Load("group-60ms", 7, 7, 60, 0, 0, 6, 3, 0, 400, 20_000, 1000),
            new Load("group-120ms", 7, 7, 120, 0, 0, 6, 3, 0, 400, 20_000, 1000),
            new Load("new-groups-80ms", 7, 7, 80, 0, 0, 4, 2, 0, 400, 20_000, 100),
            new Load("group-loss", 7, 7, 60, 0, 15, 6, 3, 0, 400, 20_000, 1000),
            new Load("200-players-75ms", 6, 6, 75, 0, 0, 200, 2, 0, 1000, 5_000, 10_000),
            new Load("U147", 3, 1, 150, 0, 0, 2000, 2, 0, 2000, 5_000, 10_000),
            new Load("regions", 6, 6, 150, 0, 0, 2000, 2, 0, 1000, 5_000, 10_000),
            new Load("burst-24", 24, 24, 0, 100, 0, 200, 2, 2000, 2000, 0, 10_000),
            new Load("burst-6", 6, 6, 0, 100, 0, 1000, 2, 3000, 4000, 1000, 10_000),
            new Load("slow-cpus", 6, 6, 0, 4000, 0, 1000, 2, 600, 680, 100_000, 10_000));

    static void main(String[] arguments) {
        LOADS.parallelStream()
                .filter(load -> arguments.length == 0 || load.name().contains(arguments[0]))
                .map(load -> {
                    long[] sums = LongStream.rangeClosed(1, SEED_COUNT).parallel()
                            .mapToObj(seed -> runLoad(load, seed))
                            .reduce((first, second) -> IntStream.range(0, 3).mapToLong(index -> first[index] + second[index]).toArray())
                            .orElseThrow();
                    return "%s: %d failed, p99 %d ms, %d recoveries".formatted(load.name(), sums[0], sums[1] / SEED_COUNT / 1000, sums[2]);
                })
                .forEachOrdered(System.out::println);
    }

    private static void runStep(Scenario scenario, Map<Operation, Long> startMicrosByTrade, List<Long> latencyMicros) {
        scenario.runFor(STEP_MICROS);
        startMicrosByTrade.entrySet().removeIf(entry -> entry.getKey().isAnswered() && latencyMicros.add(scenario.getNowMicros() - entry.getValue()));
    }

    private static long[] runLoad(Load load, long seed) {
        int setCount = load.nodeCount() / 3;
        List<NodeSet> replicas = IntStream.range(0, 8)
                .mapToObj(range -> 3 * (range % setCount))
                .map(offset -> NodeSet.of(offset + 1, offset + 2, offset + 3))
                .toList();
        Scenario scenario = new Scenario(load.nodeCount(), replicas, Settings.createDefault());
        SeededRandom random = new SeededRandom(seed);
        ContentionScenarioTest.delayPackets(scenario, packet -> !packet.sender().equals(packet.receiver()), 1000L * load.delayMillis());
        for (int index = 0; load.delayMillis() > 0 && index < 50 * load.nodeCount(); index++) {
            scenario.append(1 + index % load.nodeCount(), random.nextLong(), random.nextLong());
            scenario.runFor(WARM_UP_MICROS / 50 / load.nodeCount());
        }
        scenario.runFor(1_000_000);
        IntStream.rangeClosed(1, load.nodeCount()).forEach(nodeId -> scenario.getMachine(nodeId).setTaskMicros(load.taskMicros()));
        scenario.block(packet -> !packet.sender().equals(packet.receiver()) && random.nextInt(100) < load.lossPercent());
        long recoveryCount = scenario.getEventCount(Event.RECOVERY_STARTED);
        List<Operation> trades = new ArrayList<>();
        Map<Operation, Long> startMicrosByTrade = new LinkedHashMap<>();
        List<Long> latencyMicros = new ArrayList<>();
        for (int index = 0; index < load.tradeCount(); index++) {
            long firstPlayer = 1 + 10_000 * (100 * seed + index / load.tradesPerGroup());
            long[] tokens = random.longs(load.tokensPerTrade(), firstPlayer, firstPlayer + load.tokenCount()).map(HashCommon::murmurHash3).toArray();
            int nodeId = load.nodeCount() == 24
                    ? replicas.get(new Ranges(8).getRange(tokens[0])).get(index % 3)
                    : 1 + index % load.coordinatorCount();
            trades.add(scenario.append(nodeId, tokens));
            startMicrosByTrade.put(trades.getLast(), scenario.getNowMicros());
            for (int micros = 0; index >= load.burstCount() && micros < load.intervalMicros(); micros += STEP_MICROS) {
                runStep(scenario, startMicrosByTrade, latencyMicros);
            }
        }
        while (!startMicrosByTrade.isEmpty()) {
            runStep(scenario, startMicrosByTrade, latencyMicros);
        }
        long[] latencies = latencyMicros.stream().mapToLong(Long::longValue).sorted().toArray();
        return new long[] {
            trades.stream().filter(trade -> !trade.isSuccessful()).count(),
            latencies[latencies.length * 99 / 100],
            scenario.getEventCount(Event.RECOVERY_STARTED) - recoveryCount
        };
    }
}
