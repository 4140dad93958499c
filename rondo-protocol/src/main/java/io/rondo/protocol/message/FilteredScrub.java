package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/**
 * A {@link Scrub} whose checksums omit the garbage as of its watermark. It replaces that message from feature level 0.7.0 on.
 *
 * @param filterVersion that of the sender's {@link io.rondo.protocol.api.ExpiryRules.ScrubFilter}
 */
public record FilteredScrub(Scrub digests, long filterVersion) implements Message.ForRange {
    @Override
    public int range() {
        return digests.range();
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        digests.writeTo(buffer);
        buffer.writeLong(filterVersion);
    }

    static FilteredScrub readFrom(ByteReader buffer) {
        return new FilteredScrub(Scrub.readFrom(buffer), buffer.readLong());
    }
}
