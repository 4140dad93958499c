package io.rondo.membership.clock;

import io.netty.buffer.ByteBuf;
import io.rondo.membership.message.ControlMessage.Ping;
import io.rondo.membership.message.ControlMessage.Pong;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Sets the {@link ClusterClock} to the median of the zones' median wall clocks. In a cluster with one zone, each node
 * counts as a zone. While no two zones agree, the estimate hardly deviates from the monotonic clock.
 */
public final class ClockEstimator {
    /** Two clocks that are at most this far apart confirm each other. */
    private static final long AGREEMENT_MICROS = 50_000;

    private static final long WARNING_OFFSET_MICROS = 100_000;
    private static final long MAX_ROUND_TRIP_MICROS = 2_000_000;
    private static final long SAMPLE_LIFETIME_MICROS = 5_000_000;
    /** How long a starting node waits for a third opinion before it chooses between clocks that disagree. */
    private static final long TIE_BREAK_DELAY_MICROS = 3_000_000;

    /** Corrections up to this size are slewed, so that nodes which notice them at different times stay close. */
    private static final long MAX_SLEWED_MICROS = 60_000_000;

    private static final int SLEW_DIVISOR = 10;

    /**
     * For a median with which no second zone agrees. While clocks jump, each node sees another median, and fast slewing would move
     * the nodes apart. This rate still exceeds the drift of a monotonic clock.
     */
    private static final int DISPUTED_SLEW_DIVISOR = 200;
    /**
     * How long a larger correction must be confirmed. It exceeds the lifetime of a sample, because an old sample of one
     * wrong zone can agree with a new sample of another.
     */
    private static final long STEP_DELAY_MICROS = 6 * SAMPLE_LIFETIME_MICROS;

    private static final long SAVE_INTERVAL_MICROS = 600_000_000;
    private static final String FILE_NAME = "clock";
    private static final long NEVER = -1;

    /**
     * A reading of a peer's wall clock, as an origin on this node's monotonic clock.
     *
     * @param errorMicros half of the round trip
     * @param correctionMicros the peer's trusted cluster time minus its wall clock, or null
     */
    private record Sample(
            String zone,
            long originMicros,
            long errorMicros,
            @Nullable Long correctionMicros,
            long receivedMicros) {}

    private final Context context;
    private final ClusterClock clock;
    private final Runnable onTrusted;
    private final Map<Integer, Sample> samples = new TreeMap<>();
    /** A cluster time from before this start, which the present cannot precede. */
    private final long savedClusterMicros;

    private int zoneCount;
    private long tieSinceMicros = NEVER;
    private long stepSinceMicros = NEVER;
    private long lastUpdateMicros;
    private boolean isWallClockWrong;

    public ClockEstimator(Context context, Runnable onTrusted) {
        this.context = context;
        this.clock = context.clock;
        this.onTrusted = onTrusted;
        Long saved = context.files.read(FILE_NAME, ByteBuf::readLong);
        this.savedClusterMicros = saved == null ? 0 : saved;
    }

    public void onStateChange(ClusterState state) {
        zoneCount = (int) state.nodes().stream().map(Node::getZone).distinct().count();
    }

    public Pong createPong(Ping ping, List<Long> versions) {
        long clusterMicros = clock.isTrusted() ? clock.getClusterMicros() : 0;
        return new Pong(ping.sentMicros(), context.host.clock().getWallMicros(), clusterMicros, versions);
    }

    public void addSample(Node peer, Pong pong) {
        long nowMicros = context.getNowMicros();
        long roundTripMicros = nowMicros - pong.pingSentMicros();
        if (roundTripMicros < 0 || roundTripMicros > MAX_ROUND_TRIP_MICROS) {
            return;
        }
        long errorMicros = roundTripMicros / 2;
        long originMicros = pong.wallMicros() + errorMicros - nowMicros;
        Sample previous = samples.get(peer.id());
        if (previous != null
                && previous.errorMicros < errorMicros
                && Math.abs(previous.originMicros - originMicros) <= errorMicros) {
            // A slower exchange that is consistent with the earlier reading says nothing new.
            originMicros = previous.originMicros;
            errorMicros = previous.errorMicros;
        } else if (Math.abs(clock.getWallOriginMicros() - originMicros) <= errorMicros) {
            // The exchange cannot tell the two wall clocks apart. A starting node's are slow, and far from symmetric.
            originMicros = clock.getWallOriginMicros();
        }
        Long correctionMicros = pong.clusterMicros() == 0 ? null : pong.clusterMicros() - pong.wallMicros();
        samples.put(peer.id(), new Sample(peer.getZone(), originMicros, errorMicros, correctionMicros, nowMicros));
        update();
    }

    /** Recomputes the estimate from this node's wall clock and the recent samples. */
    public void update() {
        long nowMicros = context.getNowMicros();
        samples.values().removeIf(sample -> nowMicros - sample.receivedMicros > SAMPLE_LIFETIME_MICROS);
        Long reference = findReference();
        List<List<Long>> zoneMedians = groupByZone().stream()
                .map(origins -> selectMedians(origins, reference))
                .toList();
        Long origin = findConfirmedOrigin(zoneMedians, reference);
        if (!clock.isTrusted()) {
            origin = chooseFirstOrigin(origin, zoneMedians, reference);
        }
        if (origin == null) {
            stepSinceMicros = NEVER;
        } else {
            setOrigin(clock.isTrusted() ? limitCorrection(origin, zoneMedians, nowMicros) : origin);
        }
        lastUpdateMicros = nowMicros;
        checkWallClock();
    }

    /**
     * A starting node continues its peers' cluster time, which lags the wall clocks while it slews or awaits a step. It
     * collects further samples first if the two are more than a slew apart.
     */
    private @Nullable Long chooseFirstOrigin(
            @Nullable Long confirmed, List<List<Long>> zoneMedians, @Nullable Long reference) {
        if (confirmed != null && reference == null) {
            return confirmed;
        }
        return confirmed != null && reference != null && Math.abs(confirmed - reference) <= MAX_SLEWED_MICROS
                ? reference
                : breakTie(zoneMedians, reference);
    }

    private long limitCorrection(long originMicros, List<List<Long>> zoneMedians, long nowMicros) {
        long correctionMicros = originMicros - clock.getOriginMicros();
        long agreeingZoneCount = zoneMedians.stream()
                .filter(medians ->
                        medians.stream().allMatch(median -> Math.abs(median - originMicros) <= AGREEMENT_MICROS))
                .count();
        if (Math.abs(correctionMicros) <= MAX_SLEWED_MICROS) {
            stepSinceMicros = NEVER;
            boolean isDisputed = agreeingZoneCount < Math.min(2, zoneMedians.size());
            long limitMicros = Math.min(nowMicros - lastUpdateMicros, SAMPLE_LIFETIME_MICROS)
                    / (isDisputed ? DISPUTED_SLEW_DIVISOR : SLEW_DIVISOR);
            return clock.getOriginMicros() + Math.clamp(correctionMicros, -limitMicros, limitMicros);
        }
        if (stepSinceMicros == NEVER) {
            stepSinceMicros = nowMicros;
        }
        // A step back leaves no timestamp in the future, so it need not wait if every zone asks for it.
        boolean isUnanimousStepBack =
                correctionMicros < 0 && zoneMedians.size() >= zoneCount && agreeingZoneCount == zoneMedians.size();
        return isUnanimousStepBack || nowMicros - stepSinceMicros >= STEP_DELAY_MICROS
                ? originMicros
                : clock.getOriginMicros();
    }

    /** The estimate so far: this node's own, or at start-up that of its peers. */
    private @Nullable Long findReference() {
        if (clock.isTrusted()) {
            return clock.getOriginMicros();
        }
        List<Long> origins = new ArrayList<>();
        for (Sample sample : samples.values()) {
            if (sample.correctionMicros != null) {
                origins.add(sample.originMicros + sample.correctionMicros);
            }
        }
        return origins.isEmpty() ? null : selectMedians(origins, null).getFirst();
    }

    private Collection<List<Long>> groupByZone() {
        Map<String, List<Long>> zones = new TreeMap<>();
        zones.computeIfAbsent(context.descriptor.zone(), zone -> new ArrayList<>())
                .add(clock.getWallOriginMicros());
        samples.values()
                .forEach(sample -> zones.computeIfAbsent(sample.zone, zone -> new ArrayList<>())
                        .add(sample.originMicros));
        return zoneCount > 1
                ? zones.values()
                : zones.values().stream().flatMap(List::stream).map(List::of).toList();
    }

    private @Nullable Long findConfirmedOrigin(List<List<Long>> zoneMedians, @Nullable Long reference) {
        List<Long> votes = zoneMedians.stream()
                .filter(medians -> medians.size() == 1)
                .map(List::getFirst)
                .toList();
        if (votes.size() < Math.min(2, context.getState().nodes().size())) {
            return null;
        }
        List<Long> medians = selectMedians(votes, null);
        if (medians.size() == 1) {
            return medians.getFirst();
        }
        if (reference == null) {
            return null;
        }
        long nearest = selectMedians(votes, reference).getFirst();
        return Math.abs(nearest - reference) <= AGREEMENT_MICROS ? nearest : null;
    }

    /**
     * Chooses a time when the nodes that answer could serve, but their clocks confirm nothing. The earlier of two clocks
     * wins unless it is known to be in the past, because a timestamp in the future stays on its rows for good.
     */
    private @Nullable Long breakTie(List<List<Long>> zoneMedians, @Nullable Long reference) {
        boolean mayHaveMajority = context.getState().replicationFactor() == 1
                || (zoneCount > 2 ? zoneMedians.size() > 1 : !samples.isEmpty());
        if (!mayHaveMajority) {
            tieSinceMicros = NEVER;
            return null;
        }
        long nowMicros = context.getNowMicros();
        if (tieSinceMicros == NEVER) {
            tieSinceMicros = nowMicros;
        }
        if (nowMicros - tieSinceMicros < TIE_BREAK_DELAY_MICROS) {
            return null;
        }
        if (reference != null) {
            return reference;
        }
        List<Long> medians =
                selectMedians(zoneMedians.stream().flatMap(List::stream).toList(), null);
        return medians.stream()
                .filter(origin -> origin + nowMicros >= savedClusterMicros)
                .findFirst()
                .orElse(medians.getFirst());
    }

    /** The median. If the two middle values disagree: the one nearer to {@code reference}, or both without one. */
    private static List<Long> selectMedians(List<Long> origins, @Nullable Long reference) {
        List<Long> sorted = origins.stream().sorted().toList();
        long lower = sorted.get((sorted.size() - 1) / 2);
        long upper = sorted.get(sorted.size() / 2);
        if (upper - lower <= AGREEMENT_MICROS) {
            return List.of(lower);
        }
        if (reference == null) {
            return List.of(lower, upper);
        }
        return List.of(Math.abs(lower - reference) <= Math.abs(upper - reference) ? lower : upper);
    }

    private void setOrigin(long originMicros) {
        boolean wasTrusted = clock.isTrusted();
        clock.setTrustedOrigin(originMicros);
        if (!wasTrusted) {
            saveTime();
            onTrusted.run();
        }
    }

    private void saveTime() {
        context.files.write(FILE_NAME, buffer -> buffer.writeLong(clock.getClusterMicros()));
        context.scheduler.schedule(SAVE_INTERVAL_MICROS, this::saveTime);
    }

    private void checkWallClock() {
        long offsetMicros = clock.getOffsetMicros();
        if (!clock.isTrusted() || Math.abs(offsetMicros) < AGREEMENT_MICROS) {
            isWallClockWrong = false;
        } else if (Math.abs(offsetMicros) > WARNING_OFFSET_MICROS && !isWallClockWrong) {
            isWallClockWrong = true;
            context.host
                    .listener()
                    .onWarning("the wall clock of this node is " + Math.abs(offsetMicros) / 1000 + " ms "
                            + (offsetMicros > 0 ? "ahead of" : "behind") + " cluster time, which is used instead");
        }
    }
}
