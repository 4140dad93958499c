package io.rondo.membership.runtime;

import io.netty.buffer.ByteBuf;
import io.rondo.membership.host.CorruptFileException;
import io.rondo.membership.host.FileStore;
import io.rondo.membership.state.Encoding;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Adds a format version and a checksum to the contents of a {@link FileStore}. */
public record Files(FileStore store) {
    /** They remain in the buffer that a reader receives. */
    public static final int CHECKSUM_BYTES = Integer.BYTES;

    public <T> @Nullable T read(String name, Function<ByteBuf, T> reader) {
        byte[] contents = store.read(name);
        if (contents == null) {
            return null;
        }
        int length = contents.length - CHECKSUM_BYTES;
        if (length < 1 || ByteBuffer.wrap(contents).getInt(length) != Encoding.computeChecksum(contents, length)) {
            throw new CorruptFileException(name);
        }
        return Encoding.decode(contents, reader);
    }

    public void write(String name, Consumer<ByteBuf> writer) {
        byte[] body = Encoding.encode(writer);
        store.write(
                name,
                ByteBuffer.allocate(body.length + CHECKSUM_BYTES)
                        .put(body)
                        .putInt(Encoding.computeChecksum(body, body.length))
                        .array());
    }
}
