package io.rondo.membership.rollback;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.host.Journal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * An engine's journal that also stores the {@link Progress} of the peers whose messages the engine has received. That
 * record precedes the engine's next one, so it is as durable as everything that rests on the messages, and costs no sync.
 * Confined to its event loop, except for the methods that {@link Observations} calls.
 */
public final class ObservingJournal implements Journal {
    private static final class Peer {
        private final int nodeId;
        private volatile Progress progress = Progress.NONE;
        private volatile int minIncarnation;
        private long recordPosition = Long.MAX_VALUE;
        private boolean isDirty;

        Peer(int nodeId) {
            this.nodeId = nodeId;
        }
    }

    private final Journal journal;
    private final Runnable syncListener;
    private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
    private final List<Peer> dirtyPeers = new ArrayList<>();
    private final RecordWriter dirtyPeerWriter = this::writeDirtyPeers;
    private long reportedSyncedPosition;

    /**
     * Reads the stored observations, which blocks on the disk.
     *
     * @param syncListener runs on the event loop after a sync, before the engine can act on it
     */
    public ObservingJournal(Journal journal, Runnable syncListener) {
        this.journal = journal;
        this.syncListener = syncListener;
        journal.replay((position, record) -> {
            if (isObservation(record)) {
                readPeers(position, record.skipBytes(1));
            }
        });
    }

    /** Records the {@code progress} that came with a message, and returns whether the engine may receive the message. */
    public boolean admitMessage(int senderNodeId, Progress progress) {
        Peer peer = getOrCreatePeer(senderNodeId);
        if (progress.isAfter(peer.progress)) {
            peer.progress = progress;
            markDirty(peer);
        }
        // Read after the write, so that a concurrent handshake either reports the progress or rejects the message.
        return progress.incarnation() >= peer.minIncarnation;
    }

    Progress getProgress(int nodeId) {
        return getOrCreatePeer(nodeId).progress;
    }

    void rejectEarlierRuns(int nodeId, int incarnation) {
        getOrCreatePeer(nodeId).minIncarnation = incarnation;
    }

    @Override
    public void replay(RecordReader reader) {
        journal.replay((position, record) -> {
            if (!isObservation(record)) {
                reader.readRecord(position, record);
            }
        });
    }

    @Override
    public long append(RecordWriter writer) {
        appendDirtyPeers();
        return journal.append(writer);
    }

    @Override
    public long getSyncedPosition() {
        long position = journal.getSyncedPosition();
        if (position != reportedSyncedPosition) {
            reportedSyncedPosition = position;
            syncListener.run();
        }
        return position;
    }

    @Override
    public void release(long position) {
        peers.values().stream().filter(peer -> peer.recordPosition < position).forEach(this::markDirty);
        appendDirtyPeers();
        journal.release(position);
    }

    @Override
    public long getEndPosition() {
        return journal.getEndPosition();
    }

    @Override
    public long append(Attachment attachment, LongFunction<RecordWriter> writerFactory) {
        appendDirtyPeers();
        return journal.append(attachment, writerFactory);
    }

    @Override
    public Object readAttachment(long position, long attachmentId, Function<ByteReader, Object> decoder) {
        return journal.readAttachment(position, attachmentId, decoder);
    }

    @Override
    public boolean hasSpace() {
        return journal.hasSpace();
    }

    @Override
    public boolean isShared() {
        return journal.isShared();
    }

    @Override
    public long getAppendedBytes() {
        return journal.getAppendedBytes();
    }

    @Override
    public long getUnsyncedBytes() {
        return journal.getUnsyncedBytes();
    }

    @Override
    public long getNodeBytes() {
        return journal.getNodeBytes();
    }

    @Override
    public void requestSync() {
        journal.requestSync();
    }

    @Override
    public void addBoundary(long position) {
        journal.addBoundary(position);
    }

    @Override
    public <T> void read(long[] positions, int byteLimit, RecordDecoder<T> decoder, Consumer<List<T>> callback) {
        journal.read(positions, byteLimit, decoder, callback);
    }

    private static boolean isObservation(ByteBuf record) {
        return record.getByte(record.readerIndex()) == HOST_RECORD_TYPE;
    }

    private Peer getOrCreatePeer(int nodeId) {
        Peer peer = peers.get(nodeId);
        return peer != null ? peer : peers.computeIfAbsent(nodeId, Peer::new);
    }

    private void markDirty(Peer peer) {
        if (!peer.isDirty) {
            peer.isDirty = true;
            dirtyPeers.add(peer);
        }
    }

    private void appendDirtyPeers() {
        if (!dirtyPeers.isEmpty()) {
            long position = journal.append(dirtyPeerWriter);
            for (Peer peer : dirtyPeers) {
                peer.recordPosition = position;
                peer.isDirty = false;
            }
            dirtyPeers.clear();
        }
    }

    private void writeDirtyPeers(ByteBuf buffer) {
        buffer.writeByte(HOST_RECORD_TYPE);
        for (Peer peer : dirtyPeers) {
            Progress progress = peer.progress;
            Wire.writeVarint(buffer, peer.nodeId);
            Wire.writeVarint(buffer, progress.incarnation());
            Wire.writeVarint(buffer.writeLong(progress.runId()), progress.journalOffset());
        }
    }

    private void readPeers(long position, ByteBuf buffer) {
        while (buffer.isReadable()) {
            Peer peer = getOrCreatePeer(Wire.readIntVarint(buffer));
            peer.progress = new Progress(Wire.readIntVarint(buffer), buffer.readLong(), Wire.readVarint(buffer));
            peer.recordPosition = position;
        }
    }
}
