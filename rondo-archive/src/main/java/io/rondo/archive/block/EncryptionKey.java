package io.rondo.archive.block;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.KDF;
import javax.crypto.spec.HKDFParameterSpec;

/** The secret of an encrypted archive. Each block has its own derived key, so the number of blocks has no limit. */
public final class EncryptionKey {
    private static final int KEY_BYTES = 32;
    private static final int ID_BYTES = 8;
    private static final Pattern KEY_FILE = Pattern.compile("\uFEFF?\\s*(\\p{XDigit}{64})\\s*");

    private final byte[] secret;

    private EncryptionKey(byte[] secret) {
        this.secret = secret;
    }

    /** Reads a {@code file} with 64 hexadecimal digits. */
    public static EncryptionKey readFile(Path file) throws IOException {
        Matcher digits = KEY_FILE.matcher(new String(Files.readAllBytes(file), StandardCharsets.UTF_8));
        if (!digits.matches()) {
            throw new IOException(
                    "key file %s must hold 64 hexadecimal digits in ASCII or UTF-8; create one with 'openssl rand -hex 32'"
                            .formatted(file));
        }
        return new EncryptionKey(HexFormat.of().parseHex(digits.group(1)));
    }

    /** Identifies this key without revealing it, so that a wrong key can be told from a damaged block. */
    public String getId() {
        return HexFormat.of().formatHex(deriveBytes("key id", new byte[0], ID_BYTES));
    }

    byte[] deriveBlockKey(byte[] salt) {
        return deriveBytes("block key", salt, KEY_BYTES);
    }

    private byte[] deriveBytes(String purpose, byte[] salt, int length) {
        try {
            return KDF.getInstance("HKDF-SHA256")
                    .deriveData(HKDFParameterSpec.ofExtract()
                            .addIKM(secret)
                            .addSalt(salt)
                            .thenExpand(purpose.getBytes(StandardCharsets.UTF_8), length));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
