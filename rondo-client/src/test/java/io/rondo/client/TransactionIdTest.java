package io.rondo.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.rondo.plugin.internal.RequestIds;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionIdTest {
    @Test
    void successiveRequestIdsDifferInEveryFreeBit() {
        RequestIds generator = new RequestIds(() -> 1);
        UUID first = generator.generateId();
        long highBits = 0;
        long lowBits = 0;
        for (int count = 0; count < 100; count++) {
            UUID next = generator.generateId();
            highBits |= next.getMostSignificantBits() ^ first.getMostSignificantBits();
            lowBits |= next.getLeastSignificantBits() ^ first.getLeastSignificantBits();
        }

        assertThat(Long.bitCount(highBits) + Long.bitCount(lowBits)).isEqualTo(74);
    }

    @Test
    void parsesItsTextForm() {
        TransactionId id = new TransactionId(Long.MIN_VALUE + 1, new RequestIds(() -> 1).generateId());

        assertThat(TransactionId.parse(" " + id + "\r\n")).isEqualTo(id);
        assertThat(TransactionId.parse(id + ":game.wallets")).isEqualTo(id);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "1",
                "1:2:3",
                "x:01900000-0000-7000-8000-000000000000",
                "1:01900000-0000-4000-8000-000000000000"
            })
    void refusesMalformedText(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> TransactionId.parse(text))
                .withMessageContaining("'" + text + "'");
    }

    @Test
    void generatorsWithTheSameTimeReturnDistinctIds() {
        Stream<UUID> ids = Stream.generate(() -> new RequestIds(() -> 1))
                .limit(100)
                .flatMap(generator -> Stream.generate(generator::generateId).limit(100));

        assertThat(ids).doesNotHaveDuplicates();
    }
}
