package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.bytes.ByteReader;

/**
 * What is stored under a {@link RequestId}, in each token of the request.
 *
 * @param fingerprint a hash of the statement and its values
 * @param result the encoded {@link CommandResult} that a repeated request gets; empty if only the first token has it
 */
record Outcome(Status status, long fingerprint, byte[] result) {
    static final Outcome ABORTED = new Outcome(Status.ABORTED, 0, new byte[0]);
    static final Outcome UNKNOWN = new Outcome(Status.UNKNOWN, 0, new byte[0]);

    private static final int FORMAT_VERSION = 1;
    private static final Status[] STATUSES = Status.values();

    static Outcome decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw invalid("A stored outcome has format version " + version + ", which this release cannot read");
        }
        return new Outcome(STATUSES[reader.readByte()], reader.readLong(), reader.readRaw(reader.getRemaining()));
    }

    byte[] encode() {
        return Writers.create(2 + Long.BYTES + result.length)
                .writeByte(FORMAT_VERSION)
                .writeByte(status.ordinal())
                .writeLong(fingerprint)
                .writeRaw(result)
                .toArray();
    }
}
