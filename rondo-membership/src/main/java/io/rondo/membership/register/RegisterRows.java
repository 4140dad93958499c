package io.rondo.membership.register;

import io.rondo.membership.message.Revision;
import io.rondo.membership.state.Encoding;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The registers in a copy of the metadata partition. */
public final class RegisterRows {
    /** No row of the partition itself has this version in its key. */
    private static final long SNAPSHOT_VERSION = Long.MAX_VALUE;

    private RegisterRows() {}

    /** Rows with the whole {@code values}. A copy needs them, because the partition may have only patches of a value that no write has stored. */
    public static List<Row> createSnapshotRows(Function<RegisterName, Register.Value> values) {
        return Stream.of(RegisterName.values())
                .map(name -> new Row(
                        RegisterWrite.createKey(name, SNAPSHOT_VERSION),
                        Encoding.encode(RegisterCache.createSnapshot(values.apply(name))::writeTo)))
                .toList();
    }

    /** The lowest version of the register {@code name} that {@code writes} store. */
    public static OptionalLong findFirstVersion(RegisterName name, List<Write> writes) {
        NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
        writes.stream().filter(Write.Put.class::isInstance).forEach(write -> write.applyTo(rows));
        return RegisterWrite.decodeRows(RegisterWrite.createSpanAfter(name, 0).readFrom(rows)).stream()
                .mapToLong(Revision::version)
                .findFirst();
    }

    /** Removes {@code version} and all later ones from {@code rows}. Returns false if the remaining rows lack the preceding version. */
    public static boolean removeVersionsFrom(RegisterName name, long version, NavigableMap<byte[], byte[]> rows) {
        rows.subMap(RegisterWrite.createKey(name, version), true, RegisterWrite.createKey(name, SNAPSHOT_VERSION), true)
                .clear();
        return readValue(name, rows).version() == version - 1;
    }

    /** The newest value in {@code rows}, which are those of the partition and the earlier result of {@link #createSnapshotRows}. */
    public static Register.Value readValue(RegisterName name, NavigableMap<byte[], byte[]> rows) {
        return RegisterCache.computeValueAfter(
                RegisterCache.EMPTY,
                Stream.of(
                                Span.ofKey(RegisterWrite.createKey(name, SNAPSHOT_VERSION)),
                                RegisterWrite.createSpanAfter(name, 0))
                        .flatMap(span -> RegisterWrite.decodeRows(span.readFrom(rows)).stream())
                        .toList());
    }
}
