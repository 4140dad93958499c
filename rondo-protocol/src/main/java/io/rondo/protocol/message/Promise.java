package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Acceptance;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.TxnId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to {@link Recover}. It has the definition if the replica does and the request did not. */
public record Promise(
        TxnId id,
        Ballot ballot,
        @Nullable Acceptance accepted,
        @Nullable Definition definition,
        List<TokenPromise> tokens)
        implements Message.Reply, Message.Durable, Message.Counted {
    /** The replica's state on one token. {@code isDoubtful} says that it may have lost some, and requires the feature level of release 0.7.0. */
    public record TokenPromise(long token, boolean hasVotedYes, boolean isDisowned, boolean isDoubtful) {
        private static final int DISOWNED_FLAG = 1;
        private static final int DOUBTFUL_FLAG = 2;

        void writeTo(ByteWriter buffer) {
            buffer.writeLong(token);
            buffer.writeBoolean(hasVotedYes);
            buffer.writeByte((isDisowned ? DISOWNED_FLAG : 0) | (isDoubtful ? DOUBTFUL_FLAG : 0));
        }

        static TokenPromise readFrom(ByteReader buffer) {
            long token = buffer.readLong();
            boolean hasVotedYes = buffer.readBoolean();
            int flags = buffer.readByte();
            return new TokenPromise(token, hasVotedYes, (flags & DISOWNED_FLAG) != 0, (flags & DOUBTFUL_FLAG) != 0);
        }
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        TxnCodec.writeBallot(buffer, ballot);
        buffer.writeNullable(accepted, TxnCodec::writeAcceptance);
        buffer.writeNullable(definition, TxnCodec::writeDefinition);
        buffer.writeList(tokens, (output, element) -> element.writeTo(output));
    }

    static Promise readFrom(ByteReader buffer) {
        return new Promise(
                TxnCodec.readId(buffer),
                TxnCodec.readBallot(buffer),
                buffer.readNullable(TxnCodec::readAcceptance),
                buffer.readNullable(TxnCodec::readDefinition),
                buffer.readList(TokenPromise::readFrom));
    }
}
