package io.rondo.feed;

import io.rondo.archive.catalog.Catalog;
import io.rondo.archive.catalog.LogFollower;
import io.rondo.archive.catalog.LogView;
import io.rondo.archive.format.Archive;
import io.rondo.archive.restore.PlanReader;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.register.RegisterRows;
import io.rondo.membership.state.ClusterStateCodec;
import io.rondo.protocol.archive.LogEntry;
import io.rondo.protocol.ring.ArchiveConfig;
import io.rondo.protocol.txn.Timestamp;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The rows of the metadata {@code range}, with the schema as of the cluster time {@code micros}. A {@link SchemaLog} starts from them. */
record MetadataSnapshot(int range, long micros, NavigableMap<byte[], byte[]> rows) {
    /** {@code micros} must be restorable for the metadata range. */
    static MetadataSnapshot read(Archive archive, Catalog catalog, long micros)
            throws IOException, InterruptedException {
        int range = archive.getRanges().getMetadataRange();
        return new MetadataSnapshot(
                range, micros, PlanReader.readRows(archive, catalog.createPlan(range, micros), micros));
    }

    /**
     * The cluster time at which a feed starts if this is the archive's first base copy. The logs of the ranges begin at slightly different times, so
     * it waits for the last of them, but not beyond a change of the schema, which may enable a feed.
     */
    long findFeedStartMicros(Catalog catalog, LogFollower follower) throws IOException {
        ArchiveConfig config = ClusterStateCodec.decode(RegisterRows.readValue(RegisterName.CLUSTER, rows))
                .topology()
                .archive();
        long startMicros = Math.max(config == null ? 0 : config.startMicros(), catalog.findLogStartMicros(range));
        long commonMicros =
                IntStream.range(0, range).mapToLong(catalog::findLogStartMicros).reduce(startMicros, Math::max);
        return follower.createView(startMicros).readRange(range, startMicros, micros).stream()
                .filter(entry -> RegisterRows.findFirstVersion(RegisterName.SCHEMA, entry.writes())
                        .isPresent())
                .mapToLong(entry -> Timestamp.toClusterMicros(entry.timestamp().micros()))
                .reduce(Math.min(commonMicros, micros), Math::min);
    }

    /** The snapshot of the earlier time {@code targetMicros}. Empty if the log in between or the revisions of the schema are incomplete. */
    Optional<MetadataSnapshot> tryRewind(LogFollower follower, long targetMicros) throws IOException {
        LogView log = follower.createView(targetMicros);
        if (log.getCoverage(range).endMicros() < micros) {
            return Optional.empty();
        }
        List<LogEntry> entries = log.readRange(range, targetMicros, micros);
        OptionalLong firstVersion = RegisterRows.findFirstVersion(
                RegisterName.SCHEMA,
                entries.stream().flatMap(entry -> entry.writes().stream()).toList());
        NavigableMap<byte[], byte[]> earlierRows = new TreeMap<>(rows);
        return firstVersion.isEmpty()
                        || RegisterRows.removeVersionsFrom(RegisterName.SCHEMA, firstVersion.getAsLong(), earlierRows)
                ? Optional.of(new MetadataSnapshot(range, targetMicros, earlierRows))
                : Optional.empty();
    }
}
