package io.rondo.server.disk;

import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The highest {@link Progress} that this node has seen in each peer's frames. Thread-safe. */
public final class Observations {
    private static final Logger LOGGER = LoggerFactory.getLogger(Observations.class);

    private record Contents(Map<Integer, Progress> peers) {}

    private final Path file;
    private final Map<Integer, Progress> peers;
    private Map<Integer, Progress> savedPeers;

    private Observations(Path file, Map<Integer, Progress> savedPeers) {
        this.file = file;
        this.savedPeers = savedPeers;
        peers = new ConcurrentHashMap<>(savedPeers);
    }

    static Observations load(Path file) throws IOException {
        if (DurableFiles.exists(file)) {
            try {
                return new Observations(
                        file, RecordFile.read(file, Contents.class).peers());
            } catch (InvalidDiskException e) {
                LOGGER.warn("Discarding the observations of peers: {}", e.getMessage());
            }
        }
        return new Observations(file, Map.of());
    }

    public Progress get(int nodeId) {
        return peers.getOrDefault(nodeId, Progress.NONE);
    }

    public void record(int nodeId, Progress progress) {
        if (isAfter(progress, get(nodeId))) {
            peers.merge(nodeId, progress, (previous, next) -> isAfter(next, previous) ? next : previous);
        }
    }

    /** Writes the observations if they have changed, so that they outlive a restart of the whole cluster. */
    public synchronized void save() throws IOException {
        Map<Integer, Progress> currentPeers = Map.copyOf(peers);
        if (!currentPeers.equals(savedPeers)) {
            RecordFile.write(file, new Contents(currentPeers));
            savedPeers = currentPeers;
        }
    }

    private static boolean isAfter(Progress next, Progress previous) {
        return next.runId() == previous.runId()
                ? next.journalOffset() > previous.journalOffset()
                : next.incarnation() > previous.incarnation();
    }
}
