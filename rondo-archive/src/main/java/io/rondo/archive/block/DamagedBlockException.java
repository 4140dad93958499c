package io.rondo.archive.block;

import java.io.IOException;

/** A block fails its checksum. */
public final class DamagedBlockException extends IOException {
    DamagedBlockException(int blockLength) {
        super("a block of %d bytes fails its checksum".formatted(blockLength));
    }
}
