package io.rondo.cli.admin;

import io.rondo.cli.CommandException;
import io.rondo.membership.state.ClusterParameters;
import io.rondo.server.admin.InitRequest;
import java.util.List;
import picocli.CommandLine.Option;

/** The parameters that are fixed for the life of a cluster. */
public final class RingOptions {
    @Option(names = "--replication-factor", paramLabel = "N", description = "Replicas of each range.")
    private int replicationFactor = ClusterParameters.DEFAULT.replicationFactor();

    @Option(names = "--ranges", paramLabel = "N", description = "Token ranges; a power of two.")
    private int rangeCount = ClusterParameters.DEFAULT.dataRangeCount();

    public InitRequest createRequest(List<String> hosts) {
        try {
            ClusterParameters parameters = new ClusterParameters(replicationFactor, rangeCount);
            return new InitRequest(hosts, parameters.replicationFactor(), parameters.dataRangeCount());
        } catch (IllegalArgumentException e) {
            throw new CommandException("invalid --replication-factor or --ranges: " + e.getMessage(), e);
        }
    }
}
