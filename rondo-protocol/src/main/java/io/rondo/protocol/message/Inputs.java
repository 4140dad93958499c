package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TokenRows;
import io.rondo.protocol.txn.TxnId;
import java.util.List;

/** The answers to {@link ReadInputs} that one event loop has completed in one iteration. */
public record Inputs(TxnId id, List<TokenInput> inputs) implements Message.Reply {
    /** {@code rows} include each of {@code awaited} that commits below the transaction, if the latter commits at {@code micros}. */
    public record TokenInput(TokenRows rows, long micros, Dependencies awaited) {
        /** Whether the rows are those just before {@code timestamp}, at which the transaction has {@code dependencies}. */
        public boolean isExact(Timestamp timestamp, Dependencies dependencies) {
            Dependencies included = micros == timestamp.micros() ? awaited : Dependencies.NONE;
            if (!timestamp.isAfter(rows.label())
                    || dependencies.frontier().isAfter(Timestamp.max(rows.label(), included.frontier()))) {
                return false;
            }
            for (TxnId dependency : dependencies.pending()) {
                if (!rows.label().belongsTo(dependency) && !included.pending().contains(dependency)) {
                    return false;
                }
            }
            return true;
        }

        void writeTo(ByteWriter buffer) {
            buffer.writeLong(rows.token());
            TxnCodec.writeTimestamp(buffer, rows.label());
            buffer.writeList(rows.rows(), RowCodec::writeRow);
            buffer.writeBoolean(rows.isTooLarge());
            buffer.writeLong(micros);
            TxnCodec.writeDependencies(buffer, awaited);
        }

        static TokenInput readFrom(ByteReader buffer) {
            return new TokenInput(
                    new TokenRows(
                            buffer.readLong(),
                            TxnCodec.readTimestamp(buffer),
                            buffer.readList(RowCodec::readRow),
                            buffer.readBoolean()),
                    buffer.readLong(),
                    TxnCodec.readDependencies(buffer));
        }
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeList(inputs, (output, input) -> input.writeTo(output));
    }

    static Inputs readFrom(ByteReader buffer) {
        return new Inputs(TxnCodec.readId(buffer), buffer.readList(TokenInput::readFrom));
    }
}
