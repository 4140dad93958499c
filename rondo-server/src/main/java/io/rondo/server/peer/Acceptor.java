package io.rondo.server.peer;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.rondo.server.peer.Handshake.Status;
import io.rondo.server.security.NodeTls;
import io.rondo.server.security.UnauthenticatedConnections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers the handshake of each inbound connection on the control loop, and passes the connection to its transport. */
public final class Acceptor extends ChannelInitializer<Channel> {
    private final @Nullable NodeTls tls;
    private final Handshaker handshaker;
    private final ControlTransport controlTransport;
    private final UnauthenticatedConnections unauthenticatedConnections = new UnauthenticatedConnections();
    private volatile List<EngineTransport> engineTransports = List.of();

    public Acceptor(@Nullable NodeTls tls, Handshaker handshaker, ControlTransport controlTransport) {
        this.tls = tls;
        this.handshaker = handshaker;
        this.controlTransport = controlTransport;
    }

    /** Starts to accept engine connections. {@code transports} has one element for each loop. */
    public void setEngineTransports(List<EngineTransport> transports) {
        engineTransports = transports;
    }

    @Override
    protected void initChannel(Channel channel) {
        if (tls != null) {
            tls.securePeerChannel(channel);
            channel.pipeline().addLast(unauthenticatedConnections);
        }
        Connection connection = new Connection(channel);
        var _ = connection.getPeerHandshake().thenAccept(request -> {
            UnauthenticatedConnections.markAuthenticated(channel);
            answer(connection, request);
        });
    }

    private void answer(Connection connection, Handshake request) {
        if (request.loopIndex() == Handshake.CONTROL) {
            connection.setFrameReader(controlTransport::readFrame);
            connection.send(Handshake.createAnonymous(Status.READY).encodeFrame());
            return;
        }
        Status status = handshaker.validateHandshake(request);
        List<EngineTransport> transports = engineTransports;
        if (status == Status.READY && !transports.isEmpty()) {
            transports.get(request.loopIndex() % transports.size()).accept(connection, request);
        } else {
            Status refusal = status == Status.READY ? Status.NOT_READY : status;
            connection.send(handshaker.create(refusal, request.nodeId(), 0).encodeFrame());
            connection.close();
        }
    }
}
