package io.rondo.cql.index;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * What a command declares for the maintenance of indexes.
 *
 * @param keys the rows and unique entries to read. A key that is only a token declares that token, for entries that are written blindly.
 */
record Declaration(List<byte[]> keys) {
    /** The key to declare in order to write or delete the entry at {@code entryKey}. */
    static byte[] getDeclaredKey(IndexLayout layout, byte[] entryKey) {
        return layout.getIndex().isUnique() ? entryKey : Keys.getTokenStart(Keys.getToken(entryKey));
    }

    static boolean isToken(byte[] key) {
        return key.length == Keys.TOKEN_LENGTH;
    }

    static Declaration read(ByteReader reader) {
        return new Declaration(reader.readList(ByteReader::readBytes));
    }

    void write(ByteWriter writer) {
        writer.writeByteArrays(keys);
    }

    Declaration withKeys(Collection<byte[]> otherKeys) {
        SortedSet<byte[]> allKeys = new TreeSet<>(Keys.ORDER);
        allKeys.addAll(keys);
        allKeys.addAll(otherKeys);
        return new Declaration(List.copyOf(allKeys));
    }

    /** {@code firstTokens}, followed by the other tokens of this declaration. */
    long[] extendTokens(long... firstTokens) {
        LongSet tokens = new LongLinkedOpenHashSet(firstTokens);
        keys.forEach(key -> tokens.add(Keys.getToken(key)));
        return tokens.toLongArray();
    }

    List<Span> createSpans() {
        return keys.stream().filter(key -> !isToken(key)).map(Span::ofKey).toList();
    }
}
