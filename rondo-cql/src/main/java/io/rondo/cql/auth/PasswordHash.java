package io.rondo.cql.auth;

import io.rondo.cql.CqlException;
import io.rondo.cql.priority.LowPriorityThread;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A salted PBKDF2-HMAC-SHA512 hash. Creating and checking one is slow on purpose. Both strings are in Base64. */
record PasswordHash(int iterationCount, String salt, String digest) {
    private static final int ITERATION_COUNT = 210_000;
    private static final int SALT_LENGTH = 16;
    private static final int DIGEST_BITS = 256;
    private static final int MAX_PASSWORD_LENGTH = 1024;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Matches no password, and takes as long to check as any other hash. */
    static final PasswordHash NONE = new PasswordHash(ITERATION_COUNT, createSalt(), "");

    static PasswordHash create(String password) {
        if (password.isEmpty() || password.length() > MAX_PASSWORD_LENGTH || password.indexOf('\0') >= 0) {
            throw CqlException.invalid(
                    "A password must have 1 to " + MAX_PASSWORD_LENGTH + " characters, none of them NUL");
        }
        String salt = createSalt();
        return new PasswordHash(
                ITERATION_COUNT, salt, Base64.getEncoder().encodeToString(derive(password, salt, ITERATION_COUNT)));
    }

    boolean matches(String password) {
        return MessageDigest.isEqual(
                derive(password, salt, iterationCount), Base64.getDecoder().decode(digest));
    }

    /** A fast digest of {@code password} together with this hash, to remember a successful check in memory. */
    String computeFingerprint(String password) {
        return Base64.getEncoder().encodeToString(derive(password + '\0' + digest, salt, 1));
    }

    @Override
    public String toString() {
        return "PasswordHash";
    }

    private static String createSalt() {
        byte[] salt = new byte[SALT_LENGTH];
        RANDOM.nextBytes(salt);
        return Base64.getEncoder().encodeToString(salt);
    }

    /** The first block of PBKDF2 (RFC 8018). The JDK's implementation cannot pause. */
    private static byte[] derive(String password, String salt, int iterationCount) {
        try {
            byte[] key = password.getBytes(StandardCharsets.UTF_8);
            Mac mac = Mac.getInstance("HmacSHA512");
            // An empty key is refused. HMAC pads keys with zeros, so one zero byte is equivalent.
            mac.init(new SecretKeySpec(key.length == 0 ? new byte[1] : key, mac.getAlgorithm()));
            mac.update(Base64.getDecoder().decode(salt));
            byte[] block = {0, 0, 0, 1};
            byte[] derived = new byte[DIGEST_BITS / Byte.SIZE];
            for (int iteration = 0; iteration < iterationCount; iteration++) {
                LowPriorityThread.pauseIfDue();
                block = mac.doFinal(block);
                for (int index = 0; index < derived.length; index++) {
                    derived[index] ^= block[index];
                }
            }
            return derived;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
