package io.rondo.verify.run;

import io.rondo.verify.Tasks;
import io.rondo.verify.client.Connection;
import io.rondo.verify.client.Recorder;
import io.rondo.verify.fault.FaultAction;
import io.rondo.verify.fault.FaultInjector;
import io.rondo.verify.fault.LocalArchive;
import io.rondo.verify.fault.LocalCluster;
import io.rondo.verify.history.History;
import io.rondo.verify.history.Request;
import io.rondo.verify.history.Timeline;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * One recording of a scenario. The seed fixes the random choices of the faults and the load, but not the timing of
 * real processes.
 *
 * @param duration how long faults are started; the load continues until the last one has ended
 * @param stepsPerSecond the rate of the load; a step makes one request or a few
 */
public record Run(Scenario scenario, long seed, Duration duration, int stepsPerSecond) {
    private static final Duration WARM_UP = Duration.ofSeconds(2);

    /** Starts {@code cluster}, and records it under the scenario's faults. */
    public History recordLocalCluster(LocalCluster cluster) throws IOException, InterruptedException {
        cluster.startNodes(scenario.nodeCount(), scenario.startOptions());
        SplittableRandom random = createRandom();
        Timeline timeline = new Timeline();

        try (Connection connection = new Connection(cluster::getMembers, LocalCluster.DATACENTER);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            // Release 0.7.0 can apply a speculative copy after its request has returned (W223).
            connection.limitSpeculation(cluster::isUpgraded);
            FaultInjector injector = new FaultInjector(cluster, timeline, connection::isConnectedToAllMembers);
            Recorder recorder = new Recorder(connection, timeline, scenario.workloads(), random.split());
            runLoad(recorder, timeline, Request.Phase.SETUP, WARM_UP);

            LocalArchive archive = new LocalArchive(cluster);
            if (scenario.hasArchive()) {
                archive.startArchive();
                recorder.getKeyspace().enableChangeFeeds();
            }
            long startMicros = timeline.getMicros();
            long endMicros = getEndMicros(timeline, duration);
            List<Future<?>> sequences = new ArrayList<>();
            for (List<FaultAction> actions : scenario.faultSequences()) {
                SplittableRandom sequenceRandom = random.split();
                sequences.add(
                        Tasks.submitTask(executor, () -> injector.runSequence(actions, endMicros, sequenceRandom)));
            }
            recorder.runLoad(
                    Request.Phase.LOAD, stepsPerSecond, () -> sequences.stream().allMatch(Future::isDone));
            Tasks.awaitAll(sequences);
            long loadEndMicros = timeline.getMicros();
            recorder.auditCluster();
            injector.checkCluster();
            List<String> incidents = new ArrayList<>(injector.getIncidents());
            if (scenario.hasArchive()) {
                RestoreAudit audit = new RestoreAudit(archive, recorder, timeline);
                incidents.addAll(audit.findFeedViolations());
                audit.recordRestores(startMicros, loadEndMicros, random);
            }

            List<Request> requests = recorder.listRequests();
            return new History(
                    scenario.name(),
                    seed,
                    false,
                    cluster.getZones(),
                    scenario.changesRing() ? Map.of() : recorder.findReplicas(requests),
                    injector.getFaults(),
                    incidents,
                    requests);
        }
    }

    /**
     * Records the scenario's load on a cluster whose faults someone else injects.
     *
     * @param hosts the coordinators, each of which must serve the final read
     * @param onLoadStarted runs when the set-up is complete, so that faults may begin
     */
    public History recordExistingCluster(List<InetSocketAddress> hosts, String datacenter, Runnable onLoadStarted)
            throws IOException, InterruptedException {
        Map<Integer, InetSocketAddress> members = new TreeMap<>();
        hosts.forEach(host -> members.put(members.size() + 1, host));
        Timeline timeline = new Timeline();
        try (Connection connection = new Connection(() -> members, datacenter)) {
            Recorder recorder = new Recorder(connection, timeline, scenario.workloads(), createRandom());
            onLoadStarted.run();
            runLoad(recorder, timeline, Request.Phase.LOAD, duration);
            recorder.auditCluster();
            return new History(
                    scenario.name(), seed, true, Map.of(), Map.of(), List.of(), List.of(), recorder.listRequests());
        }
    }

    private void runLoad(Recorder recorder, Timeline timeline, Request.Phase phase, Duration loadDuration)
            throws IOException, InterruptedException {
        long endMicros = getEndMicros(timeline, loadDuration);
        recorder.runLoad(phase, stepsPerSecond, () -> timeline.getMicros() >= endMicros);
    }

    private SplittableRandom createRandom() {
        return new SplittableRandom(31 * seed + scenario.name().hashCode());
    }

    private static long getEndMicros(Timeline timeline, Duration remaining) {
        return timeline.getMicros() + TimeUnit.MICROSECONDS.convert(remaining);
    }
}
