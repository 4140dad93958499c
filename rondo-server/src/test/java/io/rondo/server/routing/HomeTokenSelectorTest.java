package io.rondo.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.row.Span;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HomeTokenSelectorTest {
    private static final long HOT_TOKEN = 42;

    private final HomeTokenSelector selector = new HomeTokenSelector();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void keepsFirstTokenOfUniformCommands() {
        for (int index = 0; index < 100_000; index++) {
            Command command = new TokenCommand(random.nextLong(), random.nextLong());

            assertThat(selector.reorder(command)).isSameAs(command);
        }
    }

    @Test
    void movesHotTokenToFrontUntilItCoolsDown() {
        for (int index = 0; index < 20_000; index++) {
            long buyer = random.nextLong();
            long item = random.nextLong();
            long[] tokens =
                    selector.reorder(new TokenCommand(buyer, item, HOT_TOKEN)).getTokens();

            assertThat(tokens).containsExactlyInAnyOrder(buyer, item, HOT_TOKEN);
            if (index == 20 || index == 19_999) {
                assertThat(tokens[0]).isEqualTo(HOT_TOKEN);
            }
        }
        for (int index = 0; index < 100_000; index++) {
            selector.reorder(new TokenCommand(random.nextLong(), random.nextLong()));
        }

        assertThat(selector.reorder(new TokenCommand(7, HOT_TOKEN)).getTokens()).containsExactly(7, HOT_TOKEN);
    }

    private record TokenCommand(long... tokens) implements Command {
        @Override
        public long[] getTokens() {
            return tokens;
        }

        @Override
        public List<Span> getReads() {
            return List.of();
        }

        @Override
        public byte[] execute(Workspace workspace, long timestampMicros) {
            return new byte[0];
        }

        @Override
        public byte[] encode() {
            return new byte[0];
        }
    }
}
