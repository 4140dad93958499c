package io.rondo.membership.clock;

import io.rondo.membership.message.ControlMessage.Pong;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.runtime.Context;
import java.util.List;
import java.util.OptionalLong;

/** Derives calendar time from the wall clocks, and warns if this node's is wrong. */
final class CalendarEstimator {
    private static final long WARNING_OFFSET_MICROS = 100_000;
    private static final long UNANIMITY_MICROS = 1_000_000;
    /** Twice as far as a day of wrong wall clocks slews cluster time. */
    private static final long MAX_SLEWED_MICROS = 2 * 86_400_000_000L / ClockEstimator.SLEW_DIVISOR;

    private final Context context;
    private final ClusterClock clock;
    private final Samples samples;
    private final FormerCalendars formerCalendars;
    private final VerifiedCalendar verifiedCalendar;

    /** Whether calendar time was taken from the peers, and so may follow a jump that this node has not seen. */
    private boolean isFromPeers = true;
    /** Whether calendar time is more than a starting node's choice among zones that disagree. */
    private boolean isEstablished;

    private boolean isWallClockWrong;

    /** Whether calendar time rests on more than a starting node's choice among some of the zones. */
    private boolean isVerified;

    CalendarEstimator(Context context, Samples samples) {
        this.context = context;
        this.clock = context.clock;
        this.samples = samples;
        this.formerCalendars = new FormerCalendars(context);
        this.verifiedCalendar = new VerifiedCalendar(context);
    }

    /** Takes the median of the zones. A zone that has not jumped outweighs any number of zones that have. */
    void updateEstimate() {
        if (samples.coversZones(2)) {
            List<Long> zones = computeZoneMedians();
            List<Long> voters = selectVoters(zones);
            if (voters.isEmpty() && isEstablished) {
                formerCalendars.addOrigin(clock.getCalendarOriginMicros());
            }
            boolean coversAllZones = samples.coversZones(Integer.MAX_VALUE);
            if (coversAllZones) {
                formerCalendars.clearUnrefutedOrigin();
            }
            clock.setCalendarOrigin(
                    Samples.selectMedian(voters.isEmpty() ? zones : voters, clock.getClusterOriginMicros()));
            boolean mayChoose = isEstablished
                    || samples.stream()
                            .allMatch(sample -> sample.pong().wallOffsetMillis().isEmpty());
            isEstablished = !voters.isEmpty()
                    || (mayChoose
                            && selectAgreeing(zones, clock.getCalendarOriginMicros())
                                            .size()
                                    > 1);
            isVerified = isEstablished
                    && (isVerified
                            || (coversAllZones && !mayPeerUndoJump())
                            || !isFromPeers
                            || isCalendarOfPeer(clock.getCalendarOriginMicros(), false));
            long medianMicros = Samples.selectMedian(zones, Long.MIN_VALUE);
            clock.setMedianWallOrigin(medianMicros);
            clock.setCalendarEstablished(isEstablished);
            formerCalendars.saveIfChanged();
            if (coversAllZones && isVerified) {
                verifiedCalendar.saveIfChanged(medianMicros);
            }
            checkWallClock();
        }
    }

    /** The value of {@link Pong#wallOffsetMillis}. */
    OptionalLong findWallOffsetMillis() {
        return isEstablished && formerCalendars.findUnrefutedOrigin().isEmpty()
                ? OptionalLong.of(clock.getOffsetMicros() / 1000)
                : OptionalLong.empty();
    }

    /** The value of {@link Pong#isCalendarProvisional}. */
    boolean isProvisional() {
        return isEstablished
                && (!isVerified || formerCalendars.findUnrefutedOrigin().isPresent());
    }

    /** Whether a peer withholds a jump, which it may undo once it has this node's answer. */
    private boolean mayPeerUndoJump() {
        return samples.stream()
                .map(Sample::pong)
                .anyMatch(pong ->
                        pong.isCalendarProvisional() && pong.wallOffsetMillis().isEmpty());
    }

    /** The zones that agree with the best reference that any zone agrees with. Empty if all zones have jumped. */
    private List<Long> selectVoters(List<Long> zones) {
        List<Long> voters = selectAgreeing(zones, clock.getClusterOriginMicros());
        if (voters.isEmpty() && Math.abs(clock.getLagMicros()) > MAX_SLEWED_MICROS) {
            voters = selectMajority(zones, clock.getClusterOriginMicros(), MAX_SLEWED_MICROS / 2);
        }
        if (!voters.isEmpty()) {
            formerCalendars.retainOldest(0);
            isFromPeers = false;
            return voters;
        }
        List<Long> formerOrigins = formerCalendars.resolveOrigins(zones);
        for (int index = 0; index < formerOrigins.size(); index++) {
            voters = selectMajority(zones, formerOrigins.get(index), Samples.AGREEMENT_MICROS);
            if (!voters.isEmpty()) {
                formerCalendars.retainOldest(index);
                isFromPeers = false;
                return voters;
            }
        }
        OptionalLong unrefutedOriginMicros = formerCalendars.findUnrefutedOrigin();
        voters = unrefutedOriginMicros.isPresent()
                ? selectAgreeing(zones, unrefutedOriginMicros.getAsLong())
                : List.of();
        if (!voters.isEmpty()) {
            isFromPeers = false;
            return voters;
        }
        boolean isMajorityVerified = zones.stream()
                .anyMatch(origin -> isCalendarOfPeer(origin, false)
                        && !selectMajority(zones, origin, Samples.AGREEMENT_MICROS)
                                .isEmpty());
        voters = verifiedCalendar.selectUnmovedMinority(zones, samples.coversZones(Integer.MAX_VALUE));
        return voters.isEmpty() || isMajorityVerified ? selectByPeers(zones) : voters;
    }

    /** A peer's verified calendar time outweighs every provisional one, including this node's. */
    private List<Long> selectByPeers(List<Long> zones) {
        boolean hasVerifiedPeer = zones.stream().anyMatch(origin -> isCalendarOfPeer(origin, false));
        boolean keepsOwnCalendar = isEstablished && (isVerified || !hasVerifiedPeer);
        List<Long> peerCalendars = zones.stream()
                .filter(origin -> isCalendarOfPeer(origin, !isVerified && !hasVerifiedPeer))
                .toList();
        return peerCalendars.stream()
                .map(origin -> selectMajority(zones, origin, Samples.AGREEMENT_MICROS))
                .filter(majority -> isFromPeers && !majority.isEmpty())
                .findFirst()
                .orElseGet(() ->
                        keepsOwnCalendar ? selectAgreeing(zones, clock.getCalendarOriginMicros()) : peerCalendars);
    }

    private boolean isCalendarOfPeer(long originMicros, boolean includesProvisional) {
        return samples.stream()
                .filter(sample -> includesProvisional || !sample.pong().isCalendarProvisional())
                .anyMatch(sample -> sample.pong().wallOffsetMillis().stream()
                        .anyMatch(offsetMillis ->
                                Samples.isAgreement(originMicros, sample.wallOriginMicros() - 1000 * offsetMillis)));
    }

    /** The origins within {@code toleranceMicros} of {@code referenceMicros} if they are a majority, and otherwise none. */
    private static List<Long> selectMajority(List<Long> origins, long referenceMicros, long toleranceMicros) {
        List<Long> selected = origins.stream()
                .filter(origin -> Math.abs(origin - referenceMicros) <= toleranceMicros)
                .toList();
        return 2 * selected.size() > origins.size() ? selected : List.of();
    }

    /** Whether at least two zones answer, and all that answer confirm calendar time. */
    boolean isUnanimous() {
        return samples.coversZones(2)
                && computeZoneMedians().stream()
                        .allMatch(origin -> Math.abs(origin - clock.getCalendarOriginMicros()) <= UNANIMITY_MICROS);
    }

    private List<Long> computeZoneMedians() {
        return samples.groupWallOrigins().stream()
                .map(origins -> Samples.selectMedian(origins, clock.getClusterOriginMicros()))
                .toList();
    }

    private static List<Long> selectAgreeing(List<Long> origins, long referenceMicros) {
        return origins.stream()
                .filter(origin -> Samples.isAgreement(origin, referenceMicros))
                .toList();
    }

    private void checkWallClock() {
        long offsetMicros = clock.getOffsetMicros();
        if (Math.abs(offsetMicros) < Samples.AGREEMENT_MICROS) {
            isWallClockWrong = false;
        } else if (Math.abs(offsetMicros) > WARNING_OFFSET_MICROS && !isWallClockWrong) {
            isWallClockWrong = true;
            context.host
                    .listener()
                    .onWarning("the wall clock of this node is " + Math.abs(offsetMicros) / 1000 + " ms "
                            + (offsetMicros > 0 ? "ahead of" : "behind")
                            + " the cluster's calendar time, which is used instead");
        }
    }
}
