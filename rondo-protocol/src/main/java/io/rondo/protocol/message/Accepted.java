package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.TokenDependencies;
import io.rondo.protocol.txn.TxnId;
import java.util.List;

/** The answer to {@link Accept}, with the dependencies below the accepted timestamp. */
public record Accepted(TxnId id, Ballot ballot, List<TokenDependencies> dependencies)
        implements Message.Reply, Message.Durable, Message.Counted {

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        TxnCodec.writeBallot(buffer, ballot);
        buffer.writeList(dependencies, TxnCodec::writeTokenDependencies);
    }

    static Accepted readFrom(ByteReader buffer) {
        return new Accepted(
                TxnCodec.readId(buffer), TxnCodec.readBallot(buffer), buffer.readList(TxnCodec::readTokenDependencies));
    }
}
