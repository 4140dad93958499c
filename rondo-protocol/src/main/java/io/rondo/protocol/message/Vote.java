package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.TxnId;
import java.util.List;

/** The answer to {@link PreAccept}. */
public record Vote(TxnId id, List<TokenVote> votes) implements Message.Reply, Message.Durable {
    /** A yes if {@code micros} is the proposed timestamp, otherwise a no with a higher one. */
    public record TokenVote(long token, long micros, Dependencies dependencies) {

        void writeTo(ByteBuf buffer) {
            buffer.writeLong(token);
            buffer.writeLong(micros);
            TxnCodec.writeDependencies(buffer, dependencies);
        }

        static TokenVote readFrom(ByteBuf buffer) {
            return new TokenVote(buffer.readLong(), buffer.readLong(), TxnCodec.readDependencies(buffer));
        }
    }

    @Override
    public void writeTo(ByteBuf buffer) {
        TxnCodec.writeId(buffer, id);
        Wire.writeList(buffer, votes, (output, element) -> element.writeTo(output));
    }

    static Vote readFrom(ByteBuf buffer) {
        return new Vote(TxnCodec.readId(buffer), Wire.readList(buffer, TokenVote::readFrom));
    }
}
