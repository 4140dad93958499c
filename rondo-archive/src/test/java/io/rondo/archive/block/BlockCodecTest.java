package io.rondo.archive.block;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockCodecTest {
    private static final String KEY_DIGITS = "ab".repeat(32);
    private static final byte[] TEXT = "the sword of player 7; ".repeat(100).getBytes(ISO_8859_1);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void decodesItsBlocks(boolean isEncrypted) throws IOException {
        BlockCodec codec = new BlockCodec(isEncrypted ? readKey(KEY_DIGITS) : null);
        for (int length : new int[] {0, 1, 1000, 3 << 20}) {
            byte[] contents = new byte[length];
            new SplittableRandom(length).nextBytes(contents);
            assertThat(codec.decode(codec.encode(contents))).isEqualTo(contents);
        }
        assertThat(codec.decode(codec.encode(new byte[200 << 20])).length).isEqualTo(200 << 20);
        assertThat(codec.encode(TEXT)).hasSizeLessThan(TEXT.length / 10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void detectsEveryFlippedBit(boolean isEncrypted) throws IOException {
        BlockCodec codec = new BlockCodec(isEncrypted ? readKey(KEY_DIGITS) : null);
        byte[] block = codec.encode(TEXT);
        for (int bitIndex = 0; bitIndex < 8 * block.length; bitIndex++) {
            byte[] damaged = block.clone();
            damaged[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
            assertThatThrownBy(() -> codec.decode(damaged)).isInstanceOf(DamagedBlockException.class);
        }
        assertThatThrownBy(() -> codec.decode(new byte[4])).isInstanceOf(DamagedBlockException.class);
    }

    @Test
    void encryptedBlockNeedsItsKey() throws IOException {
        BlockCodec codec = new BlockCodec(readKey(KEY_DIGITS));
        byte[] block = codec.encode(TEXT);

        assertThat(new String(block, ISO_8859_1)).doesNotContain("sword");
        assertThat(codec.encode(TEXT)).isNotEqualTo(block);
        assertThatThrownBy(() -> new BlockCodec(null).decode(block)).hasMessageContaining("no key");
        assertThatThrownBy(() -> new BlockCodec(readKey("cd".repeat(32))).decode(block))
                .hasMessageContaining("another key");
        assertThatThrownBy(() -> codec.decode(new BlockCodec(null).encode(TEXT)))
                .hasMessageContaining("not encrypted");
    }

    @Test
    void keyFileMayHaveAByteOrderMarkAndLineEnd() throws IOException {
        assertThat(readKey("\uFEFF" + KEY_DIGITS + "\r\n").getId())
                .isEqualTo(readKey(KEY_DIGITS).getId())
                .isNotEqualTo(readKey("cd".repeat(32)).getId());
        assertThatThrownBy(() -> readKey("password")).hasMessageContaining("64 hexadecimal digits");
    }

    private EncryptionKey readKey(String text) throws IOException {
        return EncryptionKey.readFile(Files.writeString(directory.resolve("key"), text));
    }
}
