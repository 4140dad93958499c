package io.rondo.client;

import com.datastax.oss.driver.api.core.config.DriverExecutionProfile;
import com.datastax.oss.driver.api.core.context.DriverContext;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.servererrors.BootstrappingException;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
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
 * for every request, and retries a refused one on all of them. This one tries only the {@link Coordinators}, and a sick
 * one last.
 */
public final class ReplicaFirstPolicy extends DefaultLoadBalancingPolicy {
    private final RefusingNodes refusingNodes = new RefusingNodes();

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
        if (nodes.size() > 1 && shouldAvoid(nodes.get(0), nodes.get(1), session)) {
            nodes.add(nodes.remove(0));
        }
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

    @Override
    public void onNodeSuccess(
            Request request, long latencyNanos, DriverExecutionProfile profile, Node node, String logPrefix) {
        super.onNodeSuccess(request, latencyNanos, profile, node, logPrefix);
        refusingNodes.removeNode(node);
    }

    @Override
    public void onNodeError(
            Request request,
            Throwable error,
            long latencyNanos,
            DriverExecutionProfile profile,
            Node node,
            String logPrefix) {
        super.onNodeError(request, error, latencyNanos, profile, node, logPrefix);
        if (error instanceof UnavailableException || error instanceof BootstrappingException) {
            refusingNodes.addNode(node, nanoTime());
        }
    }

    @Override
    public void onRemove(Node node) {
        super.onRemove(node);
        refusingNodes.removeNode(node);
    }

    /** A node that is about to close a connection holds its responses until the driver finds it unhealthy. */
    private boolean shouldAvoid(Node node, Node next, Session session) {
        long nowNanos = nanoTime();
        return (refusingNodes.shouldSkip(node, next, nowNanos) || isUnhealthy(node, session, nowNanos))
                && !isUnhealthy(next, session, nowNanos);
    }
}
