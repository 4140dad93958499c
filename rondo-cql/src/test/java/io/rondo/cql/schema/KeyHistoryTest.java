package io.rondo.cql.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.type.NativeType;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyHistoryTest {
    private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);
    private static final long DROP_MILLIS = 20_000 * DAY_MILLIS;

    @Test
    void keyIsKeptUntilEveryIdThatRanUnderItIsPastRetention() {
        KeyHistory history = dropTables(2000).withFormerTables(List.of(), DROP_MILLIS + 2 * DAY_MILLIS);
        assertThat(history.hasOtherKey(createTable(0, "other"))).isTrue();
        assertThat(history.hasOtherKey(createTable(0, "k"))).isFalse();
        assertThat(history.evictedMillis()).isZero();

        KeyHistory later = history.withFormerTables(List.of(), DROP_MILLIS + 2 * DAY_MILLIS + 1);

        assertThat(later.formerKeys()).isEmpty();
        assertThat(later.evictedMillis()).isEqualTo(DROP_MILLIS + DAY_MILLIS);
    }

    @Test
    void fullHistoryRefusesNewTablesUntilItsKeysExpire() {
        KeyHistory history = dropTables(25_000);

        assertThatThrownBy(history::checkCapacity).hasMessageContaining("create the table later");
        assertThatCode(history.withFormerTables(List.of(), DROP_MILLIS + 3 * DAY_MILLIS)::checkCapacity)
                .doesNotThrowAnyException();
    }

    private static KeyHistory dropTables(int tableCount) {
        return KeyHistory.EMPTY
                .withBounds(0, 0)
                .withFormerTables(
                        IntStream.range(0, tableCount)
                                .mapToObj(index -> createTable(index, "k"))
                                .toList(),
                        DROP_MILLIS);
    }

    private static Table createTable(int index, String keyName) {
        Column key = new Column(keyName, 0, NativeType.INT, Column.Kind.PARTITION_KEY, 0, false);
        return new Table("ks", "t%0180d".formatted(index), index + 1, List.of(key), 1, 0, "");
    }
}
