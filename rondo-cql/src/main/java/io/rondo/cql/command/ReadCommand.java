package io.rondo.cql.command;

import io.rondo.cql.bytes.Writers;
import io.rondo.cql.row.Limits;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads spans of any tokens at one commit timestamp. Each span lies in one token.
 *
 * @param tokens those of {@code spans}, without duplicates
 */
public record ReadCommand(List<Span> spans, long[] tokens) implements Command {
    public static final ReadCommand EMPTY = new ReadCommand(List.of());

    public ReadCommand(List<Span> spans) {
        this(
                spans,
                spans.isEmpty()
                        ? LongArrays.EMPTY_ARRAY
                        : spans.stream()
                                .mapToLong(Span::getFirstToken)
                                .distinct()
                                .toArray());
    }

    @Override
    public long[] getTokens() {
        return tokens;
    }

    @Override
    public List<Span> getReads() {
        return spans;
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        // A committed command must not throw, and the last row can have 16 MiB of key besides its value.
        ByteWriter writer = new ByteWriter();
        writeResult(workspace, timestampMicros, writer);
        return writer.toArray();
    }

    @Override
    public boolean isReadOnly() {
        return true;
    }

    @Override
    public byte[] encode() {
        ByteWriter writer = Writers.create(128).writeByte(Commands.READ);
        write(writer);
        return writer.toArray();
    }

    /** Decodes the result of {@link #execute}. It has fewer pages than there are spans if it reached its size limit. */
    public static ReadResult readResult(ByteReader reader) {
        long timestampMicros = reader.readLong();
        List<Page> pages = new ArrayList<>();
        while (reader.readBoolean()) {
            pages.add(new Page(
                    reader.readList(input -> new Row(input.readBytes(), input.readBytes())), reader.readBoolean()));
        }
        return new ReadResult(pages, timestampMicros, timestampMicros);
    }

    /** Returns whether the result has every row of every span. */
    boolean writeResult(Workspace workspace, long timestampMicros, ByteWriter writer) {
        writer.writeLong(timestampMicros);
        boolean isComplete = true;
        for (Span span : spans) {
            if (writer.getLength() > Limits.MAX_REQUEST_BYTES) {
                isComplete = false;
                break;
            }
            Page page = workspace.scan(span);
            writer.writeBoolean(true)
                    .writeList(
                            page.rows(),
                            (output, row) -> output.writeBytes(row.key()).writeBytes(row.value()))
                    .writeBoolean(page.isTruncated());
            isComplete &= !page.isTruncated();
        }
        writer.writeBoolean(false);
        return isComplete;
    }

    public void write(ByteWriter writer) {
        writer.writeList(
                spans,
                (output, span) -> output.writeBytes(span.start())
                        .writeNullableBytes(span.end())
                        .writeBoolean(span.isReversed())
                        .writeVarint(span.rowLimit())
                        .writeVarint(span.byteLimit()));
    }

    public static ReadCommand read(ByteReader reader) {
        return new ReadCommand(reader.readList(input -> new Span(
                input.readBytes(),
                input.readNullableBytes(),
                input.readBoolean(),
                input.readVarint(),
                input.readVarint())));
    }
}
