package io.rondo.workload.diorama;

import static io.rondo.workload.diorama.Inventories.ITEMS_PER_PAGE;
import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchStatementBuilder;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import io.rondo.workload.check.Payload;
import io.rondo.workload.check.RowChecker;
import io.rondo.workload.check.RowLayout;
import io.rondo.workload.check.Violations;
import io.rondo.workload.load.Cluster;
import io.rondo.workload.load.Connection;
import io.rondo.workload.load.DataOptions;
import io.rondo.workload.load.Distribution;
import io.rondo.workload.load.FinishedWriters;
import io.rondo.workload.load.Operation;
import io.rondo.workload.load.Players;
import io.rondo.workload.load.TokenShard;
import io.rondo.workload.load.Workload;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Point reads, inventory slices, plain writes of items and CAS on wallets. It runs unchanged against Cassandra. */
public final class DioramaWorkload implements Workload {
    public static final int DEFAULT_ITEM_COUNT = ITEMS_PER_PAGE;

    private final DataOptions data;
    private final Players players;
    private final Mix mix;
    private final Distribution distribution;
    private final boolean readVersions;
    private final Inventories inventories;

    /** The inventories of the players that the distribution can choose. */
    private final RowLayout activeItems;

    private final long writerId = FinishedWriters.generateWriterId();
    private final Violations violations = new Violations();
    private final WalletChecker wallets;
    private @Nullable RowChecker items;

    public DioramaWorkload(DataOptions data, Mix mix, Distribution distribution) {
        this(data, mix, distribution, false, TokenShard.WHOLE_RING, DEFAULT_ITEM_COUNT);
    }

    /**
     * Creates the workload.
     *
     * @param readVersions whether all wallets are read before the run; without that or a preload, the first CAS on a
     *     wallet that an earlier run changed is not applied
     * @param shard restricts the preload and the run to the players whose tokens it contains
     * @param meanItemCount above the default, the inventories are uneven
     */
    public DioramaWorkload(
            DataOptions data,
            Mix mix,
            Distribution distribution,
            boolean readVersions,
            TokenShard shard,
            int meanItemCount) {
        this.data = data;
        this.players = shard.selectPlayers(data);
        this.mix = mix;
        this.distribution = distribution;
        this.readVersions = readVersions;
        int activePlayerCount = distribution.countActivePlayers(players.count());
        this.inventories = new Inventories(players, meanItemCount);
        this.activeItems = inventories.createLayout(activePlayerCount);
        this.wallets = new WalletChecker(players.ids(), activePlayerCount, writerId, violations);
    }

    @Override
    public String getName() {
        return "diorama";
    }

    @Override
    public void setUp(Cluster cluster) {
        FinishedWriters writers = new FinishedWriters(cluster, data);
        if (data.preload()) {
            cluster.createSchema(
                    data,
                    "CREATE TABLE IF NOT EXISTS $keyspace.wallets (player bigint PRIMARY KEY, version bigint, payload blob)",
                    "CREATE TABLE IF NOT EXISTS $keyspace.inventory (player bigint, item int, payload blob, "
                            + "PRIMARY KEY (player, item))",
                    FinishedWriters.CREATE_TABLE);
            writers.preload(inventories.getFirstPage(players.count()), this::preparePreload);
        }
        items = new RowChecker(activeItems, writerId, writers.readWriters(), violations);
        if (readVersions) {
            cluster.runAll(
                    "read versions",
                    activeItems.partitionCount(),
                    connection -> prepareOperations(connection)::readWallet);
        }
    }

    @Override
    public Supplier<Operation> newOperationSource(Connection connection, SplittableRandom random) {
        DioramaOperations operations = prepareOperations(connection);
        IntSupplier sampler = distribution.newSampler(players.count(), random);
        return () -> {
            int player = sampler.getAsInt();
            int choice = random.nextInt(mix.getTotalWeight());
            if (choice < mix.read()) {
                return random.nextBoolean()
                        ? operations.readWallet(player)
                        : operations.readItem(player, inventories.chooseItem(player, random));
            }
            if (choice < mix.read() + mix.slice()) {
                return operations.readSlice(player, inventories.choosePageStart(player, random));
            }
            return choice < mix.read() + mix.slice() + mix.write()
                    ? operations.writeItem(player, inventories.chooseItem(player, random))
                    : operations.updateWallet(player);
        };
    }

    @Override
    public void checkFinalState(Cluster cluster) {
        // One step for both tables, so that an unreadable wallet does not keep the inventories from being checked.
        cluster.runAll(
                "check wallets and inventories",
                2 * inventories.getFirstPage(activeItems.partitionCount()),
                connection -> {
                    DioramaOperations operations = prepareOperations(connection);
                    return index -> {
                        int player = activeItems.findPartition(index / 2 * ITEMS_PER_PAGE);
                        int firstItem = (index / 2 - inventories.getFirstPage(player)) * ITEMS_PER_PAGE;
                        if (index % 2 == 1) {
                            return readWrittenItems(operations, player, firstItem);
                        }
                        return firstItem == 0 ? readWrittenWallet(operations, player) : null;
                    };
                });
        if (!requireNonNull(items).hasUnknownWrites()) {
            new FinishedWriters(cluster, data).addWriter(writerId);
        }
    }

    @Override
    public Violations getViolations() {
        return violations;
    }

    /** Returns one batch for each page of items. A player's first also has the wallet. */
    private IntFunction<Statement<?>> preparePreload(Connection connection, Payload payload) {
        PreparedStatement insertWallet =
                connection.prepare(data, "INSERT INTO $keyspace.wallets (player, version, payload) VALUES (?, 0, ?)");
        PreparedStatement insertItem =
                connection.prepare(data, "INSERT INTO $keyspace.inventory (player, item, payload) VALUES (?, ?, ?)");
        RowLayout allItems = inventories.createLayout(players.count());
        return page -> {
            int player = allItems.findPartition(page * ITEMS_PER_PAGE);
            int firstItem = (page - inventories.getFirstPage(player)) * ITEMS_PER_PAGE;
            long playerId = allItems.getKey(player);
            BatchStatementBuilder batch = BatchStatement.builder(BatchType.UNLOGGED);
            if (firstItem == 0) {
                batch.addStatement(insertWallet.bind(playerId, WalletChecker.encodePayload(payload, playerId)));
            }
            for (int item = firstItem; item < firstItem + ITEMS_PER_PAGE; item++) {
                batch.addStatement(insertItem.bind(playerId, item, allItems.encodePayload(payload, player, item)));
            }
            return batch.build();
        };
    }

    private DioramaOperations prepareOperations(Connection connection) {
        return new DioramaOperations(connection, data, players.ids(), wallets, requireNonNull(items));
    }

    private @Nullable Operation readWrittenWallet(DioramaOperations operations, int player) {
        return wallets.isWritten(player) ? operations.readWallet(player) : null;
    }

    private @Nullable Operation readWrittenItems(DioramaOperations operations, int player, int firstItem) {
        RowChecker itemChecker = requireNonNull(items);
        int[] writtenItems = IntStream.range(firstItem, firstItem + ITEMS_PER_PAGE)
                .filter(item -> itemChecker.isWritten(player, item))
                .toArray();
        return switch (writtenItems.length) {
            case 0 -> null;
            case 1 -> operations.readItem(player, writtenItems[0]);
            default -> operations.readSlice(player, firstItem);
        };
    }
}
