package io.rondo.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HomeTokenSelectorTest {
    private static final long HOT_TOKEN = 42;

    private final HomeTokenSelector selector = new HomeTokenSelector();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void selectsFirstTokenOfUniformCommands() {
        for (int index = 0; index < 100_000; index++) {
            long[] tokens = random.longs(2).toArray();

            assertThat(selector.selectToken(tokens)).isEqualTo(tokens[0]);
        }
    }

    @Test
    void selectsHotTokenUntilItsCountDecays() {
        for (int index = 0; index < 20_000; index++) {
            long token = selector.selectToken(new long[] {random.nextLong(), random.nextLong(), HOT_TOKEN});
            if (index == 20 || index == 19_999) {
                assertThat(token).isEqualTo(HOT_TOKEN);
            }
        }
        for (int index = 0; index < 100_000; index++) {
            selector.selectToken(random.longs(2).toArray());
        }

        assertThat(selector.selectToken(new long[] {7, HOT_TOKEN})).isEqualTo(7);
    }
}
