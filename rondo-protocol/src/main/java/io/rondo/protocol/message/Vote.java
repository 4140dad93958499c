package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.TxnId;
import java.util.List;

/** The answer to {@link PreAccept}. */
public record Vote(TxnId id, List<TokenVote> votes) implements Message.Reply, Message.Durable, Message.Counted {
    /** A yes if {@code micros} is the proposed timestamp, otherwise a no with a higher one. */
    public record TokenVote(long token, long micros, Dependencies dependencies) {

        void writeTo(ByteWriter buffer) {
            buffer.writeLong(token);
            buffer.writeLong(micros);
            TxnCodec.writeDependencies(buffer, dependencies);
        }

        static TokenVote readFrom(ByteReader buffer) {
            return new TokenVote(buffer.readLong(), buffer.readLong(), TxnCodec.readDependencies(buffer));
        }
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeVarint(votes.size());
        for (int index = 0; index < votes.size(); index++) {
            votes.get(index).writeTo(buffer);
        }
    }

    static Vote readFrom(ByteReader buffer) {
        return new Vote(TxnCodec.readId(buffer), buffer.readList(TokenVote::readFrom));
    }
}
