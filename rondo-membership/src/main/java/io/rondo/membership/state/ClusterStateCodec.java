package io.rondo.membership.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.ring.ArchiveConfig;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.ring.ClockGaps.Gap;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.ring.Loss;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The bytes of the cluster register. Equal neighbouring ranges are stored as one run. A change to one range or node
 * alters only nearby bytes, which keeps patches small.
 */
public final class ClusterStateCodec {
    private static final int NO_DRAINING_RELEASE = Integer.MAX_VALUE;

    private ClusterStateCodec() {}

    public static byte[] encode(ClusterState state) {
        return Encoding.encode(buffer -> {
            Encoding.writeUuid(buffer, state.clusterId());
            Wire.writeVarint(buffer, state.replicationFactor());
            Wire.writeVarint(buffer, state.topology().ranges().dataRangeCount());
            Wire.writeVarint(buffer, state.nextNodeId());
            Wire.writeList(buffer, state.nodes(), ClusterStateCodec::writeNode);
            Wire.writeList(buffer, state.departedHostIds(), Encoding::writeUuid);
            writeRuns(buffer, state.topology().placements(), ClusterStateCodec::writePlacement);
            writeRuns(buffer, state.plan().goals(), ClusterStateCodec::writeNodeSet);
            Wire.writeVarint(buffer, state.plan().moveCount());
            Wire.writeVarint(buffer, state.plan().createdMicros());
            Wire.writeList(buffer, state.topology().losses(), ClusterStateCodec::writeLoss);
            Wire.writeList(
                    buffer,
                    state.nodes(),
                    (output, node) -> Wire.writeVarint(output, node.descriptor().release()));
            List<Gap> gaps = state.topology().clockGaps().gaps();
            FeatureLevel level = state.getFeatureLevel();
            // Founders of different releases must encode the first state alike.
            if (state.drainingRelease().isPresent()
                    || !state.departures().isEmpty()
                    || !gaps.isEmpty()
                    || level.supportsRelease07()) {
                Wire.writeVarint(buffer, state.drainingRelease().orElse(NO_DRAINING_RELEASE));
                Wire.writeList(buffer, state.departures(), ClusterStateCodec::writeDeparture);
            }
            if (!gaps.isEmpty() || level.supportsRelease07()) {
                Wire.writeList(buffer, gaps, ClusterStateCodec::writeGap);
            }
            if (level.supportsRelease07()) {
                writeLevel(buffer, level);
                ArchiveConfig archive = state.topology().archive();
                Wire.writeList(buffer, archive == null ? List.of() : List.of(archive), ClusterStateCodec::writeArchive);
                state.nodes().forEach(node -> Encoding.writeDescriptorExtension(buffer, node.descriptor()));
                state.policy().writeTo(buffer);
            }
            if (level.supportsRelease08()) {
                buffer.writeLong(level.release08Micros());
            }
        });
    }

    public static ClusterState decode(Register.Value value) {
        return Encoding.decode(value.bytes(), buffer -> {
            UUID clusterId = Encoding.readUuid(buffer);
            ClusterParameters parameters =
                    new ClusterParameters(Wire.readIntVarint(buffer), Wire.readIntVarint(buffer));
            Ranges ranges = new Ranges(parameters.dataRangeCount());
            int nextNodeId = Wire.readIntVarint(buffer);
            List<Node> nodes = List.copyOf(Wire.readList(buffer, ClusterStateCodec::readNode));
            List<UUID> departedHostIds = List.copyOf(Wire.readList(buffer, Encoding::readUuid));
            List<Placement> placements = readRuns(buffer, ranges.getCount(), ClusterStateCodec::readPlacement);
            List<NodeSet> goals = readRuns(buffer, ranges.getCount(), ClusterStateCodec::readNodeSet);
            Plan plan = new Plan(goals, Wire.readIntVarint(buffer), Wire.readVarint(buffer));
            List<Loss> losses = List.copyOf(Wire.readList(buffer, ClusterStateCodec::readLoss));
            List<Node> nodesWithReleases = buffer.isReadable() ? readReleases(buffer, nodes) : nodes;
            OptionalInt drainingRelease = readDrainingRelease(buffer);
            List<Departure> departures = readOptionalList(buffer, ClusterStateCodec::readDeparture);
            ClockGaps gaps = new ClockGaps(readOptionalList(buffer, ClusterStateCodec::readGap));
            FeatureLevel level = buffer.isReadable() ? readLevel(buffer) : FeatureLevel.LEGACY;
            List<ArchiveConfig> archives = readOptionalList(buffer, ClusterStateCodec::readArchive);
            List<Node> completeNodes =
                    level.supportsRelease07() ? readExtensions(buffer, nodesWithReleases) : nodesWithReleases;
            ClusterPolicy policy = level.supportsRelease07() ? ClusterPolicy.readFrom(buffer) : ClusterPolicy.EMPTY;
            if (level.supportsRelease08()) {
                level = new FeatureLevel(level.release(), level.raisedMicros(), level.epoch(), buffer.readLong());
            }
            return new ClusterState(
                    clusterId,
                    parameters.replicationFactor(),
                    nextNodeId,
                    completeNodes,
                    departedHostIds,
                    new Topology(
                            Math.toIntExact(value.version()),
                            ranges,
                            placements,
                            losses,
                            gaps,
                            level,
                            archives.isEmpty() ? null : archives.getFirst()),
                    plan,
                    drainingRelease,
                    departures,
                    policy);
        });
    }

    private static <T> List<T> readOptionalList(ByteBuf buffer, Function<ByteBuf, T> reader) {
        return buffer.isReadable() ? List.copyOf(Wire.readList(buffer, reader)) : List.of();
    }

    private static void writeLevel(ByteBuf buffer, FeatureLevel level) {
        Wire.writeVarint(buffer, level.release());
        buffer.writeLong(level.raisedMicros());
        Wire.writeVarint(buffer, level.epoch());
    }

    private static FeatureLevel readLevel(ByteBuf buffer) {
        return new FeatureLevel(Wire.readIntVarint(buffer), buffer.readLong(), Wire.readIntVarint(buffer), 0);
    }

    private static void writeArchive(ByteBuf buffer, ArchiveConfig archive) {
        ArchiveConfig.Options options = archive.options();
        Wire.writeBytes(
                buffer.writeInt(archive.epoch()).writeLong(archive.startMicros()),
                options.location().getBytes(UTF_8));
        Wire.writeBytes(buffer, options.keyFile().getBytes(UTF_8));
        buffer.writeLong(options.retentionMicros())
                .writeLong(options.baseIntervalMicros())
                .writeLong(options.spoolBytes());
    }

    private static ArchiveConfig readArchive(ByteBuf buffer) {
        return new ArchiveConfig(
                buffer.readInt(),
                buffer.readLong(),
                new ArchiveConfig.Options(
                        new String(Wire.readBytes(buffer), UTF_8),
                        new String(Wire.readBytes(buffer), UTF_8),
                        buffer.readLong(),
                        buffer.readLong(),
                        buffer.readLong()));
    }

    private static void writeGap(ByteBuf buffer, Gap gap) {
        buffer.writeInt(gap.epoch())
                .writeLong(gap.outageMicros())
                .writeLong(gap.startMicros())
                .writeLong(gap.endMicros());
    }

    private static Gap readGap(ByteBuf buffer) {
        return new Gap(buffer.readInt(), buffer.readLong(), buffer.readLong(), buffer.readLong());
    }

    private static OptionalInt readDrainingRelease(ByteBuf buffer) {
        int release = buffer.isReadable() ? Wire.readIntVarint(buffer) : NO_DRAINING_RELEASE;
        return release == NO_DRAINING_RELEASE ? OptionalInt.empty() : OptionalInt.of(release);
    }

    private static void writeDeparture(ByteBuf buffer, Departure departure) {
        Wire.writeVarint(buffer, departure.nodeId());
        Encoding.writeAddress(buffer, departure.address());
    }

    private static Departure readDeparture(ByteBuf buffer) {
        return new Departure(Wire.readIntVarint(buffer), Encoding.readAddress(buffer));
    }

    /** Release 0.4.0 ignores this list, and omits it from the states that it writes. */
    private static List<Node> readReleases(ByteBuf buffer, List<Node> nodes) {
        List<Integer> releases = Wire.readList(buffer, Wire::readIntVarint);
        return IntStream.range(0, nodes.size())
                .mapToObj(index -> nodes.get(index)
                        .withDescriptor(nodes.get(index).descriptor().withRelease(releases.get(index))))
                .toList();
    }

    private static List<Node> readExtensions(ByteBuf buffer, List<Node> nodes) {
        return nodes.stream()
                .map(node -> node.withDescriptor(Encoding.readDescriptorExtension(buffer, node.descriptor())))
                .toList();
    }

    private static void writeNode(ByteBuf buffer, Node node) {
        Wire.writeVarint(buffer, node.id());
        Encoding.writeUuid(buffer, node.hostId());
        Encoding.writeDescriptor(buffer, node.descriptor());
        buffer.writeByte(node.state().ordinal());
    }

    private static Node readNode(ByteBuf buffer) {
        return new Node(
                Wire.readIntVarint(buffer),
                Encoding.readUuid(buffer),
                Encoding.readDescriptor(buffer),
                NodeState.values()[buffer.readByte()]);
    }

    private static void writePlacement(ByteBuf buffer, Placement placement) {
        Wire.writeVarint(buffer, placement.epoch());
        buffer.writeByte(placement.phase().ordinal());
        writeNodeSet(buffer, placement.source());
        if (placement.phase() != Placement.Phase.STABLE) {
            writeNodeSet(buffer, placement.target());
        }
    }

    private static Placement readPlacement(ByteBuf buffer) {
        int epoch = Wire.readIntVarint(buffer);
        Placement.Phase phase = Placement.Phase.values()[buffer.readByte()];
        NodeSet source = readNodeSet(buffer);
        return new Placement(epoch, phase, source, phase == Placement.Phase.STABLE ? source : readNodeSet(buffer));
    }

    private static void writeLoss(ByteBuf buffer, Loss loss) {
        Wire.writeVarint(buffer, loss.epoch());
        Wire.writeVarint(buffer, loss.micros());
        Wire.writeList(
                buffer, loss.nodeIds().stream().boxed().toList(), (output, nodeId) -> Wire.writeVarint(output, nodeId));
        Wire.writeBytes(buffer, loss.ranges().toByteArray());
    }

    private static Loss readLoss(ByteBuf buffer) {
        return new Loss(
                Wire.readIntVarint(buffer),
                Wire.readVarint(buffer),
                NodeSet.of(Wire.readList(buffer, Wire::readIntVarint).stream()
                        .mapToInt(Integer::intValue)
                        .toArray()),
                BitSet.valueOf(Wire.readBytes(buffer)));
    }

    private static void writeNodeSet(ByteBuf buffer, NodeSet nodes) {
        buffer.writeByte(nodes.size());
        for (int index = 0; index < nodes.size(); index++) {
            Wire.writeVarint(buffer, nodes.get(index));
        }
    }

    private static NodeSet readNodeSet(ByteBuf buffer) {
        int[] nodeIds = new int[buffer.readUnsignedByte()];
        Arrays.setAll(nodeIds, index -> Wire.readIntVarint(buffer));
        return NodeSet.of(nodeIds);
    }

    private static <T> void writeRuns(ByteBuf buffer, List<T> values, BiConsumer<ByteBuf, T> writer) {
        int start = 0;
        for (int end = 1; end <= values.size(); end++) {
            if (end == values.size() || !values.get(end).equals(values.get(start))) {
                Wire.writeVarint(buffer, end - start);
                writer.accept(buffer, values.get(start));
                start = end;
            }
        }
    }

    private static <T> List<T> readRuns(ByteBuf buffer, int count, Function<ByteBuf, T> reader) {
        List<T> values = new ArrayList<>(count);
        while (values.size() < count) {
            int length = Wire.readIntVarint(buffer);
            if (length < 1 || length > count - values.size()) {
                throw new IllegalArgumentException(
                        "run of " + length + " ranges at range " + values.size() + " of " + count);
            }
            values.addAll(Collections.nCopies(length, reader.apply(buffer)));
        }
        return Collections.unmodifiableList(values);
    }
}
