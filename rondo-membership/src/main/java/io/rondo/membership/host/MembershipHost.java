package io.rondo.membership.host;

import io.rondo.protocol.api.Database;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The environment of a node's membership.
 *
 * @param executor thread-safe. It queues a task for the membership thread, which then polls, and never runs it inline.
 * @param database routes to any engine of this node. Its callbacks may run on any thread.
 */
public record MembershipHost(
        Executor executor,
        SystemClock clock,
        RandomGenerator random,
        ControlNetwork network,
        FileStore files,
        Database database,
        RangeStatusSource rangeStatuses,
        MembershipListener listener) {}
