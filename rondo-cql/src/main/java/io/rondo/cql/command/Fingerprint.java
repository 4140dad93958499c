package io.rondo.cql.command;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Equal for two requests if they have the same statement and values.
 *
 * @param legacyHash that of releases up to 0.5.0, which can be forged. It decides only if either side has no {@code digest}.
 * @param digest a cryptographic hash, or null in their outcomes and journals
 */
public record Fingerprint(long legacyHash, byte @Nullable [] digest) {
    public static final Fingerprint NONE = new Fingerprint(0, null);
    public static final int DIGEST_LENGTH = 16;

    static Fingerprint read(ByteReader reader, boolean hasDigest) {
        return new Fingerprint(reader.readLong(), hasDigest ? reader.readRaw(DIGEST_LENGTH) : null);
    }

    ByteWriter write(ByteWriter writer) {
        writer.writeLong(legacyHash);
        return digest == null ? writer : writer.writeRaw(digest);
    }

    boolean matches(Fingerprint other) {
        return (digest == null || other.digest == null)
                ? legacyHash == other.legacyHash
                : Arrays.equals(digest, other.digest);
    }
}
