package io.rondo.archive.block;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.zip.CRC32C;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import net.jpountz.lz4.LZ4CompressorWithLength;
import net.jpountz.lz4.LZ4DecompressorWithLength;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * Compresses, optionally encrypts, and checksums one block. Thread-safe.
 *
 * <p>A block is a format byte, a body and the CRC32C of both. A plain body is the length of the contents and their LZ4 form. An
 * encrypted one is a random salt, and the plain body under AES-256-GCM with the key that the salt derives.
 */
public final class BlockCodec {
    private static final byte PLAIN_FORMAT = 1;
    private static final byte ENCRYPTED_FORMAT = 2;
    private static final int BODY_OFFSET = 1;
    private static final int SALT_BYTES = 16;

    /** The nonce is constant, because each key encrypts one block. */
    private static final GCMParameterSpec GCM_PARAMETERS = new GCMParameterSpec(128, new byte[12]);

    private final LZ4CompressorWithLength compressor =
            new LZ4CompressorWithLength(LZ4Factory.fastestInstance().fastCompressor());
    private final LZ4DecompressorWithLength decompressor =
            new LZ4DecompressorWithLength(LZ4Factory.fastestInstance().safeDecompressor(), Integer.MAX_VALUE);
    private final SecureRandom random = new SecureRandom();
    private final @Nullable EncryptionKey key;

    /** @param key null for an archive without encryption */
    public BlockCodec(@Nullable EncryptionKey key) {
        this.key = key;
    }

    public byte[] encode(byte[] contents) {
        byte[] compressed = compressor.compress(contents);
        byte[] body = key == null ? compressed : encryptBody(key, compressed);
        ByteBuffer block = ByteBuffer.allocate(BODY_OFFSET + body.length + Integer.BYTES)
                .put(key == null ? PLAIN_FORMAT : ENCRYPTED_FORMAT)
                .put(body);
        return block.putInt(computeChecksum(block.array(), block.position())).array();
    }

    /**
     * Returns the contents of {@code block}.
     *
     * @throws DamagedBlockException if it fails its checksum
     * @throws IOException if it is intact, but was not encoded with this codec's key
     */
    public byte[] decode(byte[] block) throws IOException {
        int bodyEnd = block.length - Integer.BYTES;
        if (bodyEnd < BODY_OFFSET || ByteBuffer.wrap(block).getInt(bodyEnd) != computeChecksum(block, bodyEnd)) {
            throw new DamagedBlockException(block.length);
        }
        if (block[0] == PLAIN_FORMAT && key == null) {
            return decompressor.decompress(block, BODY_OFFSET, bodyEnd - BODY_OFFSET);
        }
        if (block[0] == ENCRYPTED_FORMAT && key != null) {
            return decompressor.decompress(decryptBody(key, block, bodyEnd));
        }
        throw new IOException(
                switch (block[0]) {
                    case PLAIN_FORMAT -> "the block is not encrypted, but a key was given";
                    case ENCRYPTED_FORMAT -> "the block is encrypted, but no key was given";
                    default -> "the block has format " + block[0] + ", which needs a later release";
                });
    }

    private byte[] encryptBody(EncryptionKey archiveKey, byte[] plainBody) {
        byte[] salt = new byte[SALT_BYTES];
        random.nextBytes(salt);
        try {
            Cipher cipher = createCipher(Cipher.ENCRYPT_MODE, archiveKey, salt);
            byte[] body = Arrays.copyOf(salt, SALT_BYTES + cipher.getOutputSize(plainBody.length));
            cipher.doFinal(plainBody, 0, plainBody.length, body, SALT_BYTES);
            return body;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static byte[] decryptBody(EncryptionKey archiveKey, byte[] block, int bodyEnd) throws IOException {
        int saltEnd = BODY_OFFSET + SALT_BYTES;
        try {
            return createCipher(Cipher.DECRYPT_MODE, archiveKey, Arrays.copyOfRange(block, BODY_OFFSET, saltEnd))
                    .doFinal(block, saltEnd, bodyEnd - saltEnd);
        } catch (GeneralSecurityException e) {
            throw new IOException("the block was encrypted with another key, or altered", e);
        }
    }

    private static Cipher createCipher(int mode, EncryptionKey archiveKey, byte[] salt)
            throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, new SecretKeySpec(archiveKey.deriveBlockKey(salt), "AES"), GCM_PARAMETERS);
        return cipher;
    }

    private static int computeChecksum(byte[] block, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(block, 0, length);
        return (int) checksum.getValue();
    }
}
