package io.rondo.cql.history;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Span;
import java.util.List;

/** What the check for copies must know about a write. */
public interface CheckableWrite {
    int NO_REPLACED_CELLS = 0;

    /** It reads nothing after its first write to the workspace. */
    Command getCommand();

    /** Appends the encoded {@link #getCommand}. */
    void writeCommand(ByteWriter writer);

    boolean hasConditions();

    /** Whether its mutations leave the same cells when they run twice in a row. Appends and arithmetic do not. */
    boolean isIdempotent();

    boolean updatesCounter();

    /** Whether it returns stored values even if it is applied. */
    boolean returnsRows();

    /** The keys and intervals that it deletes without reading them. An interval has a limit of one row. */
    List<Span> getDeletedSpans();

    /**
     * Equal for two writes on the same rows if each overwrites every effect of the other. {@link #NO_REPLACED_CELLS} if its effect
     * or result depends on stored values.
     */
    int hashReplacedCells();

    boolean isApplied(byte[] result);
}
