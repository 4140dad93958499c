package io.rondo.server.peer;

import io.netty.channel.Channel;
import io.rondo.membership.rollback.Observations;
import io.rondo.membership.rollback.Progress;
import io.rondo.membership.rollback.RollbackCheck;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.protocol.host.Network;
import io.rondo.protocol.message.Message;
import io.rondo.server.disk.Identity;
import io.rondo.server.fault.FaultInjector;
import io.rondo.server.loop.EventLoop;
import io.rondo.server.loop.LoopPool;
import io.rondo.server.loop.Sockets;
import io.rondo.server.loop.ThreadSharing;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A node with transports on a free loopback port, which records what they deliver. */
final class TestPeer implements EngineTransport.Receiver {
    record Delivery(
            int senderNodeId, int senderLoopIndex, int receivingLoopIndex, int destinationLoopIndex, Message message) {}

    final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
    final Queue<byte[]> controlMessages = new ConcurrentLinkedQueue<>();
    final Set<Integer> unreachableNodeIds = ConcurrentHashMap.newKeySet();
    final Set<Integer> notifiedLoopIndexes = ConcurrentHashMap.newKeySet();
    final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    final AtomicLong durableOffset = new AtomicLong();
    final AtomicLong storedFenceVersion = new AtomicLong();
    final Map<Integer, Long> requestedSchemaVersions = new ConcurrentHashMap<>();
    final SchemaFence schemaFence = new SchemaFence(storedFenceVersion::get, requestedSchemaVersions::put);
    final Map<Integer, Progress> observations = new ConcurrentHashMap<>();

    private final EventLoop controlLoop = new EventLoop("control", failure::complete);
    private final LoopPool pool = new LoopPool();
    private final List<EventLoop> loops;
    private final Connector connector = new Connector(null, new FaultInjector(null, "127.0.0.1"));
    private final ControlTransport controlTransport =
            new ControlTransport(controlLoop, connector, controlMessages::add);
    private final Handshaker handshaker;
    private final Acceptor acceptor;
    private final Address address;
    private final List<EngineTransport> transports = new ArrayList<>();
    private volatile ClusterState state;

    TestPeer(int loopCount) throws IOException {
        loops = Stream.generate(() -> new EventLoop("loop", pool, failure::complete))
                .limit(loopCount)
                .toList();
        handshaker = new Handshaker(
                () -> state,
                storedFenceVersion::get,
                other -> other.equals(getAddress()),
                new Observations(List.of(), observations),
                failure::complete);
        acceptor = new Acceptor(null, handshaker, controlTransport);
        controlLoop.start();
        loops.forEach(EventLoop::start);
        Channel listener = Sockets.listen(
                controlLoop,
                List.of(controlLoop),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                acceptor);
        InetSocketAddress bound = (InetSocketAddress) listener.localAddress();
        address = new Address(bound.getAddress().getHostAddress(), bound.getPort());
    }

    Handshaker getHandshaker() {
        return handshaker;
    }

    Address getAddress() {
        return address;
    }

    void join(ClusterState newState, int nodeId, Progress... runs) {
        state = newState;
        LocalMember member = new LocalMember(
                nodeId,
                new Identity(loops.size(), new UUID(0, nodeId), List.of(runs)),
                durableOffset::get,
                schemaFence);
        handshaker.setMember(member);
        for (int index = 0; index < loops.size(); index++) {
            transports.add(new EngineTransport(
                    transports, loops.get(index), index, member, connector, handshaker, this, newState));
        }
        acceptor.setEngineTransports(transports);
    }

    void setState(ClusterState newState) {
        state = newState;
        for (int index = 0; index < loops.size(); index++) {
            EngineTransport transport = transports.get(index);
            runOn(loops.get(index), () -> transport.setState(newState));
        }
    }

    void send(int loopIndex, int nodeId, List<? extends Message> messages) {
        runOn(
                loops.get(loopIndex),
                () -> messages.forEach(message -> transports.get(loopIndex).send(nodeId, Network.ROUTED, message)));
    }

    /** Runs {@code checkCount} checks for idle connections on loop 0, and sends {@code messages} in the same iteration. */
    void checkIdleAndSend(int checkCount, int nodeId, List<? extends Message> messages) {
        runOn(loops.getFirst(), () -> {
            for (int check = 0; check < checkCount; check++) {
                transports.getFirst().closeIdleConnections();
            }
            messages.forEach(message -> transports.getFirst().send(nodeId, Network.ROUTED, message));
        });
    }

    /** Sends {@code message} after all loops have moved to one thread, which on a slow machine they may have left again. */
    void sendAsGuest(int loopIndex, int nodeId, Message message) {
        runOn(loops.get(loopIndex), () -> {
            ThreadSharing.setActiveThreadCount(pool, 1);
            transports.get(loopIndex).send(nodeId, Network.ROUTED, message);
        });
    }

    int getMessageVersion(int loopIndex, int nodeId) {
        return loops.get(loopIndex)
                .supply(() -> transports.get(loopIndex).getMessageVersion(nodeId))
                .join();
    }

    int getConnectionCount(int loopIndex) {
        return loops.get(loopIndex)
                .supply(transports.get(loopIndex)::getConnectionCount)
                .join();
    }

    void sendControl(Address destination, byte[] message) {
        runOn(controlLoop, () -> controlTransport.send(destination, message));
    }

    Optional<RollbackCheck.Answer> askPeer(Node peer) {
        return CompletableFuture.completedFuture(peer)
                .thenComposeAsync(node -> handshaker.askPeer(controlLoop, connector, node), controlLoop)
                .join();
    }

    void stop() throws InterruptedException {
        controlLoop.stop();
        for (EventLoop loop : loops) {
            loop.stop();
        }
    }

    @Override
    public void deliver(
            int senderNodeId, int senderLoopIndex, Progress senderProgress, int loopIndex, Message message) {
        observations.put(senderNodeId, senderProgress);
        deliveries.add(
                new Delivery(senderNodeId, senderLoopIndex, loops.indexOf(EventLoop.getCurrent()), loopIndex, message));
    }

    @Override
    public void onPeerUnreachable(int nodeId, int loopIndex) {
        unreachableNodeIds.add(nodeId);
        notifiedLoopIndexes.add(loopIndex);
    }

    private static void runOn(EventLoop loop, Runnable task) {
        loop.supply(() -> {
                    task.run();
                    return true;
                })
                .join();
    }
}
