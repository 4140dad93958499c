package io.rondo.archive.catalog;

import static java.util.Objects.requireNonNull;

import io.rondo.archive.format.Archive;
import io.rondo.archive.format.BaseKey;
import io.rondo.archive.format.ObjectIndex;
import io.rondo.archive.format.SegmentKey;
import io.rondo.archive.format.UnreadableObjectException;
import io.rondo.archive.store.ObjectStore;
import io.rondo.archive.store.ParallelRequests;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists an archive. Objects never change, so it reads the index of each segment once. Thread-safe. */
public final class CatalogLoader {
    /** @param segments those of {@code keys} that are readable */
    private record Selection(List<SegmentKey> keys, List<Segment> segments) {}

    private final Archive archive;
    private final Map<String, String> damageByKey = new ConcurrentSkipListMap<>();
    private final Map<String, String> indexDamageByKey = new ConcurrentSkipListMap<>();
    private Map<String, String> reportsByKey = Map.of();
    private Map<SegmentKey, Segment> segmentsByKey = Map.of();

    public CatalogLoader(Archive archive) {
        this.archive = archive;
    }

    /** Leaves the object of {@code failure} out of later catalogs, and returns false if it already was. */
    public boolean excludeObject(UnreadableObjectException failure) {
        return damageByKey.putIfAbsent(failure.getKey(), String.valueOf(failure.getMessage())) == null;
    }

    /** Also leaves out the objects that an {@link ArchiveScrubber} has reported as damaged. */
    public synchronized Catalog loadCatalogWithReports() throws IOException {
        reportsByKey = ArchiveScrubber.readReports(archive);
        return loadCatalog();
    }

    public synchronized Catalog loadCatalog() throws IOException {
        archive.checkPresence();
        List<ObjectStore.StoredObject> baseObjects = archive.getStore().list(BaseKey.PREFIX);
        Map<SegmentKey, ObjectStore.StoredObject> logObjects = archive.listSegments(SegmentKey.PREFIX);
        Selection selection = selectSegments(logObjects);
        List<ObjectStore.StoredObject> objects = Stream.concat(baseObjects.stream(), logObjects.values().stream())
                .toList();
        List<String> problems = listProblems(objects, selection.keys());
        List<Base> bases = assembleBases(baseObjects, problems);
        return new Catalog(archive.getRanges(), selection.segments(), bases, objects, problems);
    }

    synchronized LogView loadLog(Map<SegmentKey, ObjectStore.StoredObject> objects, long fromMicros)
            throws IOException {
        Selection selection = selectSegments(objects);
        return new LogView(
                archive,
                selection.segments(),
                listProblems(objects.values(), selection.keys()),
                findDefectMicros(selection.keys(), selection.segments()),
                fromMicros);
    }

    /** Takes each merged segment in place of its inputs, unless it is damaged and they are still there. */
    private Selection selectSegments(Map<SegmentKey, ObjectStore.StoredObject> objects) throws IOException {
        Set<SegmentKey> candidates = new HashSet<>(objects.keySet());
        while (true) {
            List<SegmentKey> keys = SegmentKey.selectCurrent(candidates);
            List<Segment> segments = loadSegments(keys, objects);
            List<SegmentKey> replaceable = keys.stream()
                    .filter(key -> segments.size() < keys.size()
                            && findDamage(key.toString()) != null
                            && candidates.stream().anyMatch(key::hasInput))
                    .toList();
            if (replaceable.isEmpty()) {
                return new Selection(keys, segments);
            }
            replaceable.forEach(candidates::remove);
        }
    }

    /** A cluster time below which every missing or damaged segment ends, or 0 if none is known. */
    private static long findDefectMicros(List<SegmentKey> keys, List<Segment> segments) {
        Map<SegmentKey, Segment> readable =
                segments.stream().collect(Collectors.toMap(Segment::key, Function.identity()));
        long defectMicros = 0;
        for (int index = 1; index < keys.size(); index++) {
            SegmentKey key = keys.get(index);
            Segment segment = readable.get(key);
            Segment previous = readable.get(keys.get(index - 1));
            if (key.stream().equals(keys.get(index - 1).stream())) {
                if (segment != null && (previous == null || !key.isSuccessorOf(previous.key()))) {
                    // A node samples its clock when it seals a segment, which it does after sealing the predecessors.
                    defectMicros = Math.max(
                            defectMicros, segment.clockSamples().getFirst().clusterMicros());
                } else if (segment == null && previous != null) {
                    defectMicros = Math.max(defectMicros, previous.endMicros() + Catalog.GAP_AGE_MICROS);
                }
            }
        }
        return defectMicros;
    }

    private @Nullable String findDamage(String key) {
        return damageByKey.getOrDefault(key, indexDamageByKey.getOrDefault(key, reportsByKey.get(key)));
    }

    private List<String> listProblems(Collection<ObjectStore.StoredObject> objects, List<SegmentKey> keys) {
        List<String> problems = objects.stream()
                .map(object -> findDamage(object.key()))
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(ArrayList::new));
        addMissingSegments(keys, problems);
        return problems;
    }

    private List<Segment> loadSegments(List<SegmentKey> keys, Map<SegmentKey, ObjectStore.StoredObject> objects)
            throws IOException {
        Map<SegmentKey, Segment> loaded = new HashMap<>(segmentsByKey);
        loaded.keySet().retainAll(objects.keySet());
        List<SegmentKey> newKeys =
                keys.stream().filter(key -> !loaded.containsKey(key)).toList();
        ParallelRequests.sendAll(newKeys, key -> tryLoadSegment(key, requireNonNull(objects.get(key)))).stream()
                .flatMap(Optional::stream)
                .forEach(segment -> loaded.put(segment.key(), segment));
        segmentsByKey = loaded;
        return keys.stream()
                .map(loaded::get)
                .filter(Objects::nonNull)
                .filter(segment -> findDamage(segment.object().key()) == null)
                .toList();
    }

    /** An index that failed is read again in each listing, because an operator may have repaired the object. */
    private Optional<Segment> tryLoadSegment(SegmentKey key, ObjectStore.StoredObject object) throws IOException {
        try {
            ObjectIndex index = ObjectIndex.read(archive, object);
            indexDamageByKey.remove(object.key());
            return Optional.of(Segment.fromIndex(key, object, index));
        } catch (UnreadableObjectException e) {
            indexDamageByKey.put(object.key(), String.valueOf(e.getMessage()));
            return Optional.empty();
        }
    }

    private void addMissingSegments(List<SegmentKey> keys, List<String> problems) {
        for (int index = 1; index < keys.size(); index++) {
            SegmentKey previous = keys.get(index - 1);
            SegmentKey key = keys.get(index);
            if (key.stream().equals(previous.stream()) && key.firstSequence() > previous.lastSequence() + 1) {
                problems.add(describeMissing(
                        new SegmentKey(key.stream(), previous.lastSequence() + 1, key.firstSequence() - 1).toString()));
            }
        }
    }

    private List<Base> assembleBases(List<ObjectStore.StoredObject> objects, List<String> problems) {
        Map<String, ObjectStore.StoredObject> objectsByKey =
                objects.stream().collect(Collectors.toMap(ObjectStore.StoredObject::key, Function.identity()));
        List<Base> bases = new ArrayList<>();
        for (ObjectStore.StoredObject object : objects) {
            BaseKey.tryParse(object.key()).filter(BaseKey::isLast).ifPresent(lastKey -> {
                List<String> partKeys = lastKey.partIndex() == 0 ? List.of(object.key()) : lastKey.listPartKeys();
                partKeys.stream()
                        .filter(key -> !objectsByKey.containsKey(key))
                        .map(this::describeMissing)
                        .forEach(problems::add);
                if (partKeys.stream().allMatch(key -> objectsByKey.containsKey(key) && findDamage(key) == null)) {
                    bases.add(new Base(
                            lastKey.interval(),
                            partKeys.stream()
                                    .map(key -> requireNonNull(objectsByKey.get(key)))
                                    .toList()));
                }
            });
        }
        return bases;
    }

    private String describeMissing(String key) {
        return archive.getStore().formatLocation(key) + " is missing";
    }
}
