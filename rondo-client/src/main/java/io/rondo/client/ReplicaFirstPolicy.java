package io.rondo.client;

import com.datastax.oss.driver.api.core.context.DriverContext;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.session.Request;
import com.datastax.oss.driver.api.core.session.Session;
import com.datastax.oss.driver.internal.core.loadbalancing.DefaultLoadBalancingPolicy;
import com.datastax.oss.driver.internal.core.util.collection.CompositeQueryPlan;
import com.datastax.oss.driver.internal.core.util.collection.LazyQueryPlan;
import com.datastax.oss.driver.internal.core.util.collection.SimpleQueryPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A load balancing policy for the driver whose cost does not grow with the cluster. The default policy visits every node
 * for every request. This one lists the other nodes only after all replicas have failed.
 */
public final class ReplicaFirstPolicy extends DefaultLoadBalancingPolicy {
    /** Called by the driver, if {@code basic.load-balancing-policy.class} names this class. */
    public ReplicaFirstPolicy(DriverContext context, String profileName) {
        super(context, profileName);
    }

    @Override
    public Queue<Node> newQueryPlan(@Nullable Request request, @Nullable Session session) {
        List<Node> replicas = new ArrayList<>(getReplicas(request, session));
        replicas.removeIf(node -> !NodeSelector.isConnected(node));
        if (session == null || replicas.isEmpty()) {
            return super.newQueryPlan(request, session);
        }
        // The less busy of two random replicas goes first, so a slow one gets fewer requests.
        Collections.shuffle(replicas, ThreadLocalRandom.current());
        if (replicas.size() > 1 && getInFlight(replicas.get(0), session) > getInFlight(replicas.get(1), session)) {
            Collections.swap(replicas, 0, 1);
        }
        return new CompositeQueryPlan(new SimpleQueryPlan(replicas.toArray()), new LazyQueryPlan() {
            @Override
            protected Object[] computeNodes() {
                return ReplicaFirstPolicy.super.newQueryPlan(request, session).stream()
                        .filter(node -> !replicas.contains(node))
                        .toArray();
            }
        });
    }
}
