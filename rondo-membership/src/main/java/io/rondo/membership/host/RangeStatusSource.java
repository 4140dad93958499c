package io.rondo.membership.host;

import io.rondo.protocol.ring.RangeStatus;
import java.util.List;
import java.util.function.Consumer;

/** Gathers {@code Engine.getRangeStatuses} from all engines of the node. */
@FunctionalInterface
public interface RangeStatusSource {
    /**
     * Each engine must first install every topology that {@link MembershipListener#onStateChange} has reported. The
     * callback runs once, on any thread.
     */
    void collect(Consumer<List<RangeStatus>> callback);
}
