package io.rondo.protocol.ring;

import io.rondo.protocol.txn.TxnId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An engine's current topology, and the quorums that follow from it. */
public final class Ring {
    private final Ranges ranges;
    private final @Nullable Shards[] currentShards;
    /** Ranges with equal quorums share one object, and their epochs lie side by side, which keeps both in the cache. */
    private final Map<Shards, Shards> distinctShards = new HashMap<>();

    private final int[] placementEpochs;
    private final BitSet holderIds = new BitSet();
    private Topology topology;
    private int expiryRulesEpoch;
    /** Whether any range is in its cleanup phase. Saves each transaction the cache miss on its placement. */
    private boolean hasCleanup;

    public Ring(Topology topology) {
        this.topology = topology;
        this.ranges = topology.ranges();
        this.currentShards = new Shards[ranges.getCount()];
        this.placementEpochs = new int[ranges.getCount()];
        setTopology(topology);
    }

    public void setTopology(Topology topology) {
        this.topology = topology;
        Arrays.setAll(placementEpochs, range -> topology.getPlacement(range).epoch());
        expiryRulesEpoch = Math.max(
                topology.clockGaps().findLastEpoch(), topology.featureLevel().epoch());
        Arrays.fill(currentShards, null);
        distinctShards.clear();
        holderIds.clear();
        hasCleanup = topology.placements().stream().anyMatch(placement -> placement.phase() == Placement.Phase.CLEANUP);
    }

    /** Whether {@code nodeId} holds a range. */
    public boolean isMember(int nodeId) {
        return getHolderIds().get(nodeId);
    }

    public int getMemberCount() {
        return getHolderIds().cardinality();
    }

    private BitSet getHolderIds() {
        if (holderIds.isEmpty()) {
            for (Placement placement : topology.placements()) {
                placement.source().union(placement.target()).stream().forEach(holderIds::set);
            }
        }
        return holderIds;
    }

    public int getEpoch() {
        return topology.epoch();
    }

    public FeatureLevel getFeatureLevel() {
        return topology.featureLevel();
    }

    public Ranges getRanges() {
        return ranges;
    }

    public int getRange(long token) {
        return ranges.getRange(token);
    }

    public Placement getPlacement(int range) {
        return topology.getPlacement(range);
    }

    /** The epoch of the messages about {@code range}. It includes the clock gaps, so that no replica gets a later time without them. */
    public int getPlacementEpoch(int range) {
        return Math.max(placementEpochs[range], expiryRulesEpoch);
    }

    /** The epoch that has started the archive, or {@link ArchiveConfig#NO_EPOCH}. */
    public int getArchiveEpoch() {
        ArchiveConfig archive = topology.archive();
        return archive == null ? ArchiveConfig.NO_EPOCH : archive.epoch();
    }

    public ClockGaps getClockGaps() {
        return topology.clockGaps();
    }

    /** Whether a request of {@code epoch} would judge expiry without a gap that this engine's timestamps include, or would see garbage. */
    public boolean predatesExpiryRules(int epoch) {
        return epoch < expiryRulesEpoch;
    }

    /** For the prefetcher: loads the table entries of {@code range}. */
    public int loadEntries(int range) {
        return placementEpochs[range] + (currentShards[range] == null ? 0 : 1);
    }

    /** The shards of new transactions and reads. */
    public Shards getShards(int range) {
        Shards shards = currentShards[range];
        if (shards == null) {
            Placement placement = getPlacement(range);
            shards = switch (placement.phase()) {
                case STABLE, LEARNING -> Shards.of(placement.source(), placement.source());
                case JOINT -> Shards.of(placement.source(), placement.target());
                case CLEANUP -> Shards.of(placement.target(), placement.target());
            };
            shards = distinctShards.computeIfAbsent(shards, Function.identity());
            currentShards[range] = shards;
        }
        return shards;
    }

    /**
     * The shards that decide a transaction of {@code epoch}. For a drained epoch they may differ from the original ones,
     * which is safe because every majority of them has a replica that knows the transaction's fate.
     */
    public Shards getShards(int range, int epoch) {
        if (epoch >= placementEpochs[range] || getPlacement(range).phase() == Placement.Phase.STABLE) {
            return getShards(range);
        }
        Placement placement = getPlacement(range);
        return Shards.of(
                placement.source(),
                placement.phase() == Placement.Phase.CLEANUP ? placement.target() : placement.source());
    }

    /** Whether new transactions on {@code tokens} need more than one replica set. */
    public boolean spansReplicaSets(long[] tokens) {
        for (int index = 1; index < tokens.length; index++) {
            if (!getShards(getRange(tokens[index])).equals(getShards(getRange(tokens[0])))) {
                return true;
            }
        }
        return false;
    }

    /** The shards of each of {@code tokens} for a transaction of {@code epoch}. */
    public Shards[] getShards(long[] tokens, int epoch) {
        Shards[] shards = new Shards[tokens.length];
        for (int index = 0; index < tokens.length; index++) {
            shards[index] = getShards(getRange(tokens[index]), epoch);
        }
        return shards;
    }

    /** The shards whose majorities intersect every transaction of {@code range} that can still commit. */
    public Shards getBarrierShards(int range) {
        return hasCleanup && getPlacement(range).phase() == Placement.Phase.CLEANUP
                ? getShards(range, 0)
                : getShards(range);
    }

    /** The epoch in which {@code range} was last forced onto one replica, or 0. */
    public int getLossEpoch(int range) {
        Loss loss = topology.findLoss(range);
        return loss == null ? 0 : loss.epoch();
    }

    /** The time at which the range of {@code token} was last forced onto one replica, or 0. */
    public long getLossMicros(long token) {
        Loss loss = topology.findLoss(getRange(token));
        return loss == null ? 0 : loss.micros();
    }

    /** The number of recoveries with data loss so far. */
    public int getLossCount() {
        return topology.losses().size();
    }

    public boolean isLost(int nodeId) {
        return topology.isLost(nodeId);
    }

    /** Whether the range of {@code token} was forced after the epoch of {@code id}, and so knows nothing of it. */
    public boolean predatesLoss(TxnId id, long token) {
        return !topology.losses().isEmpty() && id.getEpoch() < getLossEpoch(getRange(token));
    }

    public boolean predatesLoss(TxnId id, long[] tokens) {
        return !topology.losses().isEmpty() && getRetainedTokens(id, tokens).length < tokens.length;
    }

    /** Those of {@code tokens} whose ranges have not been forced since the epoch of {@code id}. */
    public long[] getRetainedTokens(TxnId id, long[] tokens) {
        return Arrays.stream(tokens).filter(token -> !predatesLoss(id, token)).toArray();
    }

    /** The epoch of a new transaction. It ignores changes to other ranges, so that those delay nobody. */
    public int getEpoch(long[] tokens) {
        int epoch = 0;
        for (long token : tokens) {
            epoch = Math.max(epoch, getPlacementEpoch(getRange(token)));
        }
        return epoch;
    }
}
