package io.rondo.membership.message;

import io.netty.buffer.ByteBuf;
import io.rondo.membership.message.ControlMessage.Announcement;
import io.rondo.membership.message.ControlMessage.DrainAcknowledgement;
import io.rondo.membership.message.ControlMessage.DrainNotice;
import io.rondo.membership.message.ControlMessage.IdentityReply;
import io.rondo.membership.message.ControlMessage.IdentityRequest;
import io.rondo.membership.message.ControlMessage.InitReply;
import io.rondo.membership.message.ControlMessage.InitRequest;
import io.rondo.membership.message.ControlMessage.JoinRefusal;
import io.rondo.membership.message.ControlMessage.JoinRequest;
import io.rondo.membership.message.ControlMessage.Ping;
import io.rondo.membership.message.ControlMessage.PingRequest;
import io.rondo.membership.message.ControlMessage.Pong;
import io.rondo.membership.message.ControlMessage.ProgressReply;
import io.rondo.membership.message.ControlMessage.ProgressRequest;
import io.rondo.membership.message.ControlMessage.ResponseStatusReply;
import io.rondo.membership.message.ControlMessage.ResponseStatusRequest;
import io.rondo.membership.message.ControlMessage.Retired;
import io.rondo.membership.message.ControlMessage.RevisionReply;
import io.rondo.membership.message.ControlMessage.RevisionRequest;
import io.rondo.membership.message.ControlMessage.SurveyReply;
import io.rondo.membership.message.ControlMessage.SurveyRequest;
import io.rondo.membership.message.ControlMessage.TraceReply;
import io.rondo.membership.message.ControlMessage.TraceRequest;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.ClusterParameters;
import io.rondo.membership.state.Encoding;
import io.rondo.membership.state.NodeDescriptor;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.ring.RangeStatus;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The wire format of control messages. New fields go at the end of a message, where older releases ignore them. */
public final class ControlCodec {
    private static final Format<Retired> RETIRED_FORMAT = new Format<>(Retired.class, (_, _) -> {}, _ -> new Retired());

    private record Format<T extends ControlMessage>(
            Class<T> type, BiConsumer<ByteBuf, T> writer, Function<ByteBuf, T> reader) {
        void write(ByteBuf buffer, ControlMessage message) {
            writer.accept(buffer, type.cast(message));
        }
    }

    /** The index of a format is its tag on the wire, so new formats are appended. */
    private static final List<Format<?>> FORMATS = List.of(
            new Format<>(
                    Ping.class,
                    (buffer, ping) -> {
                        buffer.writeLong(ping.sentMicros());
                        writeVersions(buffer, ping.versions());
                        buffer.writeLong(ping.statusDigest());
                        Wire.writeVarint(buffer, ping.promisedBallot());
                    },
                    buffer -> new Ping(
                            buffer.readLong(),
                            readVersions(buffer),
                            buffer.readLong(),
                            buffer.isReadable() ? Wire.readVarint(buffer) : 0)),
            new Format<>(
                    Pong.class,
                    (buffer, pong) -> {
                        buffer.writeLong(pong.pingSentMicros())
                                .writeLong(pong.wallMicros())
                                .writeLong(pong.clusterMicros());
                        writeVersions(buffer, pong.versions());
                        pong.clockState().writeTo(buffer);
                        writeOptionalFields(buffer, pong);
                    },
                    buffer -> new Pong(
                            buffer.readLong(),
                            buffer.readLong(),
                            buffer.readLong(),
                            readVersions(buffer),
                            ClockState.readFrom(buffer),
                            readWallOffset(buffer),
                            buffer.isReadable() && buffer.readBoolean(),
                            buffer.isReadable() ? Wire.readIntVarint(buffer) : 0)),
            new Format<>(
                    Announcement.class,
                    (buffer, announcement) -> {
                        writeVersions(buffer, announcement.versions());
                        Wire.writeList(buffer, announcement.statuses(), ControlCodec::writeNodeStatus);
                        announcement
                                .statuses()
                                .forEach(status ->
                                        Wire.writeNullable(buffer, status.newDescriptor(), Encoding::writeDescriptor));
                    },
                    buffer -> new Announcement(readVersions(buffer), readNodeStatuses(buffer))),
            new Format<>(
                    RevisionRequest.class,
                    (buffer, request) -> writeVersions(buffer, request.versions()),
                    buffer -> new RevisionRequest(readVersions(buffer))),
            new Format<>(
                    RevisionReply.class,
                    (buffer, reply) -> {
                        Wire.writeList(buffer, reply.revisions(), ControlCodec::writeRevisions);
                        writeVersions(buffer, reply.versions());
                    },
                    buffer -> new RevisionReply(
                            Wire.readList(buffer, ControlCodec::readRevisions),
                            buffer.isReadable() ? readVersions(buffer) : List.of())),
            new Format<>(
                    JoinRequest.class,
                    (buffer, request) -> {
                        Encoding.writeUuid(buffer, request.hostId());
                        Encoding.writeDescriptor(buffer, request.descriptor());
                        Wire.writeVarint(
                                buffer.writeInt(request.replacedNodeId()),
                                request.descriptor().release());
                        Encoding.writeDescriptorExtension(buffer, request.descriptor());
                    },
                    ControlCodec::readJoinRequest),
            new Format<>(
                    JoinRefusal.class,
                    (buffer, refusal) -> {
                        Encoding.writeUuid(buffer, refusal.hostId());
                        Encoding.writeString(buffer.writeBoolean(refusal.isRemoved()), refusal.reason());
                    },
                    buffer -> new JoinRefusal(
                            Encoding.readUuid(buffer), buffer.readBoolean(), Encoding.readString(buffer))),
            new Format<>(
                    ProgressRequest.class,
                    (buffer, request) -> buffer.writeInt(request.epoch()),
                    buffer -> new ProgressRequest(buffer.readInt())),
            new Format<>(
                    ProgressReply.class,
                    (buffer, reply) -> {
                        buffer.writeInt(reply.epoch());
                        Wire.writeList(buffer, reply.statuses(), ControlCodec::writeRangeStatus);
                    },
                    buffer ->
                            new ProgressReply(buffer.readInt(), Wire.readList(buffer, ControlCodec::readRangeStatus))),
            new Format<>(
                    InitRequest.class,
                    (buffer, request) -> {
                        buffer.writeLong(request.requestId());
                        Wire.writeList(buffer, request.hosts(), Encoding::writeAddress);
                        buffer.writeInt(request.parameters().replicationFactor())
                                .writeInt(request.parameters().dataRangeCount());
                    },
                    buffer -> new InitRequest(
                            buffer.readLong(),
                            Wire.readList(buffer, Encoding::readAddress),
                            new ClusterParameters(buffer.readInt(), buffer.readInt()))),
            new Format<>(
                    InitReply.class,
                    (buffer, reply) -> {
                        buffer.writeLong(reply.requestId())
                                .writeBoolean(reply.result().isAccepted());
                        Encoding.writeString(buffer, reply.result().message());
                    },
                    buffer -> new InitReply(
                            buffer.readLong(), new AdminResult(buffer.readBoolean(), Encoding.readString(buffer)))),
            new Format<>(
                    IdentityRequest.class,
                    (buffer, request) -> buffer.writeLong(request.requestId()).writeInt(request.hostIndex()),
                    buffer -> new IdentityRequest(buffer.readLong(), buffer.readInt())),
            new Format<>(
                    IdentityReply.class,
                    (buffer, reply) -> {
                        buffer.writeLong(reply.requestId()).writeInt(reply.hostIndex());
                        Encoding.writeUuid(buffer, reply.hostId());
                        Encoding.writeDescriptor(buffer, reply.descriptor());
                        Wire.writeVarint(buffer, reply.descriptor().release());
                        Encoding.writeDescriptorExtension(buffer, reply.descriptor());
                    },
                    buffer -> new IdentityReply(
                            buffer.readLong(),
                            buffer.readInt(),
                            Encoding.readUuid(buffer),
                            Encoding.readDescriptorExtension(
                                    buffer, Encoding.readDescriptor(buffer).withRelease(Wire.readIntVarint(buffer))))),
            new Format<>(
                    SurveyRequest.class,
                    (buffer, request) -> buffer.writeLong(request.requestId()),
                    buffer -> new SurveyRequest(buffer.readLong())),
            new Format<>(
                    SurveyReply.class,
                    (buffer, reply) -> {
                        writeVersions(buffer.writeLong(reply.requestId()), reply.versions());
                        Wire.writeList(buffer, reply.statuses(), ControlCodec::writeRangeStatus);
                        reply.statuses().forEach(status -> Wire.writeVarint(buffer, status.appliedBoundMicros()));
                    },
                    buffer -> new SurveyReply(buffer.readLong(), readVersions(buffer), readSurveyStatuses(buffer))),
            new Format<>(PingRequest.class, (_, _) -> {}, _ -> new PingRequest()),
            new Format<>(
                    ResponseStatusRequest.class,
                    (buffer, request) -> writeOrigin(buffer, request.origin()),
                    buffer -> new ResponseStatusRequest(readOrigin(buffer))),
            new Format<>(
                    ResponseStatusReply.class,
                    (buffer, reply) -> writeOrigin(buffer, reply.origin())
                            .writeByte(reply.status().ordinal()),
                    buffer -> new ResponseStatusReply(readOrigin(buffer), ResponseStatus.values()[buffer.readByte()])),
            new Format<>(
                    DrainNotice.class,
                    (buffer, notice) -> Wire.writeList(
                            buffer,
                            List.copyOf(notice.incarnations().entrySet()),
                            (output, entry) -> output.writeInt(entry.getKey()).writeInt(entry.getValue())),
                    buffer -> new DrainNotice(
                            Wire.readList(buffer, input -> Map.entry(input.readInt(), input.readInt())).stream()
                                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max)))),
            new Format<>(DrainAcknowledgement.class, (_, _) -> {}, _ -> new DrainAcknowledgement()),
            RETIRED_FORMAT,
            RETIRED_FORMAT,
            new Format<>(
                    TraceRequest.class,
                    (buffer, request) -> Encoding.writeUuid(buffer, request.traceId()),
                    buffer -> new TraceRequest(Encoding.readUuid(buffer))),
            new Format<>(
                    TraceReply.class,
                    (buffer, reply) -> {
                        Encoding.writeUuid(buffer, reply.traceId());
                        Wire.writeBytes(buffer, reply.trace());
                    },
                    buffer -> new TraceReply(Encoding.readUuid(buffer), Wire.readBytes(buffer))));

    private static final List<Class<?>> TYPES =
            FORMATS.stream().<Class<?>>map(Format::type).toList();

    private ControlCodec() {}

    public static byte[] encode(Envelope envelope) {
        return Encoding.encode(buffer -> {
            Wire.writeNullable(buffer, envelope.clusterId(), Encoding::writeUuid);
            Wire.writeVarint(buffer, envelope.nodeId());
            Encoding.writeAddress(buffer, envelope.address());
            int tag = TYPES.indexOf(envelope.message().getClass());
            buffer.writeByte(tag);
            FORMATS.get(tag).write(buffer, envelope.message());
        });
    }

    /**
     * The inverse of {@link #encode}.
     *
     * @throws IllegalArgumentException if {@code bytes} are malformed or have another format version
     */
    public static Envelope decode(byte[] bytes) {
        return Encoding.decode(
                bytes,
                buffer -> new Envelope(
                        Wire.readNullable(buffer, Encoding::readUuid),
                        Wire.readIntVarint(buffer),
                        Encoding.readAddress(buffer),
                        FORMATS.get(buffer.readByte()).reader().apply(buffer)));
    }

    /** Trailing defaults are omitted. An absent offset before the flag has the length 0. */
    private static void writeOptionalFields(ByteBuf buffer, Pong pong) {
        OptionalLong offsetMillis = pong.wallOffsetMillis();
        if (offsetMillis.isPresent() || pong.isCalendarProvisional() || pong.gapEpoch() > 0) {
            Wire.writeBytes(
                    buffer,
                    offsetMillis.isPresent()
                            ? BigInteger.valueOf(offsetMillis.getAsLong()).toByteArray()
                            : new byte[0]);
        }
        if (pong.isCalendarProvisional() || pong.gapEpoch() > 0) {
            buffer.writeBoolean(pong.isCalendarProvisional());
        }
        if (pong.gapEpoch() > 0) {
            Wire.writeVarint(buffer, pong.gapEpoch());
        }
    }

    private static OptionalLong readWallOffset(ByteBuf buffer) {
        byte[] bytes = buffer.isReadable() ? Wire.readBytes(buffer) : new byte[0];
        return bytes.length == 0 ? OptionalLong.empty() : OptionalLong.of(new BigInteger(bytes).longValueExact());
    }

    private static JoinRequest readJoinRequest(ByteBuf buffer) {
        UUID hostId = Encoding.readUuid(buffer);
        NodeDescriptor descriptor = Encoding.readDescriptor(buffer);
        int replacedNodeId = buffer.readInt();
        return new JoinRequest(
                hostId,
                Encoding.readDescriptorExtension(buffer, descriptor.withRelease(Wire.readIntVarint(buffer))),
                replacedNodeId);
    }

    private static void writeVersions(ByteBuf buffer, List<Long> versions) {
        Wire.writeList(buffer, versions, Wire::writeVarint);
    }

    private static List<Long> readVersions(ByteBuf buffer) {
        return Wire.readList(buffer, Wire::readVarint);
    }

    private static void writeRevisions(ByteBuf buffer, List<Revision> revisions) {
        Wire.writeList(buffer, revisions, (output, revision) -> revision.writeTo(output));
    }

    private static List<Revision> readRevisions(ByteBuf buffer) {
        return Wire.readList(buffer, Revision::readFrom);
    }

    private static void writeNodeStatus(ByteBuf buffer, NodeStatus status) {
        Wire.writeVarint(buffer, status.nodeId());
        Wire.writeVarint(buffer, status.sequence());
        buffer.writeBoolean(status.isSuspected());
        Wire.writeVarint(buffer, status.schemaVersion());
    }

    private static List<NodeStatus> readNodeStatuses(ByteBuf buffer) {
        List<NodeStatus> statuses = new ArrayList<>(Wire.readList(buffer, ControlCodec::readNodeStatus));
        if (buffer.isReadable()) {
            statuses.replaceAll(status -> new NodeStatus(
                    status.nodeId(),
                    status.sequence(),
                    status.isSuspected(),
                    status.schemaVersion(),
                    Wire.readNullable(buffer, Encoding::readDescriptor)));
        }
        return statuses;
    }

    private static NodeStatus readNodeStatus(ByteBuf buffer) {
        return new NodeStatus(
                Wire.readIntVarint(buffer),
                Wire.readVarint(buffer),
                buffer.readBoolean(),
                Wire.readVarint(buffer),
                null);
    }

    private static void writeRangeStatus(ByteBuf buffer, RangeStatus status) {
        Wire.writeVarint(buffer, status.range());
        buffer.writeBoolean(status.hasRows()).writeBoolean(status.isCurrent());
        Wire.writeVarint(buffer, status.drainedEpoch());
        Wire.writeVarint(buffer, status.completeMicros());
        Wire.writeVarint(buffer, status.pendingCount());
    }

    private static List<RangeStatus> readSurveyStatuses(ByteBuf buffer) {
        List<RangeStatus> statuses = new ArrayList<>(Wire.readList(buffer, ControlCodec::readRangeStatus));
        statuses.replaceAll(status -> status.withAppliedBound(Wire.readVarint(buffer)));
        return statuses;
    }

    private static RangeStatus readRangeStatus(ByteBuf buffer) {
        return new RangeStatus(
                Wire.readIntVarint(buffer),
                buffer.readBoolean(),
                buffer.readBoolean(),
                Wire.readIntVarint(buffer),
                Wire.readVarint(buffer),
                Wire.readIntVarint(buffer));
    }

    private static ByteBuf writeOrigin(ByteBuf buffer, WriteOrigin origin) {
        return buffer.writeInt(origin.nodeId())
                .writeInt(origin.incarnation())
                .writeLong(origin.connectionId())
                .writeLong(origin.timestamp());
    }

    private static WriteOrigin readOrigin(ByteBuf buffer) {
        return new WriteOrigin(buffer.readInt(), buffer.readInt(), buffer.readLong(), buffer.readLong());
    }
}
