package io.rondo.server.archive;

import io.rondo.archive.format.Archive;
import io.rondo.archive.store.MissingObjectException;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.io.IOException;
import java.util.BitSet;

/**
 * The object through which the {@link Surveyor} tells all nodes which ranges need a base copy. No restore reads it.
 *
 * @param surveyMicros the cluster time before the listing on which it rests
 */
record BaseRequests(long surveyMicros, BitSet ranges) {
    private static final String KEY = "base-requests";

    static BaseRequests read(Archive archive) throws IOException {
        try {
            ByteReader buffer =
                    new ByteReader(archive.getCodec().decode(archive.getStore().get(KEY)));
            return new BaseRequests(buffer.readLong(), BitSet.valueOf(buffer.readBytes()));
        } catch (MissingObjectException e) {
            return new BaseRequests(0, new BitSet());
        }
    }

    void write(Archive archive) throws IOException {
        archive.checkPresence();
        archive.getStore()
                .put(
                        KEY,
                        archive.getCodec()
                                .encode(new ByteWriter()
                                        .writeLong(surveyMicros)
                                        .writeBytes(ranges.toByteArray())
                                        .toArray()));
    }
}
