package io.rondo.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ContentionGroupsTest {
    private final ContentionGroups groups = new ContentionGroups();

    @Test
    void uncontendedCommandKeepsItsFirstTokenDespiteSlotCollisions() {
        groups.recordContention(new long[] {1, 2}, 1, 0);
        assertThat(LongStream.range(3, 50_000))
                .allMatch(token -> groups.getHomeToken(new long[] {token, 0}, token, 0) == token);
    }

    @Test
    void connectedGroupsConvergeOnTheLowestHomeToken() {
        groups.recordContention(new long[] {4, 3}, 4, 0);
        groups.recordContention(new long[] {2, 1}, 2, 0);
        assertThat(groups.getHomeToken(new long[] {9, 3}, 9, 0)).isEqualTo(4);

        groups.recordContention(new long[] {3, 1}, 3, 0);
        assertThat(groups.getHomeToken(new long[] {4, 3}, 4, 0)).isEqualTo(2);
    }

    @Test
    void hotTokenStaysTheHomeOfItsCommands() {
        LongStream.range(0, 100).forEach(buyer -> groups.recordContention(new long[] {1000, buyer}, 1000, 0));
        assertThat(groups.getHomeToken(new long[] {1000, 7}, 1000, 0)).isEqualTo(1000);
    }

    @Test
    void groupExpiresWithoutContention() {
        groups.recordContention(new long[] {1, 2}, 1, 0);
        assertThat(groups.getHomeToken(new long[] {2, 1}, 2, ContentionGroups.LIFETIME_MICROS - 1))
                .isEqualTo(1);
        assertThat(groups.getHomeToken(new long[] {2, 1}, 2, ContentionGroups.LIFETIME_MICROS))
                .isEqualTo(2);
    }
}
