package io.rondo.simulator.disk;

import io.rondo.simulator.core.SeededRandom;
import io.rondo.storage.journal.JournalDirectory;
import io.rondo.storage.journal.JournalFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The files of a journal. */
public final class SimulatedDirectory implements JournalDirectory {
    /** The error of a sync on a failed disk. */
    public static final class InjectedFailure extends IOException {
        private static final long serialVersionUID = 1;
    }

    private final Map<String, SimulatedFile> files = new TreeMap<>();
    private final Map<String, SimulatedFile> unsyncedDeletions = new TreeMap<>();
    private boolean isFailed;

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public JournalFile createFile(String name, int sizeBytes) {
        return putFile(name, new byte[sizeBytes]);
    }

    @Override
    public JournalFile openFile(String name) throws IOException {
        return getFile(name);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        unsyncedDeletions.put(name, getFile(name));
        files.remove(name);
    }

    @Override
    public byte[] readFile(String name) throws IOException {
        return getFile(name).copyBytes();
    }

    @Override
    public void replaceFile(String name, byte[] contents) {
        putFile(name, contents.clone());
    }

    /** While {@code isFailed}, every sync of a file throws. */
    public void setFailed(boolean isFailed) {
        this.isFailed = isFailed;
    }

    /** Undoes unsynced changes: all writes unless {@code mayKeepWrites}, otherwise a random part of them. */
    public void losePower(SeededRandom random, boolean mayKeepWrites) {
        unsyncedDeletions.forEach((name, file) -> {
            if (random.nextBoolean()) {
                files.put(name, file);
            }
        });
        unsyncedDeletions.clear();
        files.values().forEach(file -> file.losePower(random, mayKeepWrites));
    }

    SimulatedDirectory createCopy() {
        SimulatedDirectory copy = new SimulatedDirectory();
        files.forEach((name, file) -> copy.putFile(name, file.copyBytes()));
        return copy;
    }

    private SimulatedFile putFile(String name, byte[] contents) {
        SimulatedFile file = new SimulatedFile(contents, () -> isFailed);
        files.put(name, file);
        unsyncedDeletions.clear();
        return file;
    }

    private SimulatedFile getFile(String name) throws IOException {
        SimulatedFile file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }
}
