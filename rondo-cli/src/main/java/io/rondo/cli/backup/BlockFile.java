package io.rondo.cli.backup;

import io.rondo.protocol.backup.WriteBlocks;
import io.rondo.protocol.row.Write;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** A file of blocks of writes, each preceded by its length. An instance writes one such file. */
final class BlockFile implements Closeable {
    /** Receives the writes of a file in order. */
    @FunctionalInterface
    interface WriteVisitor {
        void visitWrite(Write write) throws IOException, InterruptedException;
    }

    private final Path file;
    private final FileOutputStream output;

    /** Creates or truncates {@code file}. */
    BlockFile(Path file) throws IOException {
        this.file = file;
        this.output = new FileOutputStream(file.toFile());
    }

    static void readWrites(Path file, WriteVisitor visitor) throws IOException, InterruptedException {
        try (DataInputStream input = new DataInputStream(Files.newInputStream(file))) {
            for (long remainingBytes = Files.size(file); remainingBytes > 0; ) {
                byte[] block = new byte[input.readInt()];
                input.readFully(block);
                remainingBytes -= Integer.BYTES + block.length;
                for (Write write : WriteBlocks.decode(block)) {
                    visitor.visitWrite(write);
                }
            }
        }
    }

    static void verifyDigest(Path file, Manifest.FileDigest expected) throws IOException {
        if (!Files.exists(file)) {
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
        output.write(ByteBuffer.allocate(Integer.BYTES + block.length)
                .putInt(block.length)
                .put(block)
                .array());
    }

    /** Makes the contents durable, and returns their digest. */
    Manifest.FileDigest syncContents() throws IOException {
        output.getFD().sync();
        return computeDigest(file);
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    private static Manifest.FileDigest computeDigest(Path file) throws IOException {
        MessageDigest digest;
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
        long byteCount = Files.copy(file, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
        return new Manifest.FileDigest(byteCount, HexFormat.of().formatHex(digest.digest()));
    }
}
