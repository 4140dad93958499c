package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.txn.TxnId;
import java.util.List;

/**
 * Asks for {@link Rows} during the vote on a batch, in place of {@link PreAccept#readerNodeIds}. With those, every event loop that reads
 * a token would decode all commands.
 *
 * @param spans a list for each of {@code tokens}
 * @param totalTokenCount the tokens of the transaction, which share its input limit
 */
public record ReadEarly(TxnId id, long[] tokens, List<List<Span>> spans, int totalTokenCount)
        implements Message.ForTransaction {
    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLongs(tokens);
        buffer.writeList(spans, (output, tokenSpans) -> output.writeList(tokenSpans, RowCodec::writeSpan));
        buffer.writeVarint(totalTokenCount);
    }

    static ReadEarly readFrom(ByteReader buffer) {
        return new ReadEarly(
                TxnCodec.readId(buffer),
                buffer.readLongs(),
                buffer.readList(input -> input.readList(RowCodec::readSpan)),
                buffer.readVarint());
    }
}
