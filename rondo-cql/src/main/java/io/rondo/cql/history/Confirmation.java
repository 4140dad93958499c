package io.rondo.cql.history;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/**
 * Tells a history which earlier writes of the same coordinator it may forget. A write is <i>confirmed</i> once its driver cannot resend
 * it, or once its fingerprint has been reported in {@code overdueFingerprints}.
 *
 * @param writeId rises with each write of the coordinator to the token, and may overflow
 * @param windowLength all writes with an ID up to {@code writeId - windowLength} are confirmed, unless it is {@link #UNKNOWN_WINDOW}
 * @param overdueFingerprints those of writes whose responses are not known to have arrived, although many later ones have
 */
public record Confirmation(int writeId, int windowLength, long[] overdueFingerprints) {
    public static final long[] NO_FINGERPRINTS = {};

    /** For a write whose driver does not resend it with a new timestamp. */
    public static final Confirmation NONE = new Confirmation(0, 0, NO_FINGERPRINTS);

    /** The highest {@link #windowLength}, which confirms no write. */
    public static final int UNKNOWN_WINDOW = 0xFFFF;

    static Confirmation read(ByteReader reader) {
        int windowLength = reader.readVarint();
        return windowLength == 0 ? NONE : new Confirmation(reader.readInt(), windowLength, reader.readLongs());
    }

    void write(ByteWriter writer) {
        writer.writeVarint(windowLength);
        if (isPresent()) {
            writer.writeInt(writeId).writeLongs(overdueFingerprints);
        }
    }

    boolean isPresent() {
        return windowLength != 0;
    }
}
