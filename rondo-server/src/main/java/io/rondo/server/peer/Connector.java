package io.rondo.server.peer;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.rondo.membership.state.Address;
import io.rondo.server.fault.FaultInjector;
import io.rondo.server.fault.LinkFault;
import io.rondo.server.loop.EventLoop;
import io.rondo.server.loop.Sockets;
import io.rondo.server.security.NodeTls;
import java.net.ConnectException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Opens connections to peers. Thread-safe. */
public final class Connector {
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;

    private final @Nullable NodeTls tls;
    private final FaultInjector faults;
    private final Set<Address> refusingAddresses = ConcurrentHashMap.newKeySet();

    public Connector(@Nullable NodeTls tls, FaultInjector faults) {
        this.tls = tls;
        this.faults = faults;
    }

    /** Whether the last attempt to connect to {@code address} was refused, as it is if no process listens there. */
    public boolean isRefusing(Address address) {
        return refusingAddresses.contains(address);
    }

    LinkFault getLinkFault(Address address) {
        return faults.getLinkFault(address);
    }

    /** Starts to connect, and sends {@code handshake}. Call on {@code loop}. The connection closes on any failure. */
    Connection connect(EventLoop loop, Address address, Handshake handshake) {
        ChannelFuture connecting = Sockets.createBootstrap(loop)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(address.host(), address.port());
        Channel channel = connecting.channel();
        if (tls != null) {
            tls.secureOutboundChannel(channel, address.host(), address.port());
        }
        Connection connection = new Connection(channel);
        connecting.addListener(_ -> {
            if (connecting.cause() instanceof ConnectException
                    && !(connecting.cause() instanceof ConnectTimeoutException)) {
                refusingAddresses.add(address);
            } else {
                refusingAddresses.remove(address);
            }
            if (connecting.isSuccess() && !getLinkFault(address).dropsEverything()) {
                connection.send(handshake.encodeFrame());
            } else {
                connection.close();
            }
        });
        return connection;
    }
}
