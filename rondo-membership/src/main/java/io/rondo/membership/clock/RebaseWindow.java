package io.rondo.membership.clock;

import io.netty.buffer.ByteBuf;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.NodeDescriptor;

/**
 * Stores whether the engines may rebase ranges: from a state with a node of release 0.4.0 until they have run with a settled time after
 * that upgrade. Later, timestamps that lead a starting node's time only show that it has missed a step.
 */
final class RebaseWindow {
    private static final String FILE_NAME = "rebase";
    private static final long CHECK_INTERVAL_MICROS = 10_000_000;

    /** Leaves the engines a minute to make a rebase durable. */
    private static final int REQUIRED_CHECK_COUNT = 7;

    private final Context context;
    private final ClusterClock clock;
    private int passedCheckCount;
    private boolean hasRelease04Member;

    RebaseWindow(Context context) {
        this.context = context;
        this.clock = context.clock;
        if (Boolean.TRUE.equals(context.files.read(FILE_NAME, ByteBuf::readBoolean))) {
            openWindow();
        }
    }

    void onStateChange(ClusterState state) {
        hasRelease04Member = state.hasReleaseBefore(NodeDescriptor.RELEASE_0_5);
        if (hasRelease04Member && !clock.mayHaveLegacyTimestamps()) {
            context.files.write(FILE_NAME, buffer -> buffer.writeBoolean(true));
            openWindow();
        }
    }

    private void openWindow() {
        clock.setMayHaveLegacyTimestamps(true);
        passedCheckCount = 0;
        scheduleCheck();
    }

    /** The statuses arrive only once the engines run. */
    private void scheduleCheck() {
        context.scheduler.schedule(CHECK_INTERVAL_MICROS, () -> {
            if (context.isReady()) {
                context.host
                        .rangeStatuses()
                        .collect(_ -> context.host.executor().execute(this::closeWindowIfDue));
            } else {
                scheduleCheck();
            }
        });
    }

    private void closeWindowIfDue() {
        passedCheckCount = !hasRelease04Member && clock.isSettled() && clock.isConfirmed() ? passedCheckCount + 1 : 0;
        if (passedCheckCount < REQUIRED_CHECK_COUNT) {
            scheduleCheck();
        } else {
            context.files.write(FILE_NAME, buffer -> buffer.writeBoolean(false));
            clock.setMayHaveLegacyTimestamps(false);
        }
    }
}
