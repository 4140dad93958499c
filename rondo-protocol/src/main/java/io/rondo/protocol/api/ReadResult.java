package io.rondo.protocol.api;

import io.rondo.protocol.row.Page;
import java.util.List;

/**
 * The answer to an unlogged read. A cell that expires after {@code committedMicros} but not after
 * {@code observedMicros} cannot be judged from it; such a read is repeated as a {@link Command}.
 *
 * @param pages one page for each span
 * @param committedMicros a timestamp that every later transaction and read of the token reaches
 * @param observedMicros at least the cluster clock, and the {@code committedMicros} of every finished read
 */
public record ReadResult(List<Page> pages, long committedMicros, long observedMicros) {}
