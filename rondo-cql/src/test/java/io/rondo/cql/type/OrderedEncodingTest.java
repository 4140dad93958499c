package io.rondo.cql.type;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

final class OrderedEncodingTest {
    @Property
    void ordersIntegers(@ForAll long first, @ForAll long second) {
        check(NativeType.BIGINT, Values.ofLong(first), Values.ofLong(second), Long.compare(first, second));
        check(NativeType.INT, Values.ofInt((int) first), Values.ofInt((int) second), Integer.compare((int) first, (int)
                second));
    }

    @Property
    void ordersVarints(@ForAll BigInteger first, @ForAll BigInteger second) {
        check(NativeType.VARINT, first.pow(3).toByteArray(), second.pow(3).toByteArray(), first.compareTo(second));
    }

    @Property
    void ordersDoubles(@ForAll long firstBits, @ForAll double second) {
        double first = Double.longBitsToDouble(firstBits);
        check(NativeType.DOUBLE, Values.ofDouble(first), Values.ofDouble(second), Double.compare(first, second));
        check(
                NativeType.FLOAT,
                Values.ofFloat((float) first),
                Values.ofFloat((float) second),
                Float.compare((float) first, (float) second));
    }

    @Property
    void ordersDecimals(@ForAll BigDecimal first, @ForAll BigDecimal second, @ForAll byte exponent) {
        BigDecimal scaled = second.scaleByPowerOfTen(exponent / 32).stripTrailingZeros();
        check(
                NativeType.DECIMAL,
                Values.ofDecimal(first.stripTrailingZeros()),
                Values.ofDecimal(scaled),
                first.compareTo(scaled));
        assertThat(NativeType.DECIMAL.compare(Values.ofDecimal(first), Values.ofDecimal(first.setScale(9))))
                .isZero();
    }

    @Property
    void ordersBlobs(@ForAll("blobs") byte[] first, @ForAll("blobs") byte[] second) {
        check(NativeType.BLOB, first, second, Arrays.compareUnsigned(first, second));
    }

    @Property
    void ordersListsByElementThenLength(@ForAll("blobs") byte[] first, @ForAll("blobs") byte[] second) {
        ListType type = new ListType(NativeType.TINYINT, true);
        Function<byte[], byte[]> toList = bytes -> type.pack(IntStream.range(0, bytes.length)
                .mapToObj(index -> new byte[] {bytes[index]})
                .toList());
        check(type, toList.apply(first), toList.apply(second), Arrays.compare(first, second));
    }

    @Property
    void ordersTimeUuidsByTime(@ForAll int firstSeconds, @ForAll int secondSeconds, @ForAll long lowBits) {
        byte[] first = Uuids.createTimeBased(firstSeconds * 10_000_000L, lowBits);
        check(
                NativeType.TIMEUUID,
                first,
                Uuids.createTimeBased(secondSeconds * 10_000_000L, lowBits),
                Integer.compare(firstSeconds, secondSeconds));
        assertThat(Uuids.getUnixMillis(first)).isEqualTo(firstSeconds * 1000L);
    }

    @Property
    void restoresAnyUuid(@ForAll long highBits, @ForAll long lowBits) {
        check(NativeType.UUID, Uuids.create(highBits, lowBits), Uuids.create(highBits, lowBits), 0);
    }

    @Property
    void restoresDurations(@ForAll int months, @ForAll long nanos) {
        CqlDuration duration = new CqlDuration(months >>> 1, 0, nanos >>> 1);
        assertThat(CqlDuration.decode(duration.encode())).isEqualTo(duration);
        assertThat(DurationText.parse(DurationText.format(duration))).isEqualTo(duration);
    }

    @Property
    void refusesMalformedValuesWithCqlErrors(@ForAll("blobs") byte[] value) {
        List<DataType> types = new ArrayList<>(List.of(NativeType.values()));
        types.add(new MapType(NativeType.BLOB, new SetType(NativeType.BLOB, true), false));
        types.add(new TupleType(List.of(NativeType.BLOB, NativeType.VARINT)));
        for (DataType type : types) {
            try {
                assertThat(OrderedEncoding.encode(type, type.normalize(value))).isNotEmpty();
            } catch (CqlException e) {
                assertThat(e.getMessage()).isNotEmpty();
            }
        }
    }

    @Provide
    Arbitrary<byte[]> blobs() {
        return Arbitraries.of((byte) 0, (byte) 0, (byte) 1, (byte) -1)
                .array(byte[].class)
                .ofMaxSize(12);
    }

    /** Checks both directions, with a following component that must not affect the order. */
    private static void check(DataType type, byte[] first, byte[] second, int expectedOrder) {
        assertThat(Integer.signum(type.compare(first, second))).isEqualTo(Integer.signum(expectedOrder));
        for (boolean isDescending : new boolean[] {false, true}) {
            byte[] firstKey = encode(type, first, isDescending, 0xFF);
            int order = Integer.signum(Arrays.compareUnsigned(firstKey, encode(type, second, isDescending, 0)));
            assertThat(order)
                    .isEqualTo(expectedOrder == 0 ? 1 : Integer.signum(expectedOrder) * (isDescending ? -1 : 1));
            ByteReader reader = new ByteReader(firstKey);
            assertThat(OrderedEncoding.read(type, isDescending, reader)).isEqualTo(first);
            assertThat(reader.getRemaining()).isOne();
        }
    }

    private static byte[] encode(DataType type, byte[] value, boolean isDescending, int nextByte) {
        ByteWriter writer = Writers.create(0);
        OrderedEncoding.write(type, value, isDescending, writer);
        return writer.writeByte(nextByte).toArray();
    }

    @Test
    void absentFieldsCostNoMemory() {
        SetType type = new SetType(new TupleType(Collections.nCopies(2000, NativeType.INT)), true);
        byte[] value = type.pack(Collections.nCopies(10_000, new byte[0]));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        byte[] normalized = type.normalize(value);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(20_000_000);
        assertThat(type.unpack(normalized)).hasSize(1);
    }
}
