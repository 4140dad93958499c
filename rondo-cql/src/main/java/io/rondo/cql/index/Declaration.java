package io.rondo.cql.index;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * What a command declares for the maintenance of indexes.
 *
 * @param keys the keys to read: table rows, unique entries, and the {@link InsertHold} of each value whose entries it may write
 * @param obeysHolds whether a hold makes the command change nothing
 */
record Declaration(List<byte[]> keys, boolean obeysHolds) {
    /** The keys to declare in order to write or delete the entry at {@code entryKey}. */
    static List<byte[]> listKeys(IndexLayout layout, byte[] entryKey) {
        byte[] holdKey = InsertHold.getKey(entryKey);
        return layout.getIndex().isUnique() ? List.of(holdKey, entryKey) : List.of(holdKey);
    }

    static Declaration read(ByteReader reader) {
        return new Declaration(reader.readList(ByteReader::readBytes), reader.readBoolean());
    }

    void write(ByteWriter writer) {
        writer.writeByteArrays(keys).writeBoolean(obeysHolds);
    }

    Declaration withKeys(Collection<byte[]> otherKeys) {
        NavigableSet<byte[]> allKeys = new TreeSet<>(Keys.ORDER);
        allKeys.addAll(keys);
        allKeys.addAll(otherKeys);
        return new Declaration(List.copyOf(allKeys), obeysHolds);
    }

    /** {@code firstTokens}, followed by the other tokens of this declaration. */
    long[] extendTokens(long... firstTokens) {
        LongSet tokens = new LongLinkedOpenHashSet(firstTokens);
        keys.forEach(key -> tokens.add(Keys.getToken(key)));
        return tokens.toLongArray();
    }

    List<Span> createSpans() {
        return keys.stream().map(Span::ofKey).toList();
    }
}
