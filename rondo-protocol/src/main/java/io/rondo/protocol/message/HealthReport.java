package io.rondo.protocol.message;

import io.rondo.protocol.api.ClientLoad;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;

/**
 * What the sender measures of itself. Replicas of a common range exchange it while they ping each other.
 *
 * @param roundTripMicros to the nearest majority of one of the sender's ranges, or 0 if there are too few recent samples
 * @param silentNodeIds the nodes that do not respond to the sender, and whose decisions the receiver should relay
 * @param relayedNodeIds those of the receiver's silent nodes that respond to the sender
 */
public record HealthReport(
        long roundTripMicros,
        long syncMicros,
        ClientLoad load,
        List<Integer> silentNodeIds,
        List<Integer> relayedNodeIds)
        implements Message.Reply {
    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeVarint(roundTripMicros)
                .writeVarint(syncMicros)
                .writeVarint(load.requestsPerSecond())
                .writeVarint(load.latencyMicros())
                .writeVarint(load.loopDelayMicros())
                .writeBoolean(load.isServing())
                .writeList(silentNodeIds, ByteWriter::writeInt)
                .writeList(relayedNodeIds, ByteWriter::writeInt);
    }

    static HealthReport readFrom(ByteReader buffer) {
        return new HealthReport(
                buffer.readVarint(),
                buffer.readVarint(),
                new ClientLoad(buffer.readVarint(), buffer.readVarint(), buffer.readVarint(), buffer.readBoolean()),
                buffer.readList(ByteReader::readInt),
                buffer.readList(ByteReader::readInt));
    }
}
