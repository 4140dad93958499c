package io.rondo.cql.term;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Uuids;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TermTest {
    private final TestSession session =
            new TestSession("CREATE TABLE t (id int PRIMARY KEY, m map<int, text>, stamp timeuuid)");

    @BeforeEach
    void insertRow() {
        session.run("INSERT INTO t (id, m) VALUES (7, {1: 'a', 2: 'b', 3: 'c'})");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            id * 2 + 1                                              | 15
            id / 2.0                                                | 3.5
            -id % 4                                                 | -3
            (varint) 9223372036854775807 + id                       | 9223372036854775814
            (decimal) 1.10 + (decimal) 2                            | 3.10
            CAST(id * 100 AS tinyint)                               | -68
            CAST(id AS text) + 'x'                                  | '7x'
            (timestamp) '2011-02-03 04:05+0130'                     | '2011-02-03 02:35:00.000Z'
            (timestamp) '2011-02-03T04:05:06.7'                     | '2011-02-03 04:05:06.700Z'
            (timestamp) '2027-01-31' + 1mo2h                        | '2027-02-28 02:00:00.000Z'
            (date) '2027-03-01' - 1d                                | '2027-02-28'
            (time) '08:12:54.123'                                   | '08:12:54.123000000'
            (duration) P1Y2M3DT4H                                   | '1y2mo3d4h'
            (duration) '-90m'                                       | '-1h30m'
            (inet) '::1'                                            | '0:0:0:0:0:0:0:1'
            to_date(now())                                          | '2027-01-01'
            toUnixTimestamp(maxTimeuuid('1970-01-02'))              | 86400000
            blob_as_int(intAsBlob(id))                              | 7
            token(1)                                                | -4069959284402364209
            m[2]                                                    | 'b'
            m[2..]                                                  | {'2': 'b', '3': 'c'}
            map_values(m)                                           | ['a', 'b', 'c']
            (frozen<set<int>>) fromJson('[3, 1, 3]')                | [1, 3]
            (id, [id + 1])                                          | [7, [8]]
            toTimestamp(stamp)                                      | null
            """)
    void evaluatesSelector(String selector, String expected) {
        assertThat(session.run("SELECT " + selector + " FROM t")).containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            (tinyint) 128                                    | Cannot parse
            (int) 1.5                                        | Invalid FLOAT constant
            (ascii) 'é'                                      | above 127
            (date) '2027-02-29'                              | Cannot parse
            (inet) 'localhost'                               | Cannot parse
            (duration) '1m1h'                                | Cannot parse
            (timeuuid) 80000000-0000-4000-8000-000000000001  | version 1
            (frozen<list<int>>) [1, null]                    | null
            id + m                                           | not defined
            blobAsInt(0x01)                                  | Expected 4 bytes
            max(min(id))                                     | nested
            ttl(id)                                          | PRIMARY KEY
            unknown(id)                                      | Unknown function
            """)
    void refusesSelector(String selector, String messagePart) {
        session.assertInvalid("SELECT " + selector + " FROM t", messagePart);
    }

    @Test
    void timeUuidsIncreaseAndFollowTheClockBack() {
        long nowMicros = session.getDatabase().getClusterMicros();
        byte[] ahead = TimeUuids.generate(nowMicros + TimeUnit.DAYS.toMicros(365));
        byte[] first = TimeUuids.generate(nowMicros);
        assertThat(Uuids.getUnixMillis(first)).isEqualTo(nowMicros / 1000).isLessThan(Uuids.getUnixMillis(ahead));
        assertThat(NativeType.TIMEUUID.compare(first, TimeUuids.generate(nowMicros)))
                .isNegative();
    }
}
