package io.rondo.cli.bench;

import io.rondo.workload.diorama.DioramaWorkload;
import io.rondo.workload.diorama.Mix;
import io.rondo.workload.load.DataOptions;
import io.rondo.workload.load.Distribution;
import io.rondo.workload.load.Workload;
import picocli.CommandLine.Option;

/** The options of {@code bench} that choose the workload and its data. */
final class WorkloadArguments {
    enum Name {
        DIORAMA
    }

    @Option(names = "--workload", paramLabel = "NAME", defaultValue = "diorama", description = "diorama.")
    private Name name;

    @Option(names = "--keyspace", paramLabel = "NAME", description = "The keyspace, whose rows are overwritten.")
    private String keyspace = DataOptions.DEFAULT_KEYSPACE;

    @Option(names = "--players", paramLabel = "COUNT", description = "The number of players.")
    private int playerCount = 1_000_000;

    @Option(names = "--first-player", paramLabel = "ID", description = "The lowest player ID.")
    private long firstPlayer;

    @Option(names = "--skip-preload", description = "Use the schema and rows of an earlier run.")
    private boolean skipPreload;

    @Option(names = "--read-versions", description = "diorama: read every wallet's version before the run.")
    private boolean readVersions;

    @Option(
            names = "--distribution",
            paramLabel = "NAME",
            defaultValue = "zipf",
            description = "How players are chosen: zipf, uniform or fleet.")
    private Distribution distribution;

    @Option(names = "--mix", paramLabel = "WEIGHTS", description = "diorama: the weights, or one name such as 'cas'.")
    private String mix = "read=50,slice=10,write=25,cas=15";

    Workload createWorkload() {
        DataOptions data = new DataOptions(keyspace, firstPlayer, playerCount, !skipPreload);
        return switch (name) {
            case DIORAMA -> new DioramaWorkload(data, Mix.parse(mix), distribution, readVersions);
        };
    }
}
