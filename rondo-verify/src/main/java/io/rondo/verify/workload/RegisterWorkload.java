package io.rondo.verify.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Reads, plain writes and conditional writes on the same rows. Half go to a few hot rows, for conflicts. The others go
 * to a growing set of cold rows, where a lost write stays visible until the final read.
 */
final class RegisterWorkload implements Workload {
    private static final int HOT_ROW_COUNT = 4;
    private static final int CALLS_PER_NEW_ROW = 12;

    private final Keyspace keyspace;
    private final RegisterTable table;
    private final List<Long> partitions;

    RegisterWorkload(Keyspace keyspace, boolean hasIdempotentWrites) {
        this.keyspace = keyspace;
        table = new RegisterTable(keyspace, hasIdempotentWrites);
        partitions = new ArrayList<>(keyspace.allocateIds(HOT_ROW_COUNT));
    }

    @Override
    public List<Call> createCalls(RandomGenerator random) {
        if (random.nextInt(CALLS_PER_NEW_ROW) == 0) {
            partitions.add(keyspace.allocateId());
        }
        long partition = partitions.get(random.nextInt(random.nextBoolean() ? HOT_ROW_COUNT : partitions.size()));
        return switch (random.nextInt(10)) {
            case 0, 1, 2, 3 -> List.of(table.createRead(partition));
            case 4, 5 -> List.of(table.createPlainWrite(partition, random));
            case 6, 7, 8 -> List.of(table.createCompareAndSet(partition, random));
            default ->
                List.of(
                        table.createCompareAndSet(partition, random),
                        table.createCompareAndSet(partition, random),
                        table.createRead(partition));
        };
    }

    @Override
    public List<Call> createFinalReads() {
        return partitions.stream().map(table::createRead).toList();
    }
}
