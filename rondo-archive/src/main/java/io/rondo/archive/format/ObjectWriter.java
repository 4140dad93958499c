package io.rondo.archive.format;

import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.txn.LogInterval;
import io.rondo.storage.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Writes a log segment or a part of a base copy to a local file. {@link ObjectIndex} describes the layout. */
public final class ObjectWriter implements Closeable {
    /** A reader decodes a whole block for one range, and a larger one compresses no better. */
    private static final int TARGET_BLOCK_BYTES = 64 << 10;

    private final Archive archive;
    private final DataOutputStream output;
    private final ByteWriter block = new ByteWriter();
    private final List<Integer> blockLengths = new ArrayList<>();
    private final List<ObjectIndex.Extent> extents = new ArrayList<>();

    public ObjectWriter(Archive archive, Path file) throws IOException {
        this.archive = archive;
        this.output = new DataOutputStream(
                new BufferedOutputStream(Files.newOutputStream(DurableFiles.createPrivateFile(file))));
    }

    /** Ranges must ascend. Two {@code contents} may be read back as one, if their intervals are adjacent. */
    public void addExtent(LogInterval interval, byte[] contents) throws IOException {
        // A reader keeps no large block between ranges.
        if (contents.length >= TARGET_BLOCK_BYTES) {
            flushBlock();
        }
        ObjectIndex.Extent extent =
                new ObjectIndex.Extent(interval, blockLengths.size(), block.getLength(), contents.length);
        ObjectIndex.Extent last = extents.isEmpty() ? null : extents.getLast();
        if (last != null
                && last.blockIndex() == extent.blockIndex()
                && last.interval().hasSameLog(interval)
                && last.interval().to().equals(interval.from())) {
            extents.removeLast();
            extent = new ObjectIndex.Extent(
                    last.interval().withEnd(interval.to()),
                    last.blockIndex(),
                    last.offset(),
                    last.length() + contents.length);
        }
        extents.add(extent);
        if (block.writeRaw(contents).getLength() >= TARGET_BLOCK_BYTES) {
            flushBlock();
        }
    }

    /** The length of the file so far. */
    public int getByteCount() {
        return output.size();
    }

    /** Completes and closes the file, which is valid only under {@code key}. */
    public void finishObject(String key, List<ClockSample> clockSamples) throws IOException {
        flushBlock();
        byte[] index =
                archive.getCodec().encode(new ObjectIndex(clockSamples, blockLengths, extents).encode(archive, key));
        output.write(index);
        output.writeInt(index.length);
        close();
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    private void flushBlock() throws IOException {
        if (block.getLength() > 0) {
            byte[] encoded = archive.getCodec().encode(block.toArray());
            output.write(encoded);
            blockLengths.add(encoded.length);
            block.clear();
        }
    }
}
