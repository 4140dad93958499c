package io.rondo.protocol.scrub;

import io.rondo.protocol.Settings;
import io.rondo.protocol.api.ExpiryRules;
import io.rondo.protocol.catchup.RowRepair;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.FilteredScrub;
import io.rondo.protocol.message.Scrub;
import io.rondo.protocol.message.ScrubReply;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.RowFilter;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.ScrubCursor;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.Timestamp;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Walks the ranges of an engine and sends checksums to their other replicas, which report differences. Two replicas whose
 * frontiers on a token are equal must have equal rows, so the comparison needs no pause in writes. It skips a token whose
 * frontiers differ. Reading the rows also reveals damaged blocks. A token on which a majority agrees against this replica is repaired.
 */
public final class Scrubber {
    private static final int MAX_ATTEMPTS_PER_CHUNK = 4;
    private static final int CHUNKS_PER_SAVED_CURSOR = 16;
    /** A replica with a slow disk skips the further chunks of its peers. */
    private static final int MAX_PENDING_READS = 8;

    /** The last chunk, with the differences that each peer has reported. */
    private record SentChunk(
            Scrub digests, ScrubCursor cursor, Map<Integer, List<Scrub.TokenDigest>> differencesByNode) {}

    private final Identity self;
    private final Settings settings;
    private final Ring ring;
    private final Scheduler scheduler;
    private final Outbox outbox;
    private final Observer observer;
    private final ReplicaState state;
    private final RowRepair rowRepair;
    private final ExpiryRules expiryRules;
    private final DigestReader reader;
    private @Nullable SentChunk sentChunk;
    private byte @Nullable [] attemptedKey;
    private int attemptCount;
    private long chunkCount;
    private boolean isReading;

    /** That of the last chunk that was read, or null below feature level 0.7.0. */
    private ExpiryRules.@Nullable ScrubFilter chunkFilter;

    public Scrubber(
            Identity self,
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            Outbox outbox,
            Observer observer,
            ReplicaState state,
            RowRepair rowRepair,
            ExpiryRules expiryRules) {
        this.expiryRules = expiryRules;
        this.self = self;
        this.settings = settings;
        this.ring = ring;
        this.scheduler = scheduler;
        this.outbox = outbox;
        this.observer = observer;
        this.state = state;
        this.rowRepair = rowRepair;
        this.reader = new DigestReader(state);
    }

    public void scrubNextChunk() {
        if (isReading) {
            return;
        }
        ScrubCursor cursor = state.getScrubCursor();
        RangeState range = findNextRange(cursor.nextKey());
        if (range == null) {
            state.setScrubCursor(ScrubCursor.createAtStart(scheduler.getClusterMicros()));
            return;
        }
        byte[] startKey = Keys.max(cursor.nextKey(), ring.getRanges().getStartKey(range.getIndex()));
        byte[] endKey = ring.getRanges().getEndKey(range.getIndex());
        List<Write.DeleteInterval> damage =
                state.getDamage().intersect(startKey, endKey).toDeletions();
        if (damage.isEmpty()) {
            scrubChunk(range, startKey, endKey);
        } else if (Arrays.equals(damage.getFirst().key(), startKey)) {
            advanceCursor(damage.getFirst().end());
        } else {
            scrubChunk(range, startKey, damage.getFirst().key());
        }
    }

    public void onApplied(Effect effect) {
        reader.onApplied(effect.token());
    }

    /** The checksums of a sender below feature level 0.7.0 include garbage, which this replica may lack once it has reached that level. */
    public void onScrub(Address sender, RangeState range, Scrub theirs) {
        compareChunk(
                sender,
                range,
                theirs,
                RowFilter.NONE,
                () -> !ring.getFeatureLevel().supportsRelease07());
    }

    /** This replica lacks no garbage beyond its own watermark and schema. */
    public void onFilteredScrub(Address sender, RangeState range, FilteredScrub theirs) {
        long micros = theirs.digests().watermark().getLowestMicros();
        ExpiryRules.ScrubFilter filter = expiryRules.createScrubFilter(micros);
        compareChunk(
                sender,
                range,
                theirs.digests(),
                filter.filter(),
                () -> filter.version() == theirs.filterVersion()
                        && range.getWatermark().getLowestMicros() <= micros);
    }

    private void compareChunk(
            Address sender, RangeState range, Scrub theirs, RowFilter filter, BooleanSupplier omitsSameRows) {
        if (reader.getPendingCount() >= MAX_PENDING_READS) {
            return;
        }
        // Rows beyond this limit are not compared here, but when this replica scrubs the range.
        Span span = Span.ofInterval(theirs.startKey(), theirs.endKey());
        reader.readDigests(range, span, 2 * settings.chunkBytes(), () -> filter, ours -> {
            if (ours == null || !Arrays.equals(ours.endKey(), theirs.endKey())) {
                return;
            }
            boolean hasSameFilter = omitsSameRows.getAsBoolean();
            List<Scrub.TokenDigest> differences = hasSameFilter ? findDifferences(ours, theirs) : List.of();
            differences.forEach(digest -> observer.onReplicasDiffer(ours.range(), digest.token(), sender.nodeId()));
            boolean isComparable = hasSameFilter && ours.watermark().equals(theirs.watermark());
            if (!isComparable || !differences.isEmpty()) {
                outbox.send(sender, new ScrubReply(theirs.startKey(), theirs.endKey(), isComparable, differences));
            }
        });
    }

    public void onReply(Address sender, ScrubReply reply) {
        SentChunk chunk = sentChunk;
        if (chunk == null
                || !Arrays.equals(chunk.digests().startKey(), reply.startKey())
                || !Arrays.equals(chunk.digests().endKey(), reply.endKey())) {
            return;
        }
        if (!reply.isComparable() && !isReading && attemptCount < MAX_ATTEMPTS_PER_CHUNK) {
            state.setScrubCursor(chunk.cursor());
        }
        chunk.differencesByNode().put(sender.nodeId(), reply.differences());
        Shards shards = ring.getShards(chunk.digests().range());
        for (Scrub.TokenDigest digest : reply.differences()) {
            NodeSet agreeing = NodeSet.of(shards.voters().stream()
                    .filter(nodeId -> chunk.differencesByNode()
                            .getOrDefault(nodeId, List.of())
                            .contains(digest))
                    .toArray());
            if (shards.hasMajority(shards.getMask(agreeing))) {
                rowRepair.repairDifference(
                        new Write.DeleteInterval(
                                Keys.max(
                                        Keys.getTokenStart(digest.token()),
                                        chunk.digests().startKey()),
                                Keys.min(
                                        Keys.getTokenEnd(digest.token()),
                                        chunk.digests().endKey())),
                        agreeing);
            }
        }
    }

    /** The first range of this engine that ends above {@code key}. */
    private @Nullable RangeState findNextRange(byte[] key) {
        Ranges ranges = ring.getRanges();
        int index = ranges.getRange(Keys.getToken(key));
        RangeState range = Keys.ORDER.compare(key, ranges.getEndKey(index)) < 0 ? state.findRange(index) : null;
        while (range == null && ranges.getLastToken(index) < Long.MAX_VALUE) {
            index = ranges.getRange(ranges.getLastToken(index) + 1);
            range = state.findRange(index);
        }
        return range;
    }

    /** A range that stays behind is left to its copy. */
    private void scrubChunk(RangeState range, byte[] startKey, byte[] endKey) {
        attemptCount = Arrays.equals(startKey, attemptedKey) ? attemptCount % MAX_ATTEMPTS_PER_CHUNK + 1 : 1;
        attemptedKey = startKey;
        isReading = true;
        reader.readDigests(
                range,
                Span.ofInterval(startKey, endKey),
                settings.chunkBytes(),
                () -> chooseChunkFilter(range),
                digests -> {
                    isReading = false;
                    if (digests != null) {
                        sentChunk = new SentChunk(digests, state.getScrubCursor(), new HashMap<>());
                        Shards shards = ring.getShards(range.getIndex());
                        outbox.sendToVoters(
                                shards,
                                shards.getFullMask() & ~shards.getBit(self.getNodeId()),
                                chunkFilter == null ? digests : new FilteredScrub(digests, chunkFilter.version()));
                        advanceCursor(digests.endKey());
                    } else if (attemptCount == MAX_ATTEMPTS_PER_CHUNK) {
                        advanceCursor(endKey);
                    }
                });
    }

    private RowFilter chooseChunkFilter(RangeState range) {
        chunkFilter = ring.getFeatureLevel().supportsRelease07()
                ? expiryRules.createScrubFilter(range.getWatermark().getLowestMicros())
                : null;
        return chunkFilter == null ? RowFilter.NONE : chunkFilter.filter();
    }

    private void advanceCursor(byte[] nextKey) {
        state.setScrubCursor(new ScrubCursor(nextKey, state.getScrubCursor().lastPassEndMicros()));
        if (++chunkCount % CHUNKS_PER_SAVED_CURSOR == 0) {
            state.getCheckpointWriter().saveScrubCursor();
        }
    }

    private List<Scrub.TokenDigest> findDifferences(Scrub ours, Scrub theirs) {
        Long2ObjectMap<Scrub.TokenDigest> ourTokens = indexByToken(ours);
        Long2ObjectMap<Scrub.TokenDigest> theirTokens = indexByToken(theirs);
        LongSet tokens = new LongOpenHashSet(ourTokens.keySet());
        tokens.addAll(theirTokens.keySet());
        List<Scrub.TokenDigest> differences = new ArrayList<>();
        for (long token : tokens) {
            Scrub.TokenDigest our = ourTokens.getOrDefault(token, createEmptyDigest(ours, token));
            Scrub.TokenDigest their = theirTokens.getOrDefault(token, createEmptyDigest(theirs, token));
            if (our.label() != null && our.label().equals(their.label())) {
                observer.countEvent(Event.SCRUB_COMPARED);
                if (our.checksum() != their.checksum()) {
                    differences.add(our);
                }
            }
        }
        return differences;
    }

    private static Long2ObjectMap<Scrub.TokenDigest> indexByToken(Scrub scrub) {
        Long2ObjectMap<Scrub.TokenDigest> tokens = new Long2ObjectOpenHashMap<>();
        scrub.tokens().forEach(digest -> tokens.put(digest.token(), digest));
        return tokens;
    }

    private static Scrub.TokenDigest createEmptyDigest(Scrub scrub, long token) {
        return new Scrub.TokenDigest(
                token, Timestamp.createBound(scrub.watermark().getMicros(token)), new CRC32C().getValue());
    }
}
