package io.rondo.cli.shell;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.internal.core.type.UserDefinedTypeBuilder;
import com.datastax.oss.protocol.internal.util.Bytes;
import io.rondo.cql.CqlException;
import io.rondo.cql.type.Literals;
import io.rondo.cql.type.NativeType;
import java.nio.ByteBuffer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CellTextTest {
    static Stream<Arguments> getMalformedCells() {
        return Stream.of(
                Arguments.of(DataTypes.UUID, "550e8400-e29b-41d4-a716-4466554"),
                Arguments.of(DataTypes.DATE, "15-01-27"),
                Arguments.of(DataTypes.TIMESTAMP, "15-01-27 10:00"),
                Arguments.of(DataTypes.listOf(DataTypes.DATE), "['15-01-27']"),
                Arguments.of(DataTypes.DOUBLE, "5d"),
                Arguments.of(DataTypes.DOUBLE, "0x1p3"),
                Arguments.of(DataTypes.FLOAT, "1e39"),
                Arguments.of(DataTypes.INET, "192.0.2"),
                Arguments.of(DataTypes.INET, "fe80::1%1"),
                Arguments.of(DataTypes.listOf(DataTypes.INT), "[1, 2"),
                Arguments.of(DataTypes.listOf(DataTypes.INT), "[1 2]"),
                Arguments.of(DataTypes.listOf(DataTypes.INT), "[1,]"),
                Arguments.of(DataTypes.listOf(DataTypes.INT), "[1] [2]"),
                Arguments.of(DataTypes.listOf(DataTypes.INT), "[".repeat(100_000)),
                Arguments.of(DataTypes.setOf(DataTypes.INT), "{1, 2: 3}"),
                Arguments.of(DataTypes.mapOf(DataTypes.INT, DataTypes.INT), "{1: 2, 3}"));
    }

    @ParameterizedTest
    @MethodSource("getMalformedCells")
    void refusesMalformedText(DataType type, String text) {
        assertThatThrownBy(() -> new CellText(type).parse(text)).isInstanceOf(CqlException.class);
    }

    @Test
    void keepsMappedAddressApartFromItsIpv4Address() {
        assertRoundTrip(DataTypes.setOf(DataTypes.INET), "{'0x00000000000000000000ffffc0000207','192.0.2.7'}");
    }

    @Test
    void importedMappedAddressEqualsItsConstant() {
        String text = "::ffff:192.0.2.7";

        assertThat(new CellText(DataTypes.INET).parse(text))
                .isEqualTo(ByteBuffer.wrap(Literals.parse(NativeType.INET, text)));
    }

    static Stream<Arguments> getExportedKeys() {
        DataType account = new UserDefinedTypeBuilder("game", "account")
                .withField("player", DataTypes.INT)
                .withField("realm", DataTypes.TEXT)
                .build();
        return Stream.of(
                Arguments.of(account, "0x0000000400000007ffffffff", "{player:7,realm:null}"),
                Arguments.of(account, "0x0000000400000007fffffffe", null),
                Arguments.of(account, "0x0000000400000007", null),
                Arguments.of(DataTypes.listOf(DataTypes.tupleOf(DataTypes.INT)), "0x0000000100000004fffffffe", null),
                Arguments.of(DataTypes.DOUBLE, "0x7ff8000000000000", "NaN"),
                Arguments.of(DataTypes.DOUBLE, "0xfff8000000000000", null));
    }

    @ParameterizedTest
    @MethodSource("getExportedKeys")
    void exportKeepsTheBytesOfAPartitionKey(DataType type, String hexadecimal, String literal) {
        CellText cell = new CellText(type, true);
        ByteBuffer key = Bytes.fromHexString(hexadecimal);

        assertThat(cell.parse(cell.formatForExport(key))).isEqualTo(key);
        assertThat(cell.formatForExport(key)).isEqualTo(literal == null ? hexadecimal : literal);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0x00", "0x0000000400", "0x0000000107", "0x7fffffff", "0xz"})
    void refusesMalformedBytesOfAKey(String text) {
        CellText cell = new CellText(DataTypes.tupleOf(DataTypes.INT), true);

        assertThatThrownBy(() -> cell.parse(text)).isInstanceOf(CqlException.class);
    }

    @Test
    void refusesMappedAddressAsAKey() {
        assertThatThrownBy(() -> new CellText(DataTypes.INET, true).parse("::ffff:192.0.2.7"))
                .hasMessageContaining("0x00000000000000000000ffffc0000207");
        assertThatThrownBy(
                        () -> new CellText(DataTypes.setOf(DataTypes.INET)).parse("{'::ffff:192.0.2.7', '192.0.2.7'}"))
                .hasMessageContaining("ambiguous");
    }

    @Test
    void spellingsOfOneKeyHaveOneCanonicalValue() {
        DataType type = DataTypes.tupleOf(DataTypes.setOf(DataTypes.DECIMAL), DataTypes.INT);

        assertThat(Stream.of("({9.5, 1})", "({1.0, 9.50}, null)", "({9.6, 1})")
                        .map(text -> KeyValues.decodeCanonical(type, requireNonNull(new CellText(type).parse(text))))
                        .distinct())
                .hasSize(2);
    }

    @Test
    void readsCollectionsBeyondTheLimitsOfAStatement() {
        assertRoundTrip(DataTypes.listOf(DataTypes.INT), "[" + "-1,".repeat(200_000) + "1]");
        assertRoundTrip(DataTypes.listOf(DataTypes.TEXT), "['" + "a".repeat(5 << 20) + "']");
    }

    @Test
    void formatsZeroLengthTimestampAsNull() {
        assertThat(LiteralFormatter.format(
                        new byte[2 * Integer.BYTES], DataTypes.tupleOf(DataTypes.TIMESTAMP, DataTypes.TEXT)))
                .isEqualTo("(null,'')");
    }

    private static void assertRoundTrip(DataType type, String text) {
        byte[] value = Bytes.getArray(requireNonNull(new CellText(type).parse(text)));
        assertThat(LiteralFormatter.format(value, type)).isEqualTo(text);
    }
}
