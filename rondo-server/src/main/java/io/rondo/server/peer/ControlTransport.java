package io.rondo.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.rondo.membership.host.ControlNetwork;
import io.rondo.membership.state.Address;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.server.loop.EventLoop;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Carries membership's messages, each as a length and its bytes. A connection carries one direction, and closes when
 * idle, because gossip eventually talks to every node. Confined to the control loop.
 */
public final class ControlTransport implements ControlNetwork {
    private static final long IDLE_TIMEOUT_SECONDS = 30;

    private final EventLoop loop;
    private final Connector connector;
    private final Consumer<byte[]> receiver;
    private final Map<Address, Peer> peers = new HashMap<>();

    public ControlTransport(EventLoop loop, Connector connector, Consumer<byte[]> receiver) {
        this.loop = loop;
        this.connector = connector;
        this.receiver = receiver;
        var _ = loop.getIo()
                .scheduleWithFixedDelay(
                        this::closeIdleLinks, IDLE_TIMEOUT_SECONDS, IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void send(Address address, byte[] message) {
        Peer peer = peers.computeIfAbsent(address, Peer::new);
        peer.isIdle = false;
        ByteWriter frame = peer.link.startMessage();
        if (frame != null) {
            frame.writeInt(message.length).writeRaw(message, 0, message.length);
        }
    }

    /** This network, except that messages to {@code ownAddress} use no socket. Behind address translation, a node may not reach that address. */
    public ControlNetwork withLocalDelivery(Address ownAddress) {
        return (address, message) -> {
            if (address.equals(ownAddress)) {
                loop.execute(() -> receiver.accept(message));
            } else {
                send(address, message);
            }
        };
    }

    void readFrame(ByteBuf payload) {
        while (payload.isReadable()) {
            byte[] message = ByteBufUtil.getBytes(payload.readSlice(payload.readInt()));
            loop.execute(() -> receiver.accept(message));
        }
    }

    private void closeIdleLinks() {
        for (Iterator<Peer> iterator = peers.values().iterator(); iterator.hasNext(); ) {
            Peer peer = iterator.next();
            if (peer.isIdle) {
                peer.link.close();
                iterator.remove();
            }
            peer.isIdle = true;
        }
    }

    private final class Peer implements Link.Owner {
        private final Link link;
        private boolean isIdle;

        Peer(Address address) {
            link = new Link(loop, connector, address, this);
        }

        @Override
        public Handshake createHandshake() {
            return Handshake.createAnonymous(Handshake.Status.READY);
        }

        @Override
        public boolean onHandshake(Connection connection, Handshake answer) {
            link.attach(connection);
            return true;
        }
    }
}
