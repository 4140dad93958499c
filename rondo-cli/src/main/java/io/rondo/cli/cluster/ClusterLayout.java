package io.rondo.cli.cluster;

import io.netty.util.NetUtil;
import io.rondo.cli.CommandException;
import io.rondo.membership.state.NodeDescriptor;
import java.net.Inet4Address;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The contents of {@code cluster.json}: what is needed to start any node again.
 *
 * @param nodeNumbers the current nodes, ascending
 * @param lastNodeNumber the highest number ever used
 * @param datacenters which the nodes take in rotation; empty for the default
 * @param cpusPerNode 0 if the nodes are not pinned
 * @param jvmOptions in addition to those of the profile
 * @param settings keys of the node configuration
 */
record ClusterLayout(
        String baseAddress,
        List<Integer> nodeNumbers,
        int lastNodeNumber,
        List<String> datacenters,
        boolean hasTls,
        Profile profile,
        int cpusPerNode,
        int firstCpu,
        List<String> jvmOptions,
        Map<String, String> settings) {

    private static final int MAX_NODE_COUNT = 2000;
    private static final int ZONE_COUNT = 3;

    static void checkNodeCount(int count) {
        if (count < 1 || count > MAX_NODE_COUNT) {
            throw new CommandException("--nodes must be from 1 to " + MAX_NODE_COUNT + ": " + count);
        }
    }

    ClusterLayout addNodes(int count) {
        List<Integer> numbers = Stream.concat(
                        nodeNumbers.stream(),
                        IntStream.rangeClosed(lastNodeNumber + 1, lastNodeNumber + count)
                                .boxed())
                .toList();
        return new ClusterLayout(
                baseAddress,
                numbers,
                lastNodeNumber + count,
                datacenters,
                hasTls,
                profile,
                cpusPerNode,
                firstCpu,
                jvmOptions,
                settings);
    }

    ClusterLayout removeNodes(List<Integer> removedNumbers) {
        List<Integer> numbers = nodeNumbers.stream()
                .filter(number -> !removedNumbers.contains(number))
                .toList();
        return new ClusterLayout(
                baseAddress,
                numbers,
                lastNodeNumber,
                datacenters,
                hasTls,
                profile,
                cpusPerNode,
                firstCpu,
                jvmOptions,
                settings);
    }

    /** The loopback address that is {@code number - 1} above the base. */
    String getHost(int number) {
        int base = ByteBuffer.wrap(Inet4Address.ofLiteral(baseAddress).getAddress())
                .getInt();
        return NetUtil.intToIpAddress(base + number - 1);
    }

    /** Of several datacenters, each is one zone. */
    String getZone(int number) {
        return "z" + ((number - 1) % (datacenters.size() > 1 ? datacenters.size() : ZONE_COUNT) + 1);
    }

    String getDatacenter(int number) {
        return datacenters.isEmpty()
                ? settings.getOrDefault("datacenter", NodeDescriptor.DEFAULT_DATACENTER)
                : datacenters.get((number - 1) % datacenters.size());
    }

    /** The argument of {@code taskset} for a node, if it is pinned. */
    Optional<String> findCpuList(int number) {
        int processorIndex = firstCpu + (number - 1) * cpusPerNode;
        return cpusPerNode == 0
                ? Optional.empty()
                : Optional.of(processorIndex + "-" + (processorIndex + cpusPerNode - 1));
    }
}
