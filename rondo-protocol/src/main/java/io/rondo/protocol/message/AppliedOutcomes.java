package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.TokenOutcome;
import io.rondo.protocol.txn.TxnId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Parts that one replica has applied, in a form that another may receive.
 *
 * @param unreplicated the whole outcome for each of {@code parts} that was not replicated when the read of the parts began
 * @param parts in the order of their application
 */
public record AppliedOutcomes(List<StoreOutcome> unreplicated, List<TokenOutcome> parts) {
    public static final AppliedOutcomes NONE = new AppliedOutcomes(List.of(), List.of());

    /** Takes {@code parts} up to the one whose whole outcome brings those to {@code byteLimit}. A small part can have a large whole. */
    public static AppliedOutcomes selectPrefix(
            List<TokenOutcome> parts, Map<TxnId, StoreOutcome> unreplicatedById, int byteLimit) {
        Map<TxnId, StoreOutcome> wholeById = new LinkedHashMap<>();
        long byteCount = 0;
        int partCount = 0;
        while (partCount < parts.size() && byteCount < byteLimit) {
            TokenOutcome part = parts.get(partCount++);
            StoreOutcome whole = unreplicatedById.get(part.id());
            if (whole != null && whole.isSentTo(part.token()) && wholeById.put(whole.id(), whole) == null) {
                byteCount += whole.countBytes();
            }
        }
        return new AppliedOutcomes(List.copyOf(wholeById.values()), List.copyOf(parts.subList(0, partCount)));
    }

    /** The size of the writes and results. */
    public long countBytes() {
        long byteCount =
                unreplicated.stream().mapToLong(StoreOutcome::countBytes).sum();
        for (TokenOutcome part : parts) {
            byteCount += Write.countBytes(part.effect().writes());
            for (byte[] result : part.results()) {
                byteCount += result.length;
            }
        }
        return byteCount;
    }

    /** For each part, the message that conveys it. */
    public List<Outcome> toMessages() {
        Map<TxnId, StoreOutcome> wholeById = new HashMap<>();
        unreplicated.forEach(whole -> wholeById.put(whole.id(), whole));
        return parts.stream()
                .<Outcome>map(part -> {
                    StoreOutcome whole = wholeById.get(part.id());
                    return whole != null && whole.isSentTo(part.token()) ? whole : new Apply(part);
                })
                .toList();
    }

    /** The topology epoch that the receiver needs in order to finish the replication of {@code unreplicated}. */
    public int getEpoch() {
        return unreplicated.stream().mapToInt(StoreOutcome::epoch).max().orElse(0);
    }

    void writeTo(ByteWriter buffer) {
        buffer.writeList(unreplicated, (output, whole) -> whole.writeTo(output));
        buffer.writeList(parts, OutcomeCodec::writePart);
    }

    static AppliedOutcomes readFrom(ByteReader buffer) {
        return new AppliedOutcomes(
                buffer.readList(input -> (StoreOutcome) OutcomeCodec.readOutcome(input)),
                buffer.readList(OutcomeCodec::readPart));
    }
}
