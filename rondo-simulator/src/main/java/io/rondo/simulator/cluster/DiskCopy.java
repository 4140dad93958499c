package io.rondo.simulator.cluster;

import io.rondo.protocol.message.Message;
import io.rondo.simulator.disk.DataDirectory;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A copy of a running node's disk. From the messages and journals alone, it tracks who can know that the copy is outdated,
 * so that the simulator can tell a missed rollback from an undetectable one.
 */
public final class DiskCopy {
    private final NodeProcess process;
    private final DataDirectory contents;
    private final long[] endPositions;

    /** The end of each peer's journal when it first received a message that followed a record which the copy lacks. */
    private final Map<EngineLoop, Long> receiptPositions = new LinkedHashMap<>();

    private boolean isOutdated;

    DiskCopy(NodeProcess process) {
        this.process = process;
        contents = process.getMachine().getDataDirectory().createCopy();
        endPositions = process.getLoops().stream()
                .mapToLong(EngineLoop::getEndPosition)
                .toArray();
    }

    public int getNodeId() {
        return process.getNodeId();
    }

    /** Whether the node has sent a promise that the copy lacks. */
    public boolean isOutdated() {
        return isOutdated;
    }

    /** The peers that have synced a record after a message which shows that the copy is outdated. */
    public IntStream listWitnessIds() {
        return receiptPositions.entrySet().stream()
                .filter(entry -> entry.getKey().getSyncedPosition() > entry.getValue())
                .mapToInt(entry -> entry.getKey().getNodeId())
                .filter(nodeId -> nodeId != getNodeId());
    }

    DataDirectory getContents() {
        return contents;
    }

    /** Returns whether {@code message} follows the sync of a record that the copy lacks. */
    boolean recordSend(EngineLoop sender, Message message) {
        boolean isLater =
                sender.getNodeId() == getNodeId() && sender.getSyncedPosition() > endPositions[sender.getLoopIndex()];
        isOutdated |= isLater && message instanceof Message.Durable;
        return isLater;
    }

    void recordReceipt(EngineLoop receiver) {
        receiptPositions.putIfAbsent(receiver, receiver.getEndPosition());
    }
}
