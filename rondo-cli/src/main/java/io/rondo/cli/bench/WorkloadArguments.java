package io.rondo.cli.bench;

import static java.util.Objects.requireNonNullElse;

import io.rondo.workload.diorama.DioramaWorkload;
import io.rondo.workload.diorama.Mix;
import io.rondo.workload.load.DataOptions;
import io.rondo.workload.load.Distribution;
import io.rondo.workload.load.TokenShard;
import io.rondo.workload.load.Workload;
import io.rondo.workload.market.ClaimWorkload;
import io.rondo.workload.market.StockWorkload;
import io.rondo.workload.market.TradeWorkload;
import io.rondo.workload.rows.QueueWorkload;
import io.rondo.workload.rows.RowShape;
import io.rondo.workload.rows.RowWorkload;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench} that choose the workload and its data. */
final class WorkloadArguments {
    /** The options that only some workloads take. */
    static final Set<String> SPECIFIC_OPTIONS = Set.of(
            "--players",
            "--distribution",
            "--mix",
            "--read-versions",
            "--token-shard",
            "--mean-items",
            "--shape",
            "--stock",
            "--shared",
            "--size");

    enum Name {
        DIORAMA,
        TRADE,
        DROP,
        UNPREPARED,
        BATCH,
        LARGE_VALUE,
        LARGE_PARTITION,
        PAGED,
        QUEUE;

        @Override
        public String toString() {
            return formatName(this);
        }
    }

    enum DropShape {
        CLAIM,
        DECREMENT,
        READ_CAS,
        PURCHASE;

        @Override
        public String toString() {
            return formatName(this);
        }
    }

    @Option(names = "--workload", paramLabel = "NAME", description = "One of: ${COMPLETION-CANDIDATES}.")
    private Name name = Name.DIORAMA;

    @Option(names = "--keyspace", paramLabel = "NAME", description = "The keyspace, whose rows are overwritten.")
    private String keyspace = DataOptions.DEFAULT_KEYSPACE;

    @Option(
            names = "--players",
            paramLabel = "COUNT",
            description = "The number of players (default: 1000000 for diorama, otherwise 100000).")
    private @Nullable Integer playerCount;

    @Option(names = "--first-player", paramLabel = "ID", description = "The lowest player ID or partition key.")
    private long firstPlayer;

    @Option(names = "--skip-preload", description = "Use the schema and rows of an earlier run.")
    private boolean skipPreload;

    @Option(
            names = "--distribution",
            paramLabel = "NAME",
            description =
                    "How players are chosen: zipf, uniform, fleet or sessions (default: zipf for diorama, otherwise uniform).")
    private @Nullable Distribution distribution;

    @Option(names = "--mix", paramLabel = "WEIGHTS", description = "diorama: the weights, or one name such as 'cas'.")
    private String mix = "read=50,slice=10,write=25,cas=15";

    @Option(names = "--read-versions", description = "diorama: read every wallet's version before the run.")
    private boolean readVersions;

    @Option(
            names = "--token-shard",
            paramLabel = "INDEX/COUNT",
            description = "diorama: use only the players in this one of COUNT equal parts of the token ring.")
    private String tokenShard = "0/1";

    @Option(
            names = "--mean-items",
            paramLabel = "COUNT",
            description = "diorama: the mean size of an inventory. Above 20 the sizes are uneven; 2500 gives 500 KB.")
    private int meanItemCount = DioramaWorkload.DEFAULT_ITEM_COUNT;

    @Option(names = "--shape", paramLabel = "NAME", description = "drop: one of ${COMPLETION-CANDIDATES}.")
    private DropShape dropShape = DropShape.DECREMENT;

    @Option(names = "--stock", paramLabel = "COUNT", description = "drop: the preloaded units.")
    private long stock = 1_000_000_000;

    @Option(names = "--shared", description = "drop: other generators buy from the same row.")
    private boolean shared;

    @Option(
            names = "--size",
            paramLabel = "COUNT",
            description = "unprepared: rows (10000); batch: rows in a batch (20); large-value: bytes (100000); "
                    + "large-partition: rows (1000000); paged: rows (10000); queue: deleted rows (10000).")
    private @Nullable Integer size;

    Name getName() {
        return name;
    }

    /** Returns those of {@link #SPECIFIC_OPTIONS} that the chosen workload takes. */
    List<String> getSupportedOptions() {
        return switch (name) {
            case DIORAMA ->
                List.of("--players", "--distribution", "--mix", "--read-versions", "--token-shard", "--mean-items");
            case TRADE -> List.of("--players", "--distribution");
            case DROP -> List.of("--players", "--distribution", "--shape", "--stock", "--shared");
            case UNPREPARED, BATCH, LARGE_VALUE, LARGE_PARTITION, PAGED, QUEUE -> List.of("--size");
        };
    }

    int getDefaultConcurrency() {
        return switch (name) {
            case DROP -> 5000;
            case LARGE_VALUE, PAGED, QUEUE -> 16;
            case DIORAMA, TRADE, UNPREPARED, BATCH, LARGE_PARTITION -> 256;
        };
    }

    Workload createWorkload(int clientCount) {
        boolean isDiorama = name == Name.DIORAMA;
        DataOptions data = new DataOptions(
                keyspace, firstPlayer, requireNonNullElse(playerCount, isDiorama ? 1_000_000 : 100_000), !skipPreload);
        Distribution players = requireNonNullElse(distribution, isDiorama ? Distribution.ZIPF : Distribution.UNIFORM);
        return switch (name) {
            case DIORAMA ->
                new DioramaWorkload(
                        data, Mix.parse(mix), players, readVersions, TokenShard.parse(tokenShard), meanItemCount);
            case TRADE -> new TradeWorkload(data, players);
            case DROP ->
                dropShape == DropShape.CLAIM
                        ? new ClaimWorkload(data, clientCount)
                        : new StockWorkload(
                                data, StockWorkload.Shape.valueOf(dropShape.name()), players, stock, shared);
            case QUEUE -> new QueueWorkload(data, requireNonNullElse(size, QueueWorkload.DEFAULT_DELETED_COUNT));
            case UNPREPARED, BATCH, LARGE_VALUE, LARGE_PARTITION, PAGED -> {
                RowShape shape = RowShape.valueOf(name.name());
                yield new RowWorkload(data, shape, requireNonNullElse(size, shape.getDefaultSize()));
            }
        };
    }

    private static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
