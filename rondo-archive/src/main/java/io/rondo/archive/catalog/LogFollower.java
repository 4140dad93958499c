package io.rondo.archive.catalog;

import io.rondo.archive.format.Archive;
import io.rondo.archive.format.SegmentKey;
import io.rondo.archive.store.ObjectStore;
import io.rondo.archive.store.ParallelRequests;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Lists the log of an archive repeatedly, mostly only after the last known segment of each stream. Not thread-safe. */
public final class LogFollower {
    /**
     * A merged segment sorts before its later inputs, so only a full listing finds it. The inputs remain for at least twice this long.
     */
    private static final Duration FULL_LISTING_INTERVAL = Duration.ofSeconds(30);

    private final Archive archive;
    private final CatalogLoader loader;
    private final Map<SegmentKey, ObjectStore.StoredObject> objects = new HashMap<>();
    private final Map<String, String> lastKeysByPrefix = new HashMap<>();
    private long fullListingNanos = System.nanoTime();

    public LogFollower(Archive archive, CatalogLoader loader) {
        this.archive = archive;
        this.loader = loader;
    }

    /** Replaces the known segments with those of a listing of the whole log. */
    public void listAllSegments() throws IOException {
        long startNanos = System.nanoTime();
        archive.checkPresence();
        List<ObjectStore.StoredObject> listed = archive.getStore().list(SegmentKey.PREFIX);
        objects.clear();
        lastKeysByPrefix.clear();
        listed.forEach(this::addObject);
        fullListingNanos = startNanos + FULL_LISTING_INTERVAL.toNanos();
    }

    /** Returns false if the known segments have not changed. */
    public boolean listNewSegments() throws IOException {
        if (System.nanoTime() - fullListingNanos >= 0) {
            listAllSegments();
            return true;
        }
        archive.checkPresence();
        ObjectStore store = archive.getStore();
        int previousCount = objects.size();
        ParallelRequests.sendAll(
                        store.listPrefixes(SegmentKey.PREFIX),
                        prefix -> store.list(prefix, lastKeysByPrefix.getOrDefault(prefix, "")))
                .forEach(listed -> listed.forEach(this::addObject));
        return objects.size() > previousCount;
    }

    /** The known segments, from the cluster time {@code fromMicros} on. */
    public LogView createView(long fromMicros) throws IOException {
        return loader.loadLog(objects, fromMicros);
    }

    /** The objects of one stream must come in key order. */
    private void addObject(ObjectStore.StoredObject object) {
        SegmentKey.tryParse(object.key()).ifPresent(key -> {
            objects.put(key, object);
            lastKeysByPrefix.put(SegmentKey.PREFIX + key.stream() + "/", object.key());
        });
    }
}
