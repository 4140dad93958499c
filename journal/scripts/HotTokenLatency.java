package io.rondo.simulator.scenario;

import io.rondo.protocol.host.Event;
import io.rondo.simulator.workload.Operation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Prints the simulated latency of writes to one token from its three replicas. Compile it with the simulator's test classes. */
public final class HotTokenLatency {
    private static final int STEP_MICROS = 5;
    private static final int WRITE_COUNT = 4_000;

    private HotTokenLatency() {}

    public static void main(String[] arguments) {
        List.of(2_000, 100, 40, 20).forEach(HotTokenLatency::measureWrites);
    }

    private static void measureWrites(int meanIntervalMicros) {
        Scenario scenario = Scenario.withThreeReplicas(3);
        Random random = new Random(1);
        Map<Operation, Long> startMicros = new IdentityHashMap<>();
        List<Long> latenciesMicros = new ArrayList<>();
        for (int writeCount = 0; writeCount < WRITE_COUNT; ) {
            if (random.nextDouble() < (double) STEP_MICROS / meanIntervalMicros) {
                startMicros.put(scenario.append(1 + random.nextInt(3), Scenario.TOKEN_A), scenario.getNowMicros());
                writeCount++;
            }
            scenario.runFor(STEP_MICROS);
            startMicros
                    .entrySet()
                    .removeIf(entry -> entry.getKey().isAnswered()
                            && latenciesMicros.add(scenario.getNowMicros() - entry.getValue()));
        }
        Collections.sort(latenciesMicros);
        System.out.printf(
                "interval=%d p50=%d p95=%d unanimous=%d quorum=%d slow=%d%n",
                meanIntervalMicros,
                latenciesMicros.get(latenciesMicros.size() / 2),
                latenciesMicros.get(latenciesMicros.size() * 95 / 100),
                scenario.getEventCount(Event.COMMIT_UNANIMOUS),
                scenario.getEventCount(Event.COMMIT_QUORUM),
                scenario.getEventCount(Event.COMMIT_SLOW));
    }
}
