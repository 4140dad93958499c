package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;

/** Accompanies the pongs of a rebooted node, which takes no part in a replica set that has one of {@code missingPeerIds}. */
public record SurveyReport(List<Integer> missingPeerIds) implements Message.Reply {
    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeList(missingPeerIds, ByteWriter::writeInt);
    }

    static SurveyReport readFrom(ByteReader buffer) {
        return new SurveyReport(buffer.readList(ByteReader::readInt));
    }
}
