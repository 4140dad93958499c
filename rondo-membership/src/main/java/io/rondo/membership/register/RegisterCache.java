package io.rondo.membership.register;

import io.rondo.membership.message.Revision;
import io.rondo.membership.runtime.Files;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.codec.Wire;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The durable copy of a register at one node. It holds only committed values. */
public final class RegisterCache {
    public static final int MAX_VALUE_BYTES = 16 << 20;

    static final Register.Value EMPTY = new Register.Value(0, new byte[0]);
    private static final int MAX_HISTORY_LENGTH = 64;

    private final Files files;
    private final String fileName;
    private final List<Consumer<Register.Value>> listeners = new CopyOnWriteArrayList<>();
    /** Contiguous patches that end at the cached version, for peers that are a little behind. */
    private final ArrayDeque<Revision> history = new ArrayDeque<>();

    private volatile Register.Value value;

    RegisterCache(Files files, RegisterName name) {
        this.files = files;
        this.fileName = name.name().toLowerCase(Locale.ROOT);
        Register.Value stored =
                files.read(fileName, buffer -> new Register.Value(buffer.readLong(), Wire.readBytes(buffer)));
        this.value = stored == null ? EMPTY : stored;
    }

    static Revision createSnapshot(Register.Value value) {
        return new Revision(0, value.version(), Patch.create(EMPTY.bytes(), value.bytes()));
    }

    /** Thread-safe. */
    public Register.Value getValue() {
        return value;
    }

    /** Thread-safe. The listener runs on the membership thread, once the value is durable. */
    public void addListener(Consumer<Register.Value> listener) {
        listeners.add(listener);
    }

    /** Durably forgets the value. Only a node that is in no cluster may do so. */
    void discardValue() {
        if (value.version() > 0) {
            publish(EMPTY);
        }
    }

    /** Applies those of {@code revisions} that continue the cached value. */
    void advance(List<Revision> revisions) {
        Register.Value newest = value;
        List<Revision> patches = new ArrayList<>();
        for (Revision revision : revisions) {
            byte[] bytes = applyRevision(newest, revision);
            if (bytes != null) {
                patches.add(
                        revision.baseVersion() == newest.version()
                                ? revision
                                : new Revision(
                                        newest.version(), revision.version(), Patch.create(newest.bytes(), bytes)));
                newest = new Register.Value(revision.version(), bytes);
            }
        }
        if (!patches.isEmpty()) {
            history.addAll(patches);
            trimHistory(newest.bytes().length);
            publish(newest);
        }
    }

    /** The value that {@link #advance} would store in a cache that holds {@code base}. */
    static Register.Value computeValueAfter(Register.Value base, List<Revision> revisions) {
        Register.Value newest = base;
        for (Revision revision : revisions) {
            byte[] bytes = applyRevision(newest, revision);
            newest = bytes == null ? newest : new Register.Value(revision.version(), bytes);
        }
        return newest;
    }

    /** What a peer at {@code version} needs: patches if the history has them, otherwise the whole value. */
    List<Revision> getRevisionsAfter(long version) {
        if (version >= value.version()) {
            return List.of();
        }
        List<Revision> patches = history.stream()
                .dropWhile(revision -> revision.baseVersion() != version)
                .toList();
        return patches.isEmpty() ? List.of(createSnapshot(value)) : patches;
    }

    private static byte @Nullable [] applyRevision(Register.Value base, Revision revision) {
        if (revision.version() <= base.version()) {
            return null;
        }
        if (revision.isSnapshot()) {
            return Patch.apply(EMPTY.bytes(), revision.patch());
        }
        return revision.baseVersion() == base.version() ? Patch.apply(base.bytes(), revision.patch()) : null;
    }

    /** Patches that add up to more than the value are of no use. */
    private void trimHistory(int valueLength) {
        long byteCount =
                history.stream().mapToLong(revision -> revision.patch().length).sum();
        while (history.size() > MAX_HISTORY_LENGTH || byteCount > valueLength) {
            byteCount -= history.remove().patch().length;
        }
    }

    private void publish(Register.Value newValue) {
        files.write(fileName, buffer -> Wire.writeBytes(buffer.writeLong(newValue.version()), newValue.bytes()));
        value = newValue;
        listeners.forEach(listener -> listener.accept(newValue));
    }
}
