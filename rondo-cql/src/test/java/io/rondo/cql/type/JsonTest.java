package io.rondo.cql.type;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.CqlException;
import io.rondo.cql.testing.TestSession;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
    private static final MapType MAP = new MapType(NativeType.TEXT, NativeType.VARINT, true);

    @Test
    void nestedMapKeysAreRefusedAtTheSizeLimit() {
        TestSession session = new TestSession("CREATE TABLE t (k int PRIMARY KEY)");
        session.run("INSERT INTO t (k) VALUES (1)");

        session.assertInvalid(
                "SELECT to_json(" + "{".repeat(30) + "'\"'" + ":1}".repeat(30) + ") FROM t",
                "size in bytes of a JSON value is 167");
    }

    @Test
    void memberNamesDoNotStayOnTheHeap() {
        long startBytes = measureUsedHeap();
        String padding = "\u20ac".repeat(49_000);

        for (int index = 0; index < 1500; index++) {
            Json.parse(MAP, "{\"a" + index + padding + "\": 1, \"b" + index + padding + "\": 2}");
        }

        assertThat(measureUsedHeap() - startBytes).isLessThan(100_000_000);
    }

    @Test
    void longKeysNumbersAndSurrogatePairsSurviveARoundTrip() {
        for (String prefix : List.of("", "a")) {
            String json = "{\"" + prefix + "\ud83d\ude00".repeat(30_000) + "\\n\": " + "9".repeat(2400) + "}";

            assertThat(Json.format(MAP, Json.parse(MAP, json))).isEqualTo(json);
        }
    }

    @Test
    void omittedFieldsCountTowardTheSizeLimit() {
        List<String> names =
                IntStream.range(0, 2000).mapToObj(index -> "f" + index).toList();
        UserType wide = new UserType("ks", "wide", names, Collections.nCopies(2000, NativeType.INT), true);

        assertThatThrownBy(() -> Json.parse(new ListType(wide, true), "[" + "{},".repeat(1_000_000) + "{}]"))
                .hasMessageContaining("size in bytes of a computed value");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "{",
                "{\"a\": ",
                "{\"a\": 1",
                "{\"a\": 1} 2",
                "[]",
                "{\"a\": [1]}",
                "{\"a\": true}",
                "{\"a\": null}",
                "\"null\""
            })
    void malformedTextIsInvalid(String json) {
        assertThatThrownBy(() -> Json.parse(MAP, json)).isInstanceOf(CqlException.class);
    }

    private static long measureUsedHeap() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
