package io.rondo.simulator.cluster;

import io.rondo.protocol.api.CommandDecoder;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.host.Host;
import java.util.function.IntConsumer;

/** What the {@link ControlPlane} contributes to the {@link Host} of each engine of a process. */
public record NodeContext(
        int nodeId,
        int incarnation,
        Clock clock,
        CommandDecoder commandDecoder,
        Host.TopologyRequests topologyRequests,
        IntConsumer unreachablePeerListener) {}
