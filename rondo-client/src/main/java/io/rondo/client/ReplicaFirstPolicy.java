package io.rondo.client;

import com.datastax.oss.driver.api.core.context.DriverContext;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.session.Request;
import com.datastax.oss.driver.api.core.session.Session;
import com.datastax.oss.driver.internal.core.loadbalancing.DefaultLoadBalancingPolicy;
import com.datastax.oss.driver.internal.core.util.collection.CompositeQueryPlan;
import com.datastax.oss.driver.internal.core.util.collection.LazyQueryPlan;
import com.datastax.oss.driver.internal.core.util.collection.SimpleQueryPlan;
import io.rondo.plugin.internal.Connections;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A load balancing policy for the driver whose cost does not grow with the cluster. The default policy visits every node
 * for every request, and retries a refused one on all of them. This one tries only the {@link Coordinators}.
 */
public final class ReplicaFirstPolicy extends DefaultLoadBalancingPolicy {
    /** Called by the driver, if {@code basic.load-balancing-policy.class} names this class. */
    public ReplicaFirstPolicy(DriverContext context, String profileName) {
        super(context, profileName);
    }

    @Override
    public Queue<Node> newQueryPlan(@Nullable Request request, @Nullable Session session) {
        if (request == null || session == null) {
            return super.newQueryPlan(request, session);
        }
        List<Node> nodes = Coordinators.select(session, request);
        // The second selection finds other nodes if those of the first have disconnected meanwhile.
        return new CompositeQueryPlan(new SimpleQueryPlan(nodes.toArray()), new LazyQueryPlan() {
            @Override
            protected Object[] computeNodes() {
                if (nodes.stream().allMatch(node -> Connections.isConnected(session, node))) {
                    return new Object[0];
                }
                return Coordinators.select(session, request).stream()
                        .filter(node -> !nodes.contains(node))
                        .toArray();
            }
        });
    }
}
