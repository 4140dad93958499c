package io.rondo.membership.clock;

import io.rondo.membership.message.ControlMessage.Pong;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.FailureDomains;
import io.rondo.membership.state.Node;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The recent {@link Sample} of each neighbor. In a cluster with one zone, each node counts as a zone. */
final class Samples {
    /** Two clocks that are at most this far apart confirm each other. */
    static final long AGREEMENT_MICROS = 50_000;

    static final long LIFETIME_MICROS = 5_000_000;

    static final long MAX_ROUND_TRIP_MICROS = 2_000_000;

    private final Context context;
    private final Map<Integer, Sample> samples = new TreeMap<>();
    private FailureDomains domains = new FailureDomains(false);
    private boolean hasOneZone;
    private int zoneCount;
    private long minPingSentMicros = Long.MIN_VALUE;

    Samples(Context context) {
        this.context = context;
    }

    static boolean isAgreement(long firstMicros, long secondMicros) {
        return Math.abs(firstMicros - secondMicros) <= AGREEMENT_MICROS;
    }

    /** The median of {@code origins}. Of two middle values, the one nearer to {@code referenceMicros}. */
    static long selectMedian(List<Long> origins, long referenceMicros) {
        List<Long> sorted = origins.stream().sorted().toList();
        long lower = sorted.get((sorted.size() - 1) / 2);
        long upper = sorted.get(sorted.size() / 2);
        return referenceMicros <= lower + (upper - lower) / 2 ? lower : upper;
    }

    void onStateChange(ClusterState state) {
        domains = FailureDomains.of(state.nodes());
        int count = FailureDomains.countDomains(state.nodes());
        hasOneZone = count == 1;
        zoneCount = hasOneZone ? state.nodes().size() : count;
    }

    /** Returns the new sample, or null if the exchange was too slow, or would confirm a time that lacks a gap. */
    @Nullable
    Sample add(Node peer, Pong pong) {
        long nowMicros = context.getNowMicros();
        long roundTripMicros = nowMicros - pong.pingSentMicros();
        if (roundTripMicros < 0
                || roundTripMicros > MAX_ROUND_TRIP_MICROS
                || pong.pingSentMicros() < minPingSentMicros
                || pong.gapEpoch() > context.getState().getEpoch()) {
            return null;
        }
        long errorMicros = roundTripMicros / 2;
        long originMicros = pong.wallMicros() + errorMicros - nowMicros;
        long ownOriginMicros = context.clock.getWallOriginMicros();
        Sample previous = samples.get(peer.id());
        if (previous != null
                && previous.wallErrorMicros() < errorMicros
                && Math.abs(previous.wallOriginMicros() - originMicros) <= errorMicros) {
            // A slower exchange that is consistent with the earlier reading says nothing new.
            originMicros = previous.wallOriginMicros();
            errorMicros = previous.wallErrorMicros();
        } else if (Math.abs(ownOriginMicros - originMicros) <= errorMicros) {
            // The exchange cannot tell the two wall clocks apart. A starting node's are slow, and far from symmetric.
            originMicros = ownOriginMicros;
        }
        Sample sample = new Sample(domains.getDomain(peer), originMicros, errorMicros, pong, nowMicros);
        samples.put(peer.id(), sample);
        return sample;
    }

    /** Forgets all samples, and ignores the answers to earlier pings. */
    void discardAll() {
        samples.clear();
        minPingSentMicros = context.getNowMicros();
    }

    void removeExpired() {
        long nowMicros = context.getNowMicros();
        samples.values().removeIf(sample -> nowMicros - sample.receivedMicros() > LIFETIME_MICROS);
    }

    /** The sample of {@code nodeId}, unless that knew a newer topology than this node does, in which other majorities may decide. */
    @Nullable
    Sample findVote(int nodeId) {
        Sample sample = samples.get(nodeId);
        return sample != null && sample.getEpoch() <= context.getState().getEpoch() ? sample : null;
    }

    Collection<Sample> getAll() {
        return samples.values();
    }

    Stream<Sample> stream() {
        return samples.values().stream();
    }

    /** Whether {@code count} zones answer, including this node's, or all zones if there are fewer. */
    boolean coversZones(int count) {
        return groupWallOrigins().size() >= Math.min(count, zoneCount);
    }

    /** The wall clocks of each zone that answers, including this node's. */
    List<List<Long>> groupWallOrigins() {
        return groupByZone(context.clock.getWallOriginMicros(), _ -> true, Sample::wallOriginMicros);
    }

    List<List<Long>> groupByZone(long ownOriginMicros, Predicate<Sample> filter, ToLongFunction<Sample> getOrigin) {
        Map<String, List<Long>> zones = new TreeMap<>();
        zones.put(domains.getDomain(context.descriptor), new ArrayList<>(List.of(ownOriginMicros)));
        stream()
                .filter(filter)
                .forEach(sample -> zones.computeIfAbsent(sample.zone(), _ -> new ArrayList<>())
                        .add(getOrigin.applyAsLong(sample)));
        return hasOneZone
                ? zones.values().stream().flatMap(List::stream).map(List::of).toList()
                : List.copyOf(zones.values());
    }
}
