package io.rondo.cli.backup;

import io.rondo.archive.format.WriteSource;
import io.rondo.protocol.backup.WriteBlocks;
import io.rondo.protocol.row.Write;
import io.rondo.storage.DurableFiles;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** A file of blocks of writes, each preceded by its length. An instance writes one such file. */
final class BlockFile {

    private final Path file;
    private final MessageDigest digest = createDigest();

    /** Creates or truncates {@code file}. It is open only during a call, because a backup writes thousands at a time. */
    BlockFile(Path file) throws IOException {
        this.file = DurableFiles.createPrivateFile(file);
    }

    static void readWrites(Path file, WriteSource.Visitor visitor) throws IOException, InterruptedException {
        readBlocks(file, false, visitor);
    }

    static void readLastBlock(Path file, WriteSource.Visitor visitor) throws IOException, InterruptedException {
        readBlocks(file, true, visitor);
    }

    private static void readBlocks(Path file, boolean isLastOnly, WriteSource.Visitor visitor)
            throws IOException, InterruptedException {
        try (DataInputStream input = new DataInputStream(Files.newInputStream(file))) {
            for (long remainingBytes = Files.size(file); remainingBytes > 0; ) {
                int length = input.readInt();
                remainingBytes -= Integer.BYTES + length;
                if (isLastOnly && remainingBytes > 0) {
                    input.skipNBytes(length);
                    continue;
                }
                for (Write write : WriteBlocks.decode(input.readNBytes(length))) {
                    visitor.visitWrite(write);
                }
            }
        }
    }

    static void verifyDigest(Path file, Manifest.FileDigest expected) throws IOException {
        if (!DurableFiles.exists(file)) {
            throw new IOException(file + " is missing");
        }
        Manifest.FileDigest actual = computeDigest(file);
        if (!actual.equals(expected)) {
            throw new IOException(
                    "%s fails its checksum: it has %d bytes with SHA-256 %s, but the manifest expects %d with %s"
                            .formatted(
                                    file,
                                    actual.byteCount(),
                                    actual.sha256(),
                                    expected.byteCount(),
                                    expected.sha256()));
        }
    }

    void appendBlock(byte[] block) throws IOException {
        if (block.length > 0) {
            try (DataOutputStream output = new DataOutputStream(
                    new DigestOutputStream(Files.newOutputStream(file, StandardOpenOption.APPEND), digest))) {
                output.writeInt(block.length);
                output.write(block);
            }
        }
    }

    /** Makes the contents durable, and returns their digest. */
    Manifest.FileDigest syncContents() throws IOException {
        DurableFiles.sync(file);
        return toFileDigest(Files.size(file), copyDigest());
    }

    /** Finishing a digest resets it, but a later attempt of the backup appends to the file. */
    private MessageDigest copyDigest() {
        try {
            return (MessageDigest) digest.clone();
        } catch (CloneNotSupportedException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Manifest.FileDigest computeDigest(Path file) throws IOException {
        MessageDigest digest = createDigest();
        return toFileDigest(Files.copy(file, new DigestOutputStream(OutputStream.nullOutputStream(), digest)), digest);
    }

    private static Manifest.FileDigest toFileDigest(long byteCount, MessageDigest digest) {
        return new Manifest.FileDigest(byteCount, HexFormat.of().formatHex(digest.digest()));
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
