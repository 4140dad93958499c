package io.rondo.protocol.codec;

import io.netty.buffer.ByteBuf;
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
import java.util.Map;
import java.util.TreeMap;

/** Encodes the values of the {@code txn} package. */
public final class TxnCodec {
    private TxnCodec() {}

    public static void writeId(ByteBuf buffer, TxnId id) {
        buffer.writeLong(id.micros()).writeLong(id.origin()).writeLong(id.sequence());
    }

    public static TxnId readId(ByteBuf buffer) {
        return new TxnId(buffer.readLong(), buffer.readLong(), buffer.readLong());
    }

    public static void writeTimestamp(ByteBuf buffer, Timestamp timestamp) {
        buffer.writeLong(timestamp.micros()).writeLong(timestamp.origin()).writeLong(timestamp.sequence());
    }

    public static Timestamp readTimestamp(ByteBuf buffer) {
        return new Timestamp(buffer.readLong(), buffer.readLong(), buffer.readLong());
    }

    public static void writeBallot(ByteBuf buffer, Ballot ballot) {
        Wire.writeVarint(buffer, ballot.round());
        if (!ballot.isZero()) {
            buffer.writeLong(ballot.origin()).writeLong(ballot.sequence());
        }
    }

    public static Ballot readBallot(ByteBuf buffer) {
        long round = Wire.readVarint(buffer);
        return round == 0 ? Ballot.ZERO : new Ballot(round, buffer.readLong(), buffer.readLong());
    }

    public static void writeAcceptance(ByteBuf buffer, Acceptance acceptance) {
        writeBallot(buffer, acceptance.ballot());
        buffer.writeLong(acceptance.micros());
    }

    public static Acceptance readAcceptance(ByteBuf buffer) {
        return new Acceptance(readBallot(buffer), buffer.readLong());
    }

    public static void writeDefinition(ByteBuf buffer, Definition definition) {
        writeId(buffer, definition.id());
        Wire.writeLongs(buffer, definition.tokens());
        for (boolean isMember : definition.isMember()) {
            buffer.writeBoolean(isMember);
        }
        Wire.writeList(buffer, definition.commands(), Wire::writeBytes);
    }

    public static Definition readDefinition(ByteBuf buffer) {
        TxnId id = readId(buffer);
        long[] tokens = Wire.readLongs(buffer);
        boolean[] isMember = new boolean[tokens.length];
        for (int index = 0; index < tokens.length; index++) {
            isMember[index] = buffer.readBoolean();
        }
        return new Definition(id, tokens, isMember, Wire.readList(buffer, Wire::readBytes));
    }

    public static void writeDependencies(ByteBuf buffer, Dependencies dependencies) {
        writeTimestamp(buffer, dependencies.frontier());
        Wire.writeList(buffer, dependencies.pending(), TxnCodec::writeId);
    }

    public static Dependencies readDependencies(ByteBuf buffer) {
        return new Dependencies(readTimestamp(buffer), Wire.readList(buffer, TxnCodec::readId));
    }

    public static void writeTokenDependencies(ByteBuf buffer, TokenDependencies value) {
        writeDependencies(buffer.writeLong(value.token()), value.dependencies());
    }

    public static TokenDependencies readTokenDependencies(ByteBuf buffer) {
        return new TokenDependencies(buffer.readLong(), readDependencies(buffer));
    }

    public static void writeEffect(ByteBuf buffer, Effect effect) {
        writeTimestamp(buffer.writeLong(effect.token()), effect.predecessor());
        Wire.writeList(buffer, effect.writes(), RowCodec::writeWrite);
    }

    public static Effect readEffect(ByteBuf buffer) {
        return new Effect(buffer.readLong(), readTimestamp(buffer), Wire.readList(buffer, RowCodec::readWrite));
    }

    public static void writeRef(ByteBuf buffer, TxnRef ref) {
        writeId(buffer, ref.id());
        buffer.writeLong(ref.token());
    }

    public static TxnRef readRef(ByteBuf buffer) {
        return new TxnRef(readId(buffer), buffer.readLong());
    }

    public static void writeNotice(ByteBuf buffer, Notice notice) {
        Wire.writeVarint(buffer, notice.nodeId());
        Wire.writeVarint(buffer, notice.incarnation());
        Wire.writeList(buffer, notice.survivors(), TxnCodec::writeId);
    }

    public static Notice readNotice(ByteBuf buffer) {
        return new Notice(
                Wire.readIntVarint(buffer), Wire.readIntVarint(buffer), Wire.readList(buffer, TxnCodec::readId));
    }

    public static void writeFrontiers(ByteBuf buffer, Frontiers frontiers) {
        writeBound(buffer, frontiers.watermark());
        Wire.writeList(buffer, frontiers.tokens(), TxnCodec::writeTokenDependencies);
    }

    public static Frontiers readFrontiers(ByteBuf buffer) {
        return new Frontiers(readBound(buffer), Wire.readList(buffer, TxnCodec::readTokenDependencies));
    }

    public static void writeBound(ByteBuf buffer, Bound bound) {
        writeExceptions(buffer.writeLong(bound.micros()), bound);
    }

    public static Bound readBound(ByteBuf buffer) {
        return readExceptions(buffer, buffer.readLong());
    }

    public static void writeExceptions(ByteBuf buffer, Bound bound) {
        Wire.writeVarint(buffer, bound.exceptions().size());
        if (bound.hasExceptions()) {
            bound.exceptions()
                    .forEach((token, micros) -> buffer.writeLong(token).writeLong(micros));
        }
    }

    /** Reads the exceptions of the bound at {@code micros}. */
    public static Bound readExceptions(ByteBuf buffer, long micros) {
        int count = Wire.readIntVarint(buffer);
        Map<Long, Long> microsByToken = count == 0 ? Map.of() : new TreeMap<>();
        for (int index = 0; index < count; index++) {
            microsByToken.put(buffer.readLong(), buffer.readLong());
        }
        return Bound.of(micros, microsByToken);
    }
}
