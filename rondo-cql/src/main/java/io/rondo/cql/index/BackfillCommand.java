package io.rondo.cql.index;

import io.rondo.cql.command.ReclaimCommand;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Writes the entries of rows that a build has scanned, without reading or blocking those rows. If a row has changed since, its writer has
 * written its new entry, so this command replaces none that is live. It returns those that differ, for a {@link RepairCommand}.
 */
public record BackfillCommand(List<Entry> entries) implements Command {
    static BackfillCommand read(ByteReader reader) {
        return new BackfillCommand(
                reader.readList(input -> new Entry(input.readBytes(), input.readBytes(), new byte[0])));
    }

    @Override
    public byte[] encode() {
        return new ByteWriter()
                .writeByte(IndexCommands.BACKFILL)
                .writeList(
                        entries,
                        (writer, entry) -> writer.writeBytes(entry.key()).writeBytes(entry.value()))
                .toArray();
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        BitSet conflicts = new BitSet();
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            byte[] stored = workspace.get(entry.key());
            if (stored == null || ReclaimCommand.isExpiredRow(stored, timestampMicros, workspace.getClockGaps())) {
                workspace.write(new Write.Put(entry.key(), entry.value()));
            } else if (!Arrays.equals(stored, entry.value())) {
                conflicts.set(index);
            }
        }
        return conflicts.toByteArray();
    }

    /** The entries that {@code result} reports as different from the stored ones. */
    public List<EntryReference> decodeConflicts(byte[] result) {
        return BitSet.valueOf(result).stream()
                .mapToObj(index -> entries.get(index).toReference())
                .toList();
    }

    @Override
    public long[] getTokens() {
        return entries.stream()
                .mapToLong(entry -> Keys.getToken(entry.key()))
                .distinct()
                .toArray();
    }

    @Override
    public List<Span> getReads() {
        List<Span> reads = new ArrayList<>(entries.size());
        entries.forEach(entry -> reads.add(Span.ofKey(entry.key())));
        Span.sortAndDeduplicate(reads);
        return reads;
    }

    @Override
    public boolean addsData() {
        return true;
    }
}
