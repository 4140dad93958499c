package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Scenario.MILLISECOND;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ranges;
import io.rondo.simulator.workload.Operation;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.*;
import java.util.stream.*;
import org.junit.jupiter.api.Test;

/** A closed loop of purchases on 12 nodes with jitter and pauses. Run with -Dtest=DropExperiment. */
class DropExperiment {
    static final int CLIENT_COUNT = Integer.getInteger("clients", 5000);
    static final int JITTER_MICROS = Integer.getInteger("jitter", 10_000);
    static final int PAUSE_MICROS = Integer.getInteger("pause", 40_000);
    static final int SECOND_COUNT = Integer.getInteger("seconds", 6);
    static final int BACKGROUND_PER_MILLI = Integer.getInteger("background", 1);

    public static void main(String[] arguments) {
        new DropExperiment().runDrop();
    }

    @Test
    void runDrop() {
        SplittableRandom random = new SplittableRandom(Long.getLong("rondo.seed", 1));
        Ranges ranges = new Ranges(64);
        List<NodeSet> replicas = IntStream.range(0, 64)
                .mapToObj(range -> NodeSet.of(1 + range % 4, 5 + range / 4 % 4, 9 + range / 16))
                .toList();
        Scenario scenario = new Scenario(12, replicas, Settings.createDefault());
        Map<Integer, Long> lastArrivals = new HashMap<>();
        long[] pauseEnds = new long[13];
        long[][] spikeEnds = new long[13][13];
        scenario.getNetwork().addRule((packet, delivery) -> {
            int sender = packet.sender().getNumber(), receiver = packet.receiver().getNumber();
            long now = scenario.getNowMicros();
            long arrival = Math.max(Math.max(now, pauseEnds[sender]) + (sender == receiver ? 0 : 3000), pauseEnds[receiver]);
            arrival = lastArrivals.merge(sender * 16 + receiver, Math.max(arrival, spikeEnds[sender][receiver]), Math::max);
            scenario.getNetwork().delay(arrival - now, delivery);
        });
        IntStream.rangeClosed(1, 12).forEach(node -> scenario.getMachine(node).setTaskMicros(node % 5 == 2 ? 20 : 5));
        long dropToken = HashCommon.murmurHash3(-1 - Long.getLong("rondo.seed", 1));
        NodeSet dropReplicas = replicas.get(ranges.getRange(dropToken));
        Operation[] clients = new Operation[CLIENT_COUNT];
        List<Operation> background = new ArrayList<>();
        Map<String, Integer> totals = new TreeMap<>();
        StringBuilder line = new StringBuilder();
        for (int second = -1; second < SECOND_COUNT; second++) {
            Map<String, Integer> counts = new TreeMap<>();
            for (int milli = 0; milli < 1000; milli++) {
                long now = scenario.getNowMicros();
                for (int node = 1; node <= 12; node++) {
                    if (node % 3 == 2 && now > pauseEnds[node] && random.nextInt(PAUSE_MICROS / 1000 + 1) == 0) {
                        pauseEnds[node] = now + (long) (random.nextExponential() * PAUSE_MICROS / 2);
                    }
                    for (int peer = 1; peer <= 12; peer++) {
                        if (peer != node && random.nextInt(50) == 0) {
                            spikeEnds[node][peer] = now + (long) (random.nextExponential() * JITTER_MICROS);
                        }
                    }
                }
                for (int index = 0; index < BACKGROUND_PER_MILLI; index++) {
                    long token = random.nextLong();
                    background.add(scenario.append(replicas.get(ranges.getRange(token)).get(random.nextInt(3)), token));
                }
                for (int index = 0; index < clients.length && second >= 0; index++) {
                    if (clients[index] == null || clients[index].isAnswered()) {
                        if (clients[index] != null) {
                            counts.merge(clients[index].isSuccessful() ? "ok" : clients[index].getAnswer().toString().replaceAll(".*=|]", ""), 1, Integer::sum);
                        }
                        clients[index] = scenario.append(dropReplicas.get(random.nextInt(3)), dropToken, HashCommon.murmurHash3(1L + random.nextInt(100_000)));
                    }
                }
                scenario.runFor(MILLISECOND);
            }
            counts.forEach((key, count) -> totals.merge(key, count, Integer::sum));
            line.append(second < 0 ? "" : counts);
        }
        System.out.println(dropReplicas + " " + totals + " " + (Boolean.getBoolean("verbose") ? line : "") + " background failures=" + background.stream().filter(operation -> operation.isAnswered() && !operation.isSuccessful()).count());
        System.out.println(Stream.of(Event.values())
                .filter(event -> scenario.getEventCount(event) > 0 && !event.name().matches("BARRIER_COMP.*|CHECKP.*|SCRUB.*"))
                .map(event -> event.name().toLowerCase(Locale.ROOT) + "=" + scenario.getEventCount(event))
                .collect(Collectors.joining(" ")));
    }
}
