package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.txn.AppliedDigest;
import org.jspecify.annotations.Nullable;

/**
 * What the three messages of a barrier share.
 *
 * @param digest if present, the message's list omits the applied and replicated transactions that it stands for.
 */
public record BarrierScope(int range, int epoch, @Nullable AppliedDigest digest) {

    public BarrierScope withoutDigest() {
        return new BarrierScope(range, epoch, null);
    }

    /** The complement of the range announces a digest. */
    void writeTo(ByteWriter buffer) {
        buffer.writeInt(digest == null ? range : ~range).writeInt(epoch);
        if (digest != null) {
            buffer.writeLong(digest.fromMicros()).writeLong(digest.firstSum()).writeLong(digest.secondSum());
        }
    }

    static BarrierScope readFrom(ByteReader buffer) {
        int range = buffer.readInt();
        int epoch = buffer.readInt();
        return range >= 0
                ? new BarrierScope(range, epoch, null)
                : new BarrierScope(
                        ~range, epoch, new AppliedDigest(buffer.readLong(), buffer.readLong(), buffer.readLong()));
    }
}
