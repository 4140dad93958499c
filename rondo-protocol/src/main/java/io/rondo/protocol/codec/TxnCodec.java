package io.rondo.protocol.codec;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Acceptance;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.Frontiers;
import io.rondo.protocol.txn.Notice;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TokenDependencies;
import io.rondo.protocol.txn.TxnId;
import io.rondo.protocol.txn.TxnRef;
import java.util.List;

/** Encodes the values of the {@code txn} package. */
public final class TxnCodec {
    // The flags of each token of a definition.
    private static final int MEMBER_FLAG = 1;
    private static final int MIXED_REPLICA_SETS_FLAG = 2;
    private static final int ANCHOR_FLAG = 4;

    /** Precedes the timestamp of an acceptance that has an outcome. It is no valid timestamp. */
    private static final long OUTCOME_MARKER = Acceptance.INVALID + 1;

    private TxnCodec() {}

    public static void writeId(ByteWriter buffer, TxnId id) {
        buffer.writeLong(id.micros()).writeLong(id.origin()).writeLong(id.sequence());
    }

    public static TxnId readId(ByteReader buffer) {
        return new TxnId(buffer.readLong(), buffer.readLong(), buffer.readLong());
    }

    public static void writeTimestamp(ByteWriter buffer, Timestamp timestamp) {
        buffer.writeLong(timestamp.micros()).writeLong(timestamp.origin()).writeLong(timestamp.sequence());
    }

    public static Timestamp readTimestamp(ByteReader buffer) {
        return new Timestamp(buffer.readLong(), buffer.readLong(), buffer.readLong());
    }

    public static void writeBallot(ByteWriter buffer, Ballot ballot) {
        buffer.writeVarint(ballot.round());
        if (!ballot.isZero()) {
            buffer.writeLong(ballot.origin()).writeLong(ballot.sequence());
        }
    }

    public static Ballot readBallot(ByteReader buffer) {
        long round = buffer.readVarlong();
        return round == 0 ? Ballot.ZERO : new Ballot(round, buffer.readLong(), buffer.readLong());
    }

    public static void writeAcceptance(ByteWriter buffer, Acceptance acceptance) {
        writeBallot(buffer, acceptance.ballot());
        if (acceptance.outcome() == null) {
            buffer.writeLong(acceptance.micros());
        } else {
            buffer.writeLong(OUTCOME_MARKER).writeLong(acceptance.micros()).writeBytes(acceptance.outcome());
        }
    }

    public static Acceptance readAcceptance(ByteReader buffer) {
        Ballot ballot = readBallot(buffer);
        long micros = buffer.readLong();
        return micros == OUTCOME_MARKER
                ? new Acceptance(ballot, buffer.readLong(), buffer.readBytes())
                : new Acceptance(ballot, micros);
    }

    public static void writeDefinition(ByteWriter buffer, Definition definition) {
        writeId(buffer, definition.id());
        buffer.writeLongs(definition.tokens());
        int sharedFlags = definition.hasMixedReplicaSets() ? MIXED_REPLICA_SETS_FLAG : 0;
        for (int index = 0; index < definition.tokens().length; index++) {
            buffer.writeByte(sharedFlags
                    | (definition.isMember()[index] ? MEMBER_FLAG : 0)
                    | (index == definition.anchorIndex() ? ANCHOR_FLAG : 0));
        }
        buffer.writeByteArrays(definition.commands());
    }

    public static Definition readDefinition(ByteReader buffer) {
        TxnId id = readId(buffer);
        long[] tokens = buffer.readLongs();
        boolean[] isMember = new boolean[tokens.length];
        int flags = 0;
        int anchorIndex = Definition.NO_ANCHOR;
        for (int index = 0; index < tokens.length; index++) {
            flags = buffer.readByte();
            isMember[index] = (flags & MEMBER_FLAG) != 0;
            anchorIndex = (flags & ANCHOR_FLAG) != 0 ? index : anchorIndex;
        }
        return new Definition(
                id,
                tokens,
                isMember,
                buffer.readList(ByteReader::readBytes),
                (flags & MIXED_REPLICA_SETS_FLAG) != 0,
                anchorIndex);
    }

    public static void writeDependencies(ByteWriter buffer, Dependencies dependencies) {
        writeTimestamp(buffer, dependencies.frontier());
        List<TxnId> pending = dependencies.pending();
        int count = pending.size();
        buffer.writeVarint(count);
        for (int index = 0; index < count; index++) {
            writeId(buffer, pending.get(index));
        }
    }

    public static Dependencies readDependencies(ByteReader buffer) {
        return new Dependencies(readTimestamp(buffer), buffer.readList(TxnCodec::readId));
    }

    public static void writeTokenDependencies(ByteWriter buffer, TokenDependencies value) {
        writeDependencies(buffer.writeLong(value.token()), value.dependencies());
    }

    public static TokenDependencies readTokenDependencies(ByteReader buffer) {
        return new TokenDependencies(buffer.readLong(), readDependencies(buffer));
    }

    public static void writeEffect(ByteWriter buffer, Effect effect) {
        writeTimestamp(buffer.writeLong(effect.token()), effect.predecessor());
        List<Write> writes = effect.listEncodedWrites();
        int count = writes.size();
        buffer.writeVarint(count);
        for (int index = 0; index < count; index++) {
            RowCodec.writeWrite(buffer, writes.get(index));
        }
    }

    public static Effect readEffect(ByteReader buffer) {
        return Effect.fromEncodedWrites(buffer.readLong(), readTimestamp(buffer), buffer.readList(RowCodec::readWrite));
    }

    public static void writeRef(ByteWriter buffer, TxnRef ref) {
        writeId(buffer, ref.id());
        buffer.writeLong(ref.token());
    }

    public static TxnRef readRef(ByteReader buffer) {
        return new TxnRef(readId(buffer), buffer.readLong());
    }

    public static void writeNotice(ByteWriter buffer, Notice notice) {
        buffer.writeVarint(notice.nodeId());
        buffer.writeVarint(notice.incarnation());
        buffer.writeList(notice.survivors(), TxnCodec::writeId);
    }

    public static Notice readNotice(ByteReader buffer) {
        return new Notice(buffer.readVarint(), buffer.readVarint(), buffer.readList(TxnCodec::readId));
    }

    public static void writeFrontiers(ByteWriter buffer, Frontiers frontiers) {
        writeBound(buffer, frontiers.watermark());
        buffer.writeList(frontiers.tokens(), TxnCodec::writeTokenDependencies);
    }

    public static Frontiers readFrontiers(ByteReader buffer) {
        return new Frontiers(readBound(buffer), buffer.readList(TxnCodec::readTokenDependencies));
    }

    public static void writeBound(ByteWriter buffer, Bound bound) {
        Bound.writeExceptions(buffer.writeLong(bound.micros()), bound);
    }

    public static Bound readBound(ByteReader buffer) {
        return Bound.readExceptions(buffer, buffer.readLong());
    }
}
