package io.rondo.protocol.scrub;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.Scrub;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.Timestamp;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Walks the ranges of an engine and sends checksums to their other replicas, which report differences. Two replicas whose
 * frontiers on a token are equal must have equal rows, so the comparison needs no pause in writes. It skips a token whose
 * frontiers differ.
 */
public final class Scrubber {
    private final Identity self;
    private final Settings settings;
    private final Ring ring;
    private final Outbox outbox;
    private final Observer observer;
    private final ReplicaState state;
    private int rangeCursor;
    private byte @Nullable [] nextKey;

    public Scrubber(Identity self, Settings settings, Ring ring, Outbox outbox, Observer observer, ReplicaState state) {
        this.self = self;
        this.settings = settings;
        this.ring = ring;
        this.outbox = outbox;
        this.observer = observer;
        this.state = state;
    }

    public void scrubNextChunk() {
        List<RangeState> ranges = state.getRanges();
        if (ranges.isEmpty()) {
            return;
        }
        RangeState range = ranges.get(rangeCursor % ranges.size());
        byte[] firstKey = Keys.getTokenStart(ring.getRanges().getFirstToken(range.getIndex()));
        byte[] endKey = Keys.getTokenEnd(ring.getRanges().getLastToken(range.getIndex()));
        boolean isResuming = nextKey != null && ring.getRange(Keys.getToken(nextKey)) == range.getIndex();
        Span span = new Span(
                isResuming ? requireNonNull(nextKey) : firstKey, endKey, false, Span.UNLIMITED, settings.chunkBytes());
        readDigests(range, span, digests -> {
            nextKey = digests == null || Arrays.equals(digests.endKey(), endKey) ? null : digests.endKey();
            rangeCursor = nextKey == null ? (rangeCursor + 1) % Math.max(1, ranges.size()) : rangeCursor;
            if (digests != null) {
                Shards shards = ring.getShards(range.getIndex());
                outbox.sendToVoters(shards, shards.getFullMask() & ~shards.getBit(self.getNodeId()), digests);
            }
        });
    }

    public void onScrub(Address sender, RangeState range, Scrub theirs) {
        // Rows beyond this limit are not compared here, but when this replica scrubs the range.
        Span span = new Span(theirs.startKey(), theirs.endKey(), false, Span.UNLIMITED, 2 * settings.chunkBytes());
        readDigests(range, span, ours -> {
            if (ours != null && Arrays.equals(ours.endKey(), theirs.endKey())) {
                compare(sender.nodeId(), ours, theirs);
            }
        });
    }

    private void compare(int peerNodeId, Scrub ours, Scrub theirs) {
        Long2ObjectMap<Scrub.TokenDigest> ourTokens = indexByToken(ours);
        Long2ObjectMap<Scrub.TokenDigest> theirTokens = indexByToken(theirs);
        LongSet tokens = new LongOpenHashSet(ourTokens.keySet());
        tokens.addAll(theirTokens.keySet());
        for (long token : tokens) {
            Scrub.TokenDigest our = ourTokens.getOrDefault(token, createEmptyDigest(ours, token));
            Scrub.TokenDigest their = theirTokens.getOrDefault(token, createEmptyDigest(theirs, token));
            if (our.label() != null && our.label().equals(their.label())) {
                observer.countEvent(Event.SCRUB_COMPARED);
                if (our.checksum() != their.checksum()) {
                    observer.onReplicasDiffer(ours.range(), token, peerNodeId);
                }
            }
        }
    }

    /** The result ends where the read did. It is null if the replica is not current or its watermark moved. */
    private void readDigests(RangeState range, Span span, Consumer<@Nullable Scrub> consumer) {
        Bound watermark = range.getWatermark();
        Long2ObjectMap<Timestamp> frontiersBefore = getFrontiers(range);
        state.readRows(range, List.of(span), pages -> {
            if (pages == null || !range.getWatermark().equals(watermark)) {
                consumer.accept(null);
                return;
            }
            Page page = pages.getFirst();
            Long2ObjectMap<CRC32C> checksums = new Long2ObjectLinkedOpenHashMap<>();
            getFrontiers(range).keySet().forEach(token -> checksums.put(token, new CRC32C()));
            for (Row row : page.rows()) {
                CRC32C checksum = checksums.computeIfAbsent(Keys.getToken(row.key()), _ -> new CRC32C());
                checksum.update(row.key());
                checksum.update(row.value());
            }
            List<Scrub.TokenDigest> tokens = new ArrayList<>(checksums.size());
            checksums.forEach((token, checksum) -> {
                Timestamp label = state.getFrontier(range, token);
                boolean isUnchanged = label.equals(
                        frontiersBefore.getOrDefault(token, Timestamp.createBound(watermark.getMicros(token))));
                tokens.add(new Scrub.TokenDigest(token, isUnchanged ? label : null, checksum.getValue()));
            });
            byte[] endKey =
                    page.isTruncated() ? Keys.getSuccessor(page.rows().getLast().key()) : requireNonNull(span.end());
            consumer.accept(new Scrub(range.getIndex(), span.start(), endKey, watermark, tokens));
        });
    }

    private Long2ObjectMap<Timestamp> getFrontiers(RangeState range) {
        Long2ObjectMap<Timestamp> frontiers = new Long2ObjectOpenHashMap<>();
        range.findActiveTokens(Long.MIN_VALUE, Long.MAX_VALUE)
                .forEach(token -> frontiers.put(token, state.getFrontier(range, token)));
        return frontiers;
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
