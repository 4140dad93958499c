package io.rondo.protocol.api;

import io.rondo.protocol.row.Page;
import io.rondo.protocol.txn.Timestamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to an unlogged read. A cell that expires after {@code committedMicros} but not after
 * {@code observedMicros} cannot be judged from it; such a read is repeated as a {@link Command}.
 *
 * @param pages one page for each span
 * @param committedMicros a timestamp that every later transaction and read of the token reaches
 * @param observedMicros at least the cluster clock, and the {@code committedMicros} of every finished read
 * @param frontier the pages include every transaction up to it. Null unless one token was read, by a node of this release.
 */
public record ReadResult(
        List<Page> pages,
        long committedMicros,
        long observedMicros,
        @Nullable Timestamp frontier) {
    public ReadResult(List<Page> pages, long committedMicros, long observedMicros) {
        this(pages, committedMicros, observedMicros, null);
    }
}
