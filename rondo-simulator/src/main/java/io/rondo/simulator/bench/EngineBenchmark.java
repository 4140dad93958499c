package io.rondo.simulator.bench;

import static io.rondo.protocol.Invariants.checkState;

import com.sun.management.ThreadMXBean;
import io.rondo.protocol.Engine;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Topology;
import io.rondo.protocol.row.Span;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Runs three engines on one thread, without sockets, disks or CQL, in simulated time. Each has the ranges and the load of one of four
 * event loops in a cluster that serves 400,000 operations a second: 60% reads and 40% writes, on players with Zipf's distribution.
 */
public final class EngineBenchmark implements Clock, IntFunction<double[]> {
    /** The names of the costs of one operation. They are summed over the three engines, and include creating the command and the rows. */
    public static final List<String> COST_NAMES =
            List.of("CPU ns", "bytes allocated", "messages", "bytes sent", "bytes journaled", "syncs");

    private static final int RANGE_COUNT = Integer.getInteger("rondo.ranges", 1024);
    private static final int OPERATIONS_PER_SECOND = Integer.getInteger("rondo.rate", 100_000);
    private static final boolean IS_UNIFORM = Boolean.getBoolean("rondo.uniform");
    private static final long ITERATION_MICROS = 500;
    private static final double WRITE_SHARE = 0.4;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final List<BenchmarkNode> nodes = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Callback<byte[]> writeCallback = new CountingCallback<>();
    private final Callback<ReadResult> readCallback = new CountingCallback<>();
    private long nowMicros;
    private long unansweredCount;
    private long writeCount;

    public EngineBenchmark() {
        Ranges ranges = new Ranges(RANGE_COUNT);
        Topology topology = new Topology(
                1, ranges, Collections.nCopies(ranges.getCount(), Placement.createStable(1, NodeSet.of(1, 2, 3))));
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            nodes.add(new BenchmarkNode(nodeId, nodes, this, topology));
        }
        nodes.forEach(node -> node.getEngine().start(null));
        runIdleIterations();
    }

    /** Runs further operations and returns their mean costs. Throws unless all succeed, and every engine applies each write once. */
    @Override
    public double[] apply(int operationCount) {
        long[] before = readCounters();
        long iterationCount = 0;
        for (long index = 1; index <= operationCount; index++) {
            startOperation();
            for (; iterationCount < index * 1_000_000 / OPERATIONS_PER_SECOND / ITERATION_MICROS; iterationCount++) {
                runIteration();
            }
        }
        runIdleIterations();
        long[] after = readCounters();
        checkState(unansweredCount == 0, "%s of %s operations have no response", unansweredCount, operationCount);
        for (BenchmarkNode node : nodes) {
            long appliedCount = LongStream.of(node.getVersions()).sum();
            checkState(appliedCount == writeCount, "an engine has applied %s of %s writes", appliedCount, writeCount);
        }
        return IntStream.range(0, after.length)
                .mapToDouble(index -> (double) (after[index] - before[index]) / operationCount)
                .toArray();
    }

    @Override
    public long getClusterMicros() {
        return (1L << 50) + nowMicros;
    }

    @Override
    public long getMonotonicMicros() {
        return nowMicros;
    }

    /** The totals, in the order of {@link #COST_NAMES}. */
    private long[] readCounters() {
        return new long[] {
            THREADS.getCurrentThreadCpuTime(),
            THREADS.getCurrentThreadAllocatedBytes(),
            nodes.stream().mapToLong(BenchmarkNode::getMessageCount).sum(),
            nodes.stream().mapToLong(BenchmarkNode::getMessageBytes).sum(),
            nodes.stream().mapToLong(BenchmarkNode::getEndPosition).sum(),
            nodes.stream().mapToLong(BenchmarkNode::getSyncCount).sum()
        };
    }

    private void startOperation() {
        int player = IS_UNIFORM
                ? 1 + random.nextInt(PlayerCommand.PLAYER_COUNT)
                : (int) Math.exp(random.nextDouble() * Math.log(PlayerCommand.PLAYER_COUNT));
        byte[] key = PlayerCommand.createKey(player - 1);
        Engine engine = nodes.get(random.nextInt(nodes.size())).getEngine();
        unansweredCount++;
        if (random.nextDouble() < WRITE_SHARE) {
            writeCount++;
            engine.submit(PlayerCommand.create(key), writeCallback);
        } else {
            engine.read(List.of(Span.ofKey(key)), readCallback);
        }
    }

    private void runIdleIterations() {
        for (int count = 0; count < 100; count++) {
            runIteration();
        }
    }

    /** Each message takes one iteration, so the proposals of different engines conflict on the hot tokens. */
    private void runIteration() {
        nodes.forEach(BenchmarkNode::swapInbox);
        for (BenchmarkNode node : nodes) {
            nowMicros += ITERATION_MICROS / nodes.size();
            node.runIteration();
        }
    }

    private final class CountingCallback<T> implements Callback<T> {
        @Override
        public void onSuccess(T result) {
            unansweredCount--;
        }

        @Override
        public void onFailure(Failure failure) {
            throw new IllegalStateException("an operation failed with " + failure);
        }
    }
}
