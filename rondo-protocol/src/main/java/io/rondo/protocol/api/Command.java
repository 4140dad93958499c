package io.rondo.protocol.api;

import io.rondo.protocol.row.Span;
import java.util.List;

/**
 * A deterministic operation on the rows of one or more tokens. Any node may decode and execute it, any number of
 * times, so it carries all that it needs and consults no schema, clock or random source.
 */
public interface Command {
    /** The distinct tokens that the command reads or writes. */
    long[] getTokens();

    /** The rows that {@link #execute} may read. Each span lies in one token. A blind write needs none. */
    List<Span> getReads();

    /**
     * Reads and writes {@code workspace}, and returns the result for the submitter. Reports errors in the result and
     * never throws.
     *
     * @param timestampMicros the commit timestamp, which never decreases on a token
     */
    byte[] execute(Workspace workspace, long timestampMicros);

    /** Whether {@link #execute} never writes. Such a command can share a transaction even if its reads have limits. */
    default boolean isReadOnly() {
        return false;
    }

    /** The input of {@link CommandDecoder#decode}. */
    byte[] encode();
}
