package io.rondo.workload.diorama;

import static io.rondo.workload.diorama.DioramaChecks.ITEMS_PER_PLAYER;
import static io.rondo.workload.diorama.DioramaChecks.getItemRow;
import static java.util.Objects.requireNonNull;

import io.rondo.workload.load.Cluster;
import io.rondo.workload.load.Connection;
import io.rondo.workload.load.DataOptions;
import io.rondo.workload.load.Distribution;
import io.rondo.workload.load.Operation;
import io.rondo.workload.load.Violations;
import io.rondo.workload.load.Workload;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Point reads, inventory slices, plain writes of items and CAS on wallets. It runs unchanged against Cassandra. */
public final class DioramaWorkload implements Workload {
    private final DataOptions data;
    private final Mix mix;
    private final Distribution distribution;
    private final int activePlayerCount;
    private final boolean readVersions;
    private final Violations violations = new Violations();
    private final SecureRandom seeds = new SecureRandom();
    private @Nullable DioramaChecks checks;

    public DioramaWorkload(DataOptions data, Mix mix, Distribution distribution) {
        this(data, mix, distribution, false);
    }

    /**
     * Creates the workload.
     *
     * @param readVersions whether all wallets are read before the run; without that or a preload, the first CAS on a
     *     wallet that an earlier run changed is not applied
     */
    public DioramaWorkload(DataOptions data, Mix mix, Distribution distribution, boolean readVersions) {
        this.data = data;
        this.mix = mix;
        this.distribution = distribution;
        this.activePlayerCount = distribution.countActivePlayers(data.playerCount());
        this.readVersions = readVersions;
    }

    @Override
    public String getName() {
        return "diorama";
    }

    @Override
    public void setUp(Cluster cluster) {
        DioramaData tables = new DioramaData(cluster, data);
        if (data.preload()) {
            tables.preload(seeds.nextLong());
        }
        checks = new DioramaChecks(
                data.firstPlayer(), activePlayerCount, seeds.nextLong(), tables.readFinishedWriters(), violations);
        if (readVersions) {
            runForEachPlayer(cluster, "read versions", DioramaOperations::readWallet);
        }
    }

    @Override
    public Supplier<@Nullable Operation> newOperationSource(Connection connection) {
        DioramaOperations operations = new DioramaOperations(connection, data, requireNonNull(checks));
        SplittableRandom random = new SplittableRandom(seeds.nextLong());
        IntSupplier players = distribution.newSampler(data.playerCount(), random);
        return () -> {
            int player = players.getAsInt();
            int choice = random.nextInt(mix.getTotalWeight());
            if (choice < mix.read()) {
                return random.nextBoolean()
                        ? operations.readWallet(player)
                        : operations.readItem(player, random.nextInt(ITEMS_PER_PLAYER));
            }
            if (choice < mix.read() + mix.slice()) {
                return operations.readSlice(player);
            }
            return choice < mix.read() + mix.slice() + mix.write()
                    ? operations.writeItem(player, random.nextInt(ITEMS_PER_PLAYER))
                    : operations.updateWallet(player);
        };
    }

    @Override
    public void checkFinalState(Cluster cluster) {
        DioramaChecks state = requireNonNull(checks);
        runForEachPlayer(
                cluster,
                "check wallets",
                (operations, player) -> state.wallets.hasAppliedCas(player) ? operations.readWallet(player) : null);
        runForEachPlayer(cluster, "check inventories", (operations, player) -> {
            int[] writtenItems = IntStream.range(0, ITEMS_PER_PLAYER)
                    .filter(item -> state.items.getFloor(getItemRow(player, item)) > 0)
                    .toArray();
            return switch (writtenItems.length) {
                case 0 -> null;
                case 1 -> operations.readItem(player, writtenItems[0]);
                default -> operations.readSlice(player);
            };
        });
        if (!state.items.hasUnknownWrites()) {
            new DioramaData(cluster, data).addFinishedWriter(state.writerId);
        }
    }

    @Override
    public Violations getViolations() {
        return violations;
    }

    private void runForEachPlayer(
            Cluster cluster, String step, BiFunction<DioramaOperations, Integer, @Nullable Operation> factory) {
        cluster.runAll(step, activePlayerCount, connection -> {
            DioramaOperations operations = new DioramaOperations(connection, data, requireNonNull(checks));
            return player -> factory.apply(operations, player);
        });
    }
}
