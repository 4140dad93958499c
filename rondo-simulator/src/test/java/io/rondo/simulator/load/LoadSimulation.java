package io.rondo.simulator.load;

import java.io.PrintStream;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Runs loads and faults on a cluster whose work takes simulated time. The module's README lists the arguments. */
final class LoadSimulation {
    static final long SECOND = 1_000_000;

    /** The simulated forms of the loads that have collapsed on real clusters. */
    private static final Map<String, String> PRESETS = Map.of(
            "drop-beside-trades",
            "nodes=9 loops=1 rtt=2 jitter=2 seconds=6 slow:nodes=drop,rtt=4,jitter=55 drop:clients=2400 trade:rate=500,players=10000",
            "drop-after-trades",
            "nodes=9 loops=1 rtt=130 jitter=10 seconds=24 drop:clients=3600 trade:rate=500,players=3000,at=6,for=5",
            "market",
            "nodes=9 rtt=8 jitter=16 seconds=8 trade:clients=3000,players=3000",
            "pause",
            "nodes=6 cpu=8 seconds=22 trade:rate=1200,clients=4000,players=2000,resend=1 drop:rate=400,clients=4000,players=2000,resend=1"
                    + " main:rate=2000,clients=4000,players=1000,resend=1 pause:nodes=1+2,at=4,for=4",
            "large-write",
            "nodes=6 mbit=100 seconds=30 write:clients=1,players=1,bytes=15700000,think=1000,for=8 write2:rate=100,first=1",
            "drop-36",
            "nodes=36 loops=4 rtt=2 jitter=2 seconds=5 steal:nodes=/4,percent=35 drop:clients=5000 trade:rate=1000 main:rate=5000",
            "market-36",
            "nodes=36 loops=4 rtt=2 jitter=2 seconds=5 steal:nodes=/4,percent=35 trade:clients=3000,players=3000 main:rate=5000",
            "drop-300",
            "nodes=300 loops=2 rtt=2 jitter=2 seconds=3 warmup=1 steal:nodes=/10,percent=35 drop:clients=5000 trade:rate=1000 main:rate=3000");

    private final LoadCluster cluster;
    private final Map<String, Load> loads = new LinkedHashMap<>();
    private final int secondCount;
    private final int warmUpSecondCount;
    private final boolean printsTimeline;
    private final boolean runsFinalChecks;

    /** {@code arguments} are separated by spaces. A preset stands for its arguments. */
    LoadSimulation(String arguments) {
        List<Options> allOptions = Options.parseArguments(Arrays.stream(arguments.split(" ", -1))
                .map(argument -> PRESETS.getOrDefault(argument, argument))
                .collect(Collectors.joining(" ")));
        Options clusterOptions = allOptions.getFirst();
        cluster = new LoadCluster(clusterOptions);
        secondCount = clusterOptions.getInt("seconds", 5);
        warmUpSecondCount = clusterOptions.getInt("warmup", 2);
        printsTimeline = clusterOptions.getInt("timeline", 1) == 1;
        runsFinalChecks = clusterOptions.getInt("check", 1) == 1;
        Faults faults = new Faults(cluster, secondCount * SECOND);
        for (Options options : allOptions.subList(1, allOptions.size())) {
            if (Faults.KINDS.contains(options.getKind())) {
                faults.scheduleFault(options);
            } else {
                loads.put(options.getName(), new Load(options, cluster, secondCount * SECOND));
            }
        }
        allOptions.forEach(Options::rejectUnreadKeys);
    }

    public static void main(String[] arguments) {
        if (arguments.length == 0) {
            PRESETS.keySet().stream().sorted().forEach(name -> System.out.println(name + ": " + PRESETS.get(name)));
        } else {
            new LoadSimulation(String.join(" ", arguments)).run(System.out);
        }
    }

    /** Prints the results, and throws if a checker fails. */
    void run(PrintStream output) {
        runSeconds(0, warmUpSecondCount, output);
        Usage usage = new Usage(cluster.getCluster());
        runSeconds(warmUpSecondCount, secondCount, output);
        double successesPerSecond = 0;
        for (String name : loads.keySet()) {
            Measurements.Summary summary = summarizeLoad(name);
            successesPerSecond += summary.successesPerSecond();
            output.printf("total %-6s %s ms %s%n", name, summary, summary.failureCounts());
        }
        usage.print(output, successesPerSecond);
        if (runsFinalChecks) {
            cluster.runFinalChecks();
            output.println("final checks passed");
        }
    }

    /** Runs {@code arguments} with all checkers, and prints only the totals. */
    static LoadSimulation runChecked(String arguments) {
        LoadSimulation simulation = new LoadSimulation(arguments + " claims=1 timeline=0");
        simulation.run(System.out);
        return simulation;
    }

    /** The seconds after the warm-up. */
    Measurements.Summary summarizeLoad(String name) {
        return summarizeLoad(name, warmUpSecondCount, secondCount);
    }

    Measurements.Summary summarizeLoad(String name, int firstSecond, int endSecond) {
        return loads.get(name).getMeasurements().summarizeSeconds(firstSecond, endSecond);
    }

    private void runSeconds(int firstSecond, int endSecond, PrintStream output) {
        for (int second = firstSecond; second < endSecond; second++) {
            cluster.getQueue().runFor(SECOND);
            if (printsTimeline) {
                StringBuilder line = new StringBuilder("%3d s".formatted(second));
                for (String name : loads.keySet()) {
                    line.append(" | ").append(name).append(summarizeLoad(name, second, second + 1));
                }
                output.println(line);
            }
        }
    }
}
