package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.Writers;
import io.rondo.cql.type.Values;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link WriteCommand} or {@link StatusCommand}. It is encoded as the ordinal of the status, and the
 * other fields if they are not empty; or as an error tag and a message.
 *
 * @param failedStatement the index of the statement whose condition failed first; or that of the {@link ProgramLogic.Branch} that ran, which is the number of branches if none did
 * @param rows for each {@link RowTarget#isReturned returned} row, its state before the command, or null if it is absent
 * @param selection the answer to {@link WriteProgram#selection}
 * @param context that of the command which read the rows, or null; see {@link WriteProgram#resultContext}
 */
public record CommandResult(
        Status status,
        int failedStatement,
        List<byte @Nullable []> rows,
        @Nullable ReadResult selection,
        byte @Nullable [] context) {
    /** Precedes the context, and the rest of the result. */
    private static final int WITH_CONTEXT = 0x70;

    private static final int UNPROVEN = 0x7E;
    private static final int ERROR = 0x7F;

    /** The number in an error of {@code Limits.check}. It depends on stored values, which the client may have no grant to read. */
    private static final Pattern MEASURED_QUANTITY = Pattern.compile("\\d+, (?=above the limit)");

    private static final Status[] STATUSES = Status.values();
    private static final List<byte[]> ENCODED_STATUSES = Arrays.stream(STATUSES)
            .map(status -> new byte[] {(byte) status.ordinal()})
            .toList();
    private static final List<CommandResult> PLAIN_RESULTS = Arrays.stream(STATUSES)
            .map(status -> new CommandResult(status, 0, List.of(), null, null))
            .toList();

    /** Decodes a result, or throws the {@link CqlException} with which the command ended without changing a table. */
    public static CommandResult decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        byte[] context = readContext(encoded, reader);
        int tag = reader.readByte();
        if (tag == ERROR) {
            throw invalid(
                    MEASURED_QUANTITY.matcher(Values.toText(reader.readBytes())).replaceFirst(""));
        }
        if (reader.getRemaining() == 0) {
            return PLAIN_RESULTS.get(tag);
        }
        int failedStatement = reader.readVarint();
        List<byte @Nullable []> rows = new ArrayList<>();
        for (int count = reader.readVarint(); count > 0; count--) {
            rows.add(reader.readNullableBytes());
        }
        return new CommandResult(
                STATUSES[tag],
                failedStatement,
                rows,
                reader.getRemaining() == 0 ? null : ReadCommand.readResult(reader),
                context);
    }

    static byte[] encodeStatus(Status status) {
        return ENCODED_STATUSES.get(status.ordinal());
    }

    /** Encodes all but the selection, which the caller may append. */
    static ByteWriter encodeRows(Status status, int failedStatement, List<byte @Nullable []> rows) {
        ByteWriter writer = Writers.create(64)
                .writeByte(status.ordinal())
                .writeVarint(failedStatement)
                .writeVarint(rows.size());
        rows.forEach(writer::writeNullableBytes);
        return writer;
    }

    static byte[] encodeError(CqlException error) {
        return Writers.create(128)
                .writeByte(ERROR)
                .writeBytes(Values.ofText(error.getMessage()))
                .toArray();
    }

    /** The request ID has no outcome, but may have had one. Nothing was written. */
    static byte[] encodeUnproven() {
        return new byte[] {UNPROVEN};
    }

    static boolean isUnproven(byte[] encoded) {
        return encoded[0] == UNPROVEN;
    }

    static boolean isApplied(byte[] encoded) {
        if (encoded[0] != WITH_CONTEXT) {
            return encoded[0] == Status.APPLIED.ordinal();
        }
        ByteReader reader = new ByteReader(encoded);
        readContext(encoded, reader);
        return reader.readByte() == Status.APPLIED.ordinal();
    }

    /** Adds {@code context} to a result that has rows. */
    static byte[] addContext(byte[] encoded, byte @Nullable [] context) {
        return context == null || encoded.length == 1 || encoded[0] == ERROR
                ? encoded
                : Writers.create(Long.BYTES + context.length + encoded.length)
                        .writeByte(WITH_CONTEXT)
                        .writeBytes(context)
                        .writeRaw(encoded)
                        .toArray();
    }

    /** Whether {@code encoded} has a context, and it is not {@code expected}. */
    static boolean hasOtherContext(byte[] encoded, byte @Nullable [] expected) {
        return encoded[0] == WITH_CONTEXT && !Arrays.equals(readContext(encoded, new ByteReader(encoded)), expected);
    }

    private static byte @Nullable [] readContext(byte[] encoded, ByteReader reader) {
        if (encoded[0] != WITH_CONTEXT) {
            return null;
        }
        reader.skip(1);
        return reader.readBytes();
    }
}
