package io.rondo.server.admin;

import io.rondo.membership.state.AcceptedLoss;
import java.util.List;

/** The body of {@code POST /admin/recover-range}. Each lost node is named by its ID or its peer address. */
public record RecoverRangeRequest(List<String> lostNodes, boolean isLossAccepted, boolean arePartialCopiesAccepted) {
    public AcceptedLoss toAcceptedLoss() {
        if (!isLossAccepted) {
            return AcceptedLoss.NOTHING;
        }
        return arePartialCopiesAccepted ? AcceptedLoss.ANY_ROWS : AcceptedLoss.RECENT_WRITES;
    }
}
