package io.rondo.verify.fault;

import java.io.IOException;
import java.util.Set;
import java.util.random.RandomGenerator;

/** A rolling upgrade by zones, with crashes of both releases while the cluster is mixed. It must be the only sequence. */
public final class UpgradeFaults {
    /** The metrics of a node after it has caught up, by the number of the step. */
    public static final String METRICS_FILE_FORMAT = "metrics-step-%d.txt";

    private static final int STEP_INTERVAL_MILLIS = 2000;

    private enum Restart {
        GRACEFUL,
        CRASH,
        LONG_OUTAGE
    }

    private final FaultInjector injector;
    private final RandomGenerator random;
    private int stepNumber;

    private UpgradeFaults(FaultInjector injector, RandomGenerator random) {
        this.injector = injector;
        this.random = random;
    }

    /** Does nothing if the cluster is already upgraded. */
    public static void upgradeCluster(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        if (cluster.isUpgradedReleaseSelected()) {
            return;
        }
        UpgradeFaults upgrade = new UpgradeFaults(injector, random);
        Thread.sleep(STEP_INTERVAL_MILLIS);
        cluster.selectRelease(true);
        upgrade.restartZone(1, Restart.LONG_OUTAGE);
        upgrade.restartZone(2, Restart.GRACEFUL);
        upgrade.restartZone(1, Restart.CRASH);
        cluster.selectRelease(false);
        upgrade.restartZone(3, Restart.LONG_OUTAGE);
        cluster.selectRelease(true);
        upgrade.restartZone(3, Restart.CRASH);
        cluster.markUpgraded();
        // The nodes change to the new messages and commands once they learn that the upgrade is complete.
        Thread.sleep(STEP_INTERVAL_MILLIS);
    }

    private void restartZone(int zone, Restart restart) throws IOException, InterruptedException {
        stepNumber++;
        Set<Integer> nodes =
                injector.reserveNodes(Integer.MAX_VALUE, node -> LocalCluster.getZone(node) == zone, random);
        for (int node : nodes) {
            // The restart resets the count of replica differences.
            injector.getMonitor().checkMetrics(node);
        }
        switch (restart) {
            case GRACEFUL -> ProcessFaults.restartNodesGracefully(injector, nodes);
            case CRASH -> ProcessFaults.killNodes(injector, nodes, FaultInjector.chooseHoldMillis(random));
            case LONG_OUTAGE -> ProcessFaults.killNodes(injector, nodes, ProcessFaults.LONG_HOLD_MILLIS);
        }
        Thread.sleep(STEP_INTERVAL_MILLIS);
        for (int node : nodes) {
            injector.getMonitor().waitUntilCaughtUp(node, METRICS_FILE_FORMAT.formatted(stepNumber));
        }
    }
}
