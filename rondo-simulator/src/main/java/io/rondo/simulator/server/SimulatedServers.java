package io.rondo.simulator.server;

import io.rondo.cql.schema.SchemaCodec;
import io.rondo.membership.register.RegisterName;
import io.rondo.protocol.api.Register;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.ring.MembershipNode;
import io.rondo.simulator.ring.MembershipRing;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives each process of a cluster a {@link SimulatedServer}. */
public final class SimulatedServers {
    private final Map<Machine, SimulatedServer> servers = new HashMap<>();

    private final SimulatedSource source = new SimulatedSource();

    /** Call before any process starts. */
    public SimulatedServers(MembershipRing ring) {
        ring.setStartListener(node -> {
            Register schema = node.getMembership().getRegister(RegisterName.SCHEMA);
            Machine machine = node.getProcess().getMachine();
            schema.addListener(value -> machine.raiseSchemaFence(SchemaCodec.readFenceVersion(value)));
            startWhenServing(node);
        });
    }

    public SimulatedSource getSource() {
        return source;
    }

    /** Null unless the client port of {@code machine} is open. */
    public @Nullable SimulatedServer findListening(Machine machine) {
        SimulatedServer server = servers.get(machine);
        return server != null && server.isListening() ? server : null;
    }

    private void startWhenServing(MembershipNode node) {
        NodeProcess process = node.getProcess();
        if (process.isServing()) {
            servers.put(process.getMachine(), new SimulatedServer(node, source));
        } else {
            process.schedule(
                    5 * process.getCluster().getEnvironment().parameters().getRoundMicros(),
                    () -> startWhenServing(node));
        }
    }
}
