package io.rondo.simulator.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rondo.protocol.Engine;
import io.rondo.protocol.host.Host;
import io.rondo.protocol.host.Network;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.MessageCodec;
import io.rondo.protocol.message.MessageRouter;
import io.rondo.protocol.ring.Topology;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.disk.DataDirectory;
import java.util.List;
import java.util.function.Consumer;

/** An event loop with a production engine. Every message that it sends passes through the wire format. */
public final class EngineLoop implements Network {
    private final NodeProcess process;
    private final Cluster cluster;
    private final Environment environment;
    private final int loopIndex;
    private final TaskLoop tasks;
    private final Engine engine;
    private final ByteBuf encodingBuffer = Unpooled.buffer();

    EngineLoop(NodeProcess process, NodeContext context, int loopIndex, NodeStorage storage, Topology topology) {
        this.process = process;
        this.cluster = process.getCluster();
        this.environment = cluster.getEnvironment();
        this.loopIndex = loopIndex;
        DataDirectory dataDirectory = process.getMachine().getDataDirectory();
        Host host = new Host(
                context.nodeId(),
                context.incarnation(),
                loopIndex,
                dataDirectory.getLoopCount(),
                context.clock(),
                environment.random().split(),
                this,
                storage.getJournal(loopIndex),
                new SimulatedRowStore(process, storage, loopIndex),
                context.commandDecoder(),
                context.topologyRequests(),
                process.getMachine()::getSchemaFence,
                new EngineObserver(process, this));
        this.engine = new Engine(host, environment.parameters().settings(), topology);
        this.tasks = new TaskLoop(process, engine::poll);
    }

    /** For inspection only; every input goes through {@link #execute}. */
    public Engine getEngine() {
        return engine;
    }

    public NodeProcess getProcess() {
        return process;
    }

    public void execute(Consumer<Engine> task) {
        tasks.execute(() -> task.accept(engine));
    }

    void wakeUp() {
        tasks.wakeUp();
    }

    @Override
    public int getMessageVersion(int nodeId) {
        return MessageCodec.VERSION;
    }

    @Override
    public void send(int nodeId, int receiverLoopIndex, Message message) {
        MessageCodec.encode(message, encodingBuffer.clear());
        cluster.recordMessage(message, ByteBufUtil.getBytes(encodingBuffer));
        Message decoded = MessageCodec.decode(encodingBuffer);
        if (encodingBuffer.isReadable()) {
            throw Invariant.NO_INTERNAL_ERROR.createViolation("decoding leaves unread bytes of %s", message);
        }
        if (environment.trace().isEnabled()) {
            environment.trace().log(this, "sends to n" + nodeId, decoded);
        }
        cluster.reportStep(process.getMachine(), message.getClass());
        Machine receiver = cluster.findMachine(nodeId);
        if (receiver != null) {
            Packet packet = new Packet(process.getMachine(), receiver, decoded);
            long schemaFence = process.getMachine().getSchemaFence();
            cluster.getNetwork().send(packet, () -> {
                receiver.raiseSchemaFence(schemaFence);
                deliver(receiver, nodeId, receiverLoopIndex, decoded);
            });
        }
    }

    private void deliver(Machine machine, int nodeId, int receiverLoopIndex, Message message) {
        NodeProcess receiver = machine.getProcess();
        if (receiver == null || receiver.getNodeId() != nodeId) {
            if (environment.random().nextChance(0.2)) {
                process.schedule(environment.parameters().latencyMicros(), () -> process.reportUnreachable(nodeId));
            }
            return;
        }
        List<EngineLoop> loops = receiver.getLoops();
        long loopMask = receiverLoopIndex == Network.ROUTED
                ? new MessageRouter(environment.parameters().ranges(), loops.size()).selectLoops(message)
                : 1L << receiverLoopIndex;
        for (; loopMask != 0; loopMask &= loopMask - 1) {
            EngineLoop loop = loops.get(Long.numberOfTrailingZeros(loopMask));
            loop.tasks.execute(() -> loop.receive(this, message));
        }
    }

    private void receive(EngineLoop sender, Message message) {
        if (environment.trace().isEnabled()) {
            environment.trace().log(this, "receives from " + sender, message);
        }
        engine.receive(sender.process.getNodeId(), sender.loopIndex, message);
    }

    @Override
    public String toString() {
        return "n" + process.getNodeId() + "/" + loopIndex;
    }
}
