package io.rondo.membership.host;

import io.rondo.protocol.api.Database;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The environment of a node's membership.
 *
 * @param executor thread-safe. It queues a task for the membership thread, which then polls, and never runs it inline.
 * @param planner runs the planning of a ring change, which can take seconds, off the membership thread
 * @param database routes to any engine of this node. Its callbacks may run on any thread.
 */
public record MembershipHost(
        Executor executor,
        Executor planner,
        SystemClock clock,
        RandomGenerator random,
        ControlNetwork network,
        FileStore files,
        Database database,
        RangeStatusSource rangeStatuses,
        MembershipListener listener) {}
