package io.rondo.cli.migrate;

import picocli.CommandLine.Command;

/** {@code rondo migrate}. */
@Command(
        name = "migrate",
        description =
                "Move a keyspace in from Cassandra 5. Stop the application's writes, run 'start', and point the application at Rondo.",
        subcommands = {StartCommand.class, StatusCommand.class, CompareCommand.class})
public final class MigrateCommand {}
