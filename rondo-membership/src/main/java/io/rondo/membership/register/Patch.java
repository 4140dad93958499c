package io.rondo.membership.register;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rondo.membership.state.Encoding;
import io.rondo.protocol.codec.Wire;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two byte strings: a checksum of the result, then steps that each append literal bytes and a
 * slice of the base.
 */
final class Patch {
    private static final int BLOCK_LENGTH = 16;
    private static final int NO_MATCH = -1;

    private Patch() {}

    static byte[] create(byte[] base, byte[] result) {
        Long2IntOpenHashMap blockOffsets = new Long2IntOpenHashMap(base.length / BLOCK_LENGTH);
        for (int offset = 0; offset + BLOCK_LENGTH <= base.length; offset += BLOCK_LENGTH) {
            blockOffsets.putIfAbsent(hashBlock(base, offset), offset);
        }
        ByteBuf patch = Unpooled.buffer().writeInt(Encoding.computeChecksum(result, result.length));
        int literalStart = 0;
        int position = 0;
        while (position + BLOCK_LENGTH <= result.length) {
            int baseOffset = blockOffsets.getOrDefault(hashBlock(result, position), NO_MATCH);
            int length = baseOffset == NO_MATCH ? 0 : countEqualBytes(base, baseOffset, result, position);
            if (length < BLOCK_LENGTH) {
                position++;
                continue;
            }
            while (position > literalStart && baseOffset > 0 && base[baseOffset - 1] == result[position - 1]) {
                position--;
                baseOffset--;
                length++;
            }
            writeStep(patch, Arrays.copyOfRange(result, literalStart, position), baseOffset, length);
            position += length;
            literalStart = position;
        }
        writeStep(patch, Arrays.copyOfRange(result, literalStart, result.length), 0, 0);
        return ByteBufUtil.getBytes(patch);
    }

    /** The result of {@code patch}, or null if it is malformed or was made for another base. */
    static byte @Nullable [] apply(byte[] base, byte[] patch) {
        ByteBuf steps = Unpooled.wrappedBuffer(patch);
        ByteBuf output = Unpooled.buffer(0, RegisterCache.MAX_VALUE_BYTES);
        try {
            int checksum = steps.readInt();
            while (steps.isReadable()) {
                output.writeBytes(Wire.readBytes(steps));
                output.writeBytes(base, Wire.readIntVarint(steps), Wire.readIntVarint(steps));
            }
            byte[] result = ByteBufUtil.getBytes(output);
            return Encoding.computeChecksum(result, result.length) == checksum ? result : null;
        } catch (IndexOutOfBoundsException | IllegalArgumentException | ArithmeticException e) {
            return null;
        }
    }

    private static void writeStep(ByteBuf patch, byte[] literal, int baseOffset, int length) {
        Wire.writeBytes(patch, literal);
        Wire.writeVarint(patch, baseOffset);
        Wire.writeVarint(patch, length);
    }

    private static int countEqualBytes(byte[] base, int baseOffset, byte[] result, int position) {
        int mismatch = Arrays.mismatch(base, baseOffset, base.length, result, position, result.length);
        return mismatch < 0 ? base.length - baseOffset : mismatch;
    }

    private static long hashBlock(byte[] bytes, int offset) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return HashCommon.murmurHash3(buffer.getLong(offset)) ^ buffer.getLong(offset + Long.BYTES);
    }
}
