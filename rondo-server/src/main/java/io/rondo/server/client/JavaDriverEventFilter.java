package io.rondo.server.client;

import com.datastax.oss.protocol.internal.ProtocolConstants.TopologyChangeType;
import com.datastax.oss.protocol.internal.response.Event;
import com.datastax.oss.protocol.internal.response.event.StatusChangeEvent;
import com.datastax.oss.protocol.internal.response.event.TopologyChangeEvent;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps the Java driver's token map current. A ring change here alters the tokens of existing nodes, but that driver
 * ignores MOVED_NODE and reads only the new node's tokens on NEW_NODE. It rebuilds the map from all nodes' tokens in
 * one case: when its control connection reconnects and finds a different set of nodes. So that connection, which carries
 * no application requests, hears nothing of a ring change, and is closed when the new tokens are known or a node has left.
 */
final class JavaDriverEventFilter {
    enum Action {
        SEND,
        DISCARD,
        CLOSE
    }

    /** An UP event would also make the driver add these nodes. */
    private final Set<InetSocketAddress> unannouncedNodes = new HashSet<>();

    Action filter(Event event) {
        if (event instanceof TopologyChangeEvent change) {
            if (change.changeType.equals(TopologyChangeType.NEW_NODE)) {
                unannouncedNodes.add(change.address);
            }
            return change.changeType.equals(TopologyChangeType.NEW_NODE) ? Action.DISCARD : Action.CLOSE;
        }
        return event instanceof StatusChangeEvent change && unannouncedNodes.contains(change.address)
                ? Action.DISCARD
                : Action.SEND;
    }
}
