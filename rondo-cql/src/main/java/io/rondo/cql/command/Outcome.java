package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/**
 * What is stored under a {@link RequestId}, in each token of the request.
 *
 * @param result the encoded {@link CommandResult} that a repeated request gets; empty if only the first token has it
 */
public record Outcome(Status status, Fingerprint fingerprint, byte[] result) {
    static final Outcome ABORTED = new Outcome(Status.ABORTED, Fingerprint.NONE, new byte[0]);
    static final Outcome UNKNOWN = new Outcome(Status.UNKNOWN, Fingerprint.NONE, new byte[0]);

    private static final int FORMAT_VERSION = 2;
    private static final int FORMAT_WITHOUT_DIGEST = 1;
    private static final Status[] STATUSES = Status.values();

    static Outcome decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        int version = reader.readByte();
        if (version != FORMAT_VERSION && version != FORMAT_WITHOUT_DIGEST) {
            throw invalid("A stored outcome has format version " + version + ", which this release cannot read");
        }
        return new Outcome(
                STATUSES[reader.readByte()],
                Fingerprint.read(reader, version == FORMAT_VERSION),
                reader.readRaw(reader.getRemaining()));
    }

    /** Whether this outcome has the result of the request with {@code requestFingerprint}. */
    public boolean hasResultOf(Fingerprint requestFingerprint) {
        return result.length > 0 && fingerprint.matches(requestFingerprint);
    }

    /** The error for a request with {@code id} that does not get the result, for {@code reason} if it has run. */
    public CqlException createError(RequestId id, String reason) {
        return switch (status) {
            case ABORTED -> invalid("Request " + id + " was ABORTED by a status query and is never applied");
            case UNKNOWN ->
                invalid("Request " + id + " was dropped by a recovery with data loss, so its outcome is unknown");
            case APPLIED, NOT_APPLIED -> new StoredStatusException(id, status, reason);
        };
    }

    byte[] encode() {
        ByteWriter writer = Writers.create(2 + Long.BYTES + Fingerprint.DIGEST_LENGTH + result.length)
                .writeByte(fingerprint.digest() == null ? FORMAT_WITHOUT_DIGEST : FORMAT_VERSION)
                .writeByte(status.ordinal());
        return fingerprint.write(writer).writeRaw(result).toArray();
    }
}
