package io.rondo.verify.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Bursts of clients that claim one new row at once, and between them clients that read the row and replace it. */
final class ClaimWorkload implements Workload {
    private static final int BURST_SIZE = 300;
    private static final int CALLS_PER_BURST = 200;

    private final Keyspace keyspace;
    private final RegisterTable table;
    private final List<Long> partitions = new ArrayList<>();

    ClaimWorkload(Keyspace keyspace) {
        this.keyspace = keyspace;
        table = new RegisterTable(keyspace, false);
    }

    @Override
    public List<Call> createCalls(RandomGenerator random) {
        if (partitions.isEmpty() || random.nextInt(CALLS_PER_BURST) == 0) {
            partitions.add(keyspace.allocateId());
            return Stream.generate(() -> table.createCompareAndSet(partitions.getLast(), random))
                    .limit(BURST_SIZE)
                    .toList();
        }
        return List.of(table.createRead(partitions.getLast()), table.createCompareAndSet(partitions.getLast(), random));
    }

    @Override
    public List<Call> createFinalReads() {
        return partitions.stream().map(table::createRead).toList();
    }
}
