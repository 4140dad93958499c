package io.rondo.cql.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.type.NativeType;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MidpointsTest {
    private static final int MAX_STEP_COUNT = 300;

    @ParameterizedTest
    @CsvSource({
        "INT, 80000000",
        "INT, 7fffffff",
        "BIGINT, ffffffffffffffff",
        "TINYINT, 05",
        "BOOLEAN, 00",
        "BOOLEAN, 01",
        "DATE, 80004e20",
        "TIME, 0000000000000000",
        "TIME, 00004e94914effff",
        "DOUBLE, c045000000000000",
        "FLOAT, 3fc00000",
        "TIMEUUID, d2177dd0eaa211dea572001b779c76e3",
        "UUID, d2c9ce1f673e4ab8965dce6c15ce50e7",
        "TEXT, ''",
        "TEXT, 696e626f7800",
        "TEXT, ee8080f48fbfbf",
        "ASCII, 7f7f00",
        "BLOB, 00ff00ff",
        "VARINT, 80000000000000000001",
        "DECIMAL, 000000050123456789",
        "DECIMAL, fffffffd85"
    })
    void bisectionReachesTheValueThroughValidOnes(NativeType type, String hex) {
        byte[] target = HexFormat.of().parseHex(hex);
        byte[] lower = null;
        byte[] upper = null;
        int order = 1;
        for (int step = 0; step < MAX_STEP_COUNT && order != 0; step++) {
            byte[] middle = type.normalize(Midpoints.findMidpoint(type, lower, upper));
            order = type.compare(middle, target);
            lower = order < 0 ? middle : lower;
            upper = order > 0 ? middle : upper;
        }

        assertThat(order).isZero();
    }
}
