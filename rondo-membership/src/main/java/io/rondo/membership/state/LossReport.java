package io.rondo.membership.state;

import io.rondo.protocol.ring.RangeStatus;
import java.util.List;

/**
 * The answer to {@code admin recover-range}.
 *
 * @param result accepted only if the ranges have been forced
 * @param ranges the ranges that were forced, or that would be with the operator's consent
 */
public record LossReport(AdminResult result, List<RangeLoss> ranges) {
    private static final String PREVIEW_SUFFIX =
            ". Nothing was changed; --accept-data-loss rebuilds them from their survivors";

    /**
     * What one range may lose.
     *
     * @param completeMicros the survivor has every write that finished before this date; 0 if it can vouch for none;
     *     {@link #PARTIAL} if it holds only a part of the rows; {@link #NO_COPY} if no remaining node holds the range
     * @param droppedCount the transactions that the survivor has witnessed and not applied, counted once per token
     */
    public record RangeLoss(
            int range, long firstToken, long lastToken, int survivorId, long completeMicros, int droppedCount) {
        public static final long PARTIAL = RangeStatus.PARTIAL;
        public static final long NO_COPY = -2;

        public RangeLoss withCompleteMicros(long micros) {
            return new RangeLoss(range, firstToken, lastToken, survivorId, micros, droppedCount);
        }

        public boolean isPartial() {
            return completeMicros == PARTIAL || completeMicros == NO_COPY;
        }
    }

    public static LossReport createPreview(String summary, List<RangeLoss> ranges) {
        return new LossReport(AdminResult.refuse(summary + PREVIEW_SUFFIX), ranges);
    }

    /** Whether the command was refused only for lack of {@code --accept-data-loss}. */
    public boolean needsConsent() {
        return result.message().endsWith(PREVIEW_SUFFIX);
    }

    public static LossReport refuse(String reason) {
        return new LossReport(AdminResult.refuse(reason), List.of());
    }
}
