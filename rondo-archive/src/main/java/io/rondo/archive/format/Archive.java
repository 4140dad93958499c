package io.rondo.archive.format;

import io.rondo.archive.block.BlockCodec;
import io.rondo.archive.block.EncryptionKey;
import io.rondo.archive.store.MissingObjectException;
import io.rondo.archive.store.ObjectStore;
import io.rondo.archive.store.ObjectStores;
import io.rondo.protocol.ring.Ranges;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The archive of one cluster at one location. Thread-safe. */
public final class Archive implements AutoCloseable {
    private static final int DELETION_PARALLELISM = 16;

    private final ObjectStore store;
    private final BlockCodec codec;
    private final Descriptor descriptor;

    private Archive(ObjectStore store, @Nullable EncryptionKey key, UUID clusterId, Ranges ranges) {
        this.store = store;
        this.codec = new BlockCodec(key);
        this.descriptor = new Descriptor(clusterId, ranges, key == null ? "" : key.getId());
    }

    /**
     * Does not access the store, so that a node can fill its spool during an outage.
     *
     * @param keyFile empty for no encryption
     */
    public static Archive openForCluster(String location, String keyFile, UUID clusterId, Ranges ranges)
            throws IOException {
        EncryptionKey key = readKey(keyFile);
        return new Archive(openStore(location), key, clusterId, ranges);
    }

    /** Opens the archive of whichever cluster has written {@code location}. */
    public static Archive openExisting(String location, String keyFile) throws IOException {
        EncryptionKey key = readKey(keyFile);
        ObjectStore store = openStore(location);
        try {
            Descriptor stored = readDescriptor(store);
            Archive archive = new Archive(store, key, stored.clusterId(), stored.ranges());
            archive.checkMatch(stored);
            return archive;
        } catch (IOException e) {
            store.close();
            throw e;
        }
    }

    /** Creates the archive, unless the location has it already. */
    public void createIfAbsent() throws IOException {
        try {
            checkMatch(Descriptor.read(store));
        } catch (MissingObjectException e) {
            if (!store.list(SegmentKey.PREFIX).isEmpty()
                    || !store.list(BaseKey.PREFIX).isEmpty()) {
                throw new IOException(
                        "%s has objects under %s or %s, but no descriptor; choose another location"
                                .formatted(store.formatLocation(""), SegmentKey.PREFIX, BaseKey.PREFIX),
                        e);
            }
            descriptor.write(store);
        }
    }

    /** Fails unless the location has this archive. A shared directory that is not mounted would otherwise accept every write. */
    public void checkPresence() throws IOException {
        checkMatch(readDescriptor(store));
    }

    public void uploadFile(String key, Path file) throws IOException {
        checkPresence();
        store.put(key, file);
    }

    /** The segments whose keys start with {@code prefix}. */
    public Map<SegmentKey, ObjectStore.StoredObject> listSegments(String prefix) throws IOException {
        Map<SegmentKey, ObjectStore.StoredObject> objects = new HashMap<>();
        for (ObjectStore.StoredObject object : store.list(prefix)) {
            SegmentKey.tryParse(object.key()).ifPresent(key -> objects.put(key, object));
        }
        return objects;
    }

    /** Deletes the segments of each stream in the order of {@code keys}, and all else in any order. */
    public void deleteObjects(List<String> keys) throws IOException {
        Collection<List<String>> sequences = keys.stream()
                .collect(Collectors.groupingBy(
                        key -> SegmentKey.tryParse(key).map(SegmentKey::stream).orElse(key)))
                .values();
        Optional<IOException> failure = sequences.stream()
                .gather(Gatherers.mapConcurrent(DELETION_PARALLELISM, this::tryDeleteInOrder))
                .flatMap(Optional::stream)
                .findFirst();
        if (failure.isPresent()) {
            throw failure.get();
        }
    }

    public ObjectStore getStore() {
        return store;
    }

    public BlockCodec getCodec() {
        return codec;
    }

    public UUID getClusterId() {
        return descriptor.clusterId();
    }

    public Ranges getRanges() {
        return descriptor.ranges();
    }

    @Override
    public void close() {
        store.close();
    }

    private Optional<IOException> tryDeleteInOrder(List<String> keys) {
        try {
            for (String key : keys) {
                store.delete(key);
            }
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(e);
        }
    }

    private void checkMatch(Descriptor stored) throws IOException {
        String location = store.formatLocation("");
        if (!stored.clusterId().equals(descriptor.clusterId())) {
            throw new IOException("%s has the archive of another cluster, %s; choose another location"
                    .formatted(location, stored.clusterId()));
        } else if (stored.keyId().isEmpty() && !descriptor.keyId().isEmpty()) {
            throw new IOException("the archive at " + location + " is not encrypted; omit --key-file");
        } else if (!stored.keyId().equals(descriptor.keyId())) {
            throw new IOException("the archive at %s is encrypted%s; pass its key with --key-file"
                    .formatted(location, descriptor.keyId().isEmpty() ? "" : " with another key"));
        }
    }

    private static Descriptor readDescriptor(ObjectStore store) throws IOException {
        try {
            return Descriptor.read(store);
        } catch (MissingObjectException e) {
            throw new IOException(
                    e.getMessage() + ": the location has no archive, or this machine does not share it", e);
        }
    }

    private static ObjectStore openStore(String location) throws IOException {
        try {
            return ObjectStores.open(location);
        } catch (IllegalArgumentException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static @Nullable EncryptionKey readKey(String keyFile) throws IOException {
        try {
            return keyFile.isEmpty() ? null : EncryptionKey.readFile(Path.of(keyFile));
        } catch (FileSystemException e) {
            throw new IOException("key file " + keyFile + " is missing or unreadable", e);
        }
    }
}
