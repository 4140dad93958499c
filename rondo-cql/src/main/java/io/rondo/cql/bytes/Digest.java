package io.rondo.cql.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/** The SHA-256 of a sequence of fields. An instance gives one result. */
public final class Digest {
    private final MessageDigest digest;
    private final ByteBuffer number = ByteBuffer.allocate(Long.BYTES);

    public Digest() {
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    public Digest addLong(long value) {
        digest.update(number.putLong(0, value).array());
        return this;
    }

    public Digest addBytes(byte @Nullable [] value) {
        addLong(value == null ? -1 : value.length);
        if (value != null) {
            digest.update(value);
        }
        return this;
    }

    public Digest addText(String text) {
        return addBytes(text.getBytes(UTF_8));
    }

    public long toLong() {
        return ByteBuffer.wrap(digest.digest()).getLong();
    }

    public byte[] toBytes() {
        return digest.digest();
    }
}
