package io.rondo.plugin.internal;

import com.datastax.oss.driver.api.core.loadbalancing.NodeDistance;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.session.Session;
import com.datastax.oss.driver.internal.core.pool.ChannelPool;
import com.datastax.oss.driver.internal.core.session.DefaultSession;
import com.datastax.oss.driver.internal.core.session.SessionWrapper;

/** Inspects the connection pools of a session. */
public final class Connections {
    private Connections() {}

    /** A new node has open connections before its pool takes requests, so this asks the pool if it is accessible. */
    public static boolean isConnected(Session session, Node node) {
        if (session instanceof SessionWrapper) {
            return isConnected(((SessionWrapper) session).getDelegate(), node);
        }
        if (session instanceof DefaultSession) {
            ChannelPool pool = ((DefaultSession) session).getPools().get(node);
            return pool != null && pool.size() > 0;
        }
        return node.getOpenConnections() > 0 && node.getDistance() != NodeDistance.IGNORED;
    }
}
