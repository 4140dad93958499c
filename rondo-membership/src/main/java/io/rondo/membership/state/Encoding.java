package io.rondo.membership.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.ring.FeatureLevel;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** The frame and the field types that every stored and wire format of this module shares. */
public final class Encoding {
    public static final int FORMAT_VERSION = 1;

    private Encoding() {}

    /** The format version, followed by what {@code writer} writes. */
    public static byte[] encode(Consumer<ByteBuf> writer) {
        ByteBuf buffer = Unpooled.buffer();
        buffer.writeByte(FORMAT_VERSION);
        writer.accept(buffer);
        return ByteBufUtil.getBytes(buffer);
    }

    /**
     * The inverse of {@link #encode}.
     *
     * @throws IllegalArgumentException if {@code bytes} are malformed or have another format version
     */
    public static <T> T decode(byte[] bytes, Function<ByteBuf, T> reader) {
        ByteBuf buffer = Unpooled.wrappedBuffer(bytes);
        try {
            int version = buffer.readUnsignedByte();
            if (version != FORMAT_VERSION) {
                throw new IllegalArgumentException(
                        "membership format version " + version + " is not the supported version " + FORMAT_VERSION);
            }
            return reader.apply(buffer);
        } catch (IndexOutOfBoundsException | ArithmeticException e) {
            throw new IllegalArgumentException("malformed membership data of " + bytes.length + " bytes", e);
        }
    }

    public static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    public static void writeString(ByteBuf buffer, String text) {
        Wire.writeBytes(buffer, text.getBytes(StandardCharsets.UTF_8));
    }

    public static String readString(ByteBuf buffer) {
        return new String(Wire.readBytes(buffer), StandardCharsets.UTF_8);
    }

    public static void writeUuid(ByteBuf buffer, UUID uuid) {
        buffer.writeLong(uuid.getMostSignificantBits()).writeLong(uuid.getLeastSignificantBits());
    }

    public static UUID readUuid(ByteBuf buffer) {
        return new UUID(buffer.readLong(), buffer.readLong());
    }

    public static void writeAddress(ByteBuf buffer, Address address) {
        writeString(buffer, address.host());
        buffer.writeShort(address.port());
    }

    public static Address readAddress(ByteBuf buffer) {
        return new Address(readString(buffer), buffer.readUnsignedShort());
    }

    /** Omits the release, which each format appends at its end. */
    public static void writeDescriptor(ByteBuf buffer, NodeDescriptor descriptor) {
        writeAddress(buffer, descriptor.address());
        buffer.writeShort(descriptor.clientPort()).writeShort(descriptor.adminPort());
        writeString(buffer, descriptor.zone());
    }

    public static NodeDescriptor readDescriptor(ByteBuf buffer) {
        return new NodeDescriptor(
                readAddress(buffer),
                buffer.readUnsignedShort(),
                buffer.readUnsignedShort(),
                readString(buffer),
                NodeDescriptor.LEGACY_RELEASE);
    }

    /** Appends the fields that release 0.7.0 has added to a descriptor, unless {@code descriptor} is of an earlier release. */
    public static void writeDescriptorExtension(ByteBuf buffer, NodeDescriptor descriptor) {
        if (descriptor.release() >= FeatureLevel.RELEASE_0_7) {
            Wire.writeNullable(buffer, descriptor.clientHost(), Encoding::writeString);
            writeString(buffer, descriptor.datacenter());
            buffer.writeDouble(descriptor.weight());
        }
    }

    public static NodeDescriptor readDescriptorExtension(ByteBuf buffer, NodeDescriptor base) {
        return base.release() < FeatureLevel.RELEASE_0_7
                ? base
                : new NodeDescriptor(
                        base.address(),
                        base.clientPort(),
                        base.adminPort(),
                        base.zone(),
                        base.release(),
                        Wire.readNullable(buffer, Encoding::readString),
                        readString(buffer),
                        buffer.readDouble());
    }
}
