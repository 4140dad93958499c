package io.rondo.protocol.scrub;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.message.Scrub;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.RowFilter;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads the checksums of rows while writes continue. A token that is written during the read gets no label. */
final class DigestReader {
    private static final class PendingRead {
        final LongSet writtenTokens = new LongOpenHashSet();
    }

    private final ReplicaState state;
    private final List<PendingRead> pendingReads = new ArrayList<>();

    DigestReader(ReplicaState state) {
        this.state = state;
    }

    void onApplied(long token) {
        for (int index = 0; index < pendingReads.size(); index++) {
            pendingReads.get(index).writtenTokens.add(token);
        }
    }

    int getPendingCount() {
        return pendingReads.size();
    }

    /** The result ends where the read did. It is null if the rows are damaged or not current. {@code filters} is called at the instant of the read. */
    void readDigests(
            RangeState range,
            Span span,
            int targetBytes,
            Supplier<RowFilter> filters,
            Consumer<@Nullable Scrub> consumer) {
        PendingRead read = new PendingRead();
        pendingReads.add(read);
        state.getRows(range).readPage(span, targetBytes, page -> {
            pendingReads.remove(read);
            consumer.accept(page == null ? null : createDigests(range, span, page, filters.get(), read.writtenTokens));
        });
    }

    private Scrub createDigests(RangeState range, Span span, Page page, RowFilter filter, LongSet writtenTokens) {
        byte[] endKey = page.getEndKey(requireNonNull(span.end()));
        Long2ObjectMap<CRC32C> checksums = new Long2ObjectLinkedOpenHashMap<>();
        range.findActiveTokens(span.getFirstToken(), Keys.getToken(endKey))
                .longStream()
                .forEach(token -> checksums.put(token, new CRC32C()));
        // A token that was written during the read may be absent from the page, and already evicted.
        writtenTokens
                .longStream()
                .filter(token -> span.getFirstToken() <= token && token <= Keys.getToken(endKey))
                .forEach(token -> checksums.put(token, new CRC32C()));
        for (Row row : filter.filterRows(page.rows())) {
            CRC32C checksum = checksums.computeIfAbsent(Keys.getToken(row.key()), _ -> new CRC32C());
            checksum.update(row.key());
            checksum.update(row.value());
        }
        List<Scrub.TokenDigest> tokens = new ArrayList<>(checksums.size());
        checksums.forEach((token, checksum) -> tokens.add(new Scrub.TokenDigest(
                token, writtenTokens.contains(token) ? null : state.getFrontier(range, token), checksum.getValue())));
        return new Scrub(range.getIndex(), span.start(), endKey, range.getWatermark(), tokens);
    }
}
