package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentBy;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.ForwardedCommands;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.workload.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Closed loops of clients on nodes that replicate nothing, and that each see only a few of the commands. The round trip is 10 ms. */
class HomeScenarioTest {
    private static final int FIRST_NODE_ID = 7, NODE_COUNT = 30;

    /** Above the token of every player. */
    private static final long DROP_TOKEN = TOKEN_B + 1_000_000;

    private final Scenario scenario =
            new Scenario(NODE_COUNT, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6), Settings.createDefault());
    private final SeededRandom random = new SeededRandom(1);
    private final List<Client> clients = new ArrayList<>();

    private final class Client {
        final int nodeId = FIRST_NODE_ID + clients.size() % (NODE_COUNT - FIRST_NODE_ID + 1);
        final Supplier<long[]> tokenSource;
        Operation operation;

        Client(Supplier<long[]> tokenSource) {
            this.tokenSource = tokenSource;
            this.operation = scenario.append(nodeId, tokenSource.get());
        }
    }

    HomeScenarioTest() {
        ContentionScenarioTest.delayPackets(scenario, _ -> true, 5 * MILLISECOND);
    }

    /** U251. Noise lifts the round trip to 110 ms for a while. */
    @Test
    void tradesWithShortChainsStaySingle() {
        addClients(100, () -> drawTrade(100));
        runClients(SECOND / 2);
        long noiseEndMicros = scenario.getNowMicros() + 3 * SECOND / 2;
        ContentionScenarioTest.delayPackets(scenario, _ -> scenario.getNowMicros() < noiseEndMicros, 50 * MILLISECOND);
        runClients(7 * SECOND / 4);

        assertThat(scenario.getEventCount(Event.COMMAND_BATCHED)).isZero();
    }

    @Test
    void tradesWithLongChainsShareOneQueueUntilTheLoadFalls() {
        addClients(200, () -> drawTrade(20));
        runClients(SECOND);
        assertThat(listCoordinators(SECOND / 8)).hasSize(1);

        clients.subList(1, clients.size()).clear();
        runClients(3 * SECOND);

        assertThat(listHomeTokens(SECOND / 4)).isEmpty();
    }

    /** The drop's queue is only eight times as long as a buyer's, so its first purchases link it to their group. */
    @Test
    void dropHasItsOwnHomeBesideTheTradesOfItsBuyers() {
        addClients(150, () -> drawTrade(20));
        runClients(SECOND);
        List<Long> tradeHomeTokens = listHomeTokens(SECOND / 8);

        addClients(200, () -> new long[] {drawPlayer(20), DROP_TOKEN});
        runClients(2 * SECOND);

        assertThat(tradeHomeTokens).hasSize(1);
        assertThat(listHomeTokens(SECOND / 8)).containsExactly(tradeHomeTokens.getFirst(), DROP_TOKEN);
    }

    @Test
    void dropsWithTheSameBuyersHaveSeparateHomes() {
        addClients(100, () -> new long[] {drawPlayer(20), DROP_TOKEN});
        addClients(100, () -> new long[] {drawPlayer(20), DROP_TOKEN + 1});
        runClients(SECOND / 2);

        assertThat(listHomeTokens(SECOND / 8)).containsExactly(DROP_TOKEN, DROP_TOKEN + 1);
    }

    /** The messages of the preferred coordinator become slower by up to 90 ms, as in a growing queue. */
    @Test
    void busyCoordinatorKeepsItsDrop() {
        addClients(48, () -> new long[] {drawPlayer(1000), DROP_TOKEN});
        runClients(SECOND / 2);
        List<Integer> coordinators = listCoordinators(SECOND / 4);
        assertThat(coordinators).hasSize(1);

        for (int step = 0; step < 9; step++) {
            ContentionScenarioTest.delayPackets(scenario, sentBy(coordinators.getFirst()), 10 * MILLISECOND);
            assertThat(listCoordinators(SECOND / 2)).isEqualTo(coordinators);
        }
    }

    private void addClients(int count, Supplier<long[]> tokenSource) {
        Stream.generate(() -> new Client(tokenSource)).limit(count).forEach(clients::add);
    }

    /** Requires that no command fails. */
    private void runClients(long durationMicros) {
        for (long elapsedMicros = 0; elapsedMicros < durationMicros; elapsedMicros += 2 * MILLISECOND) {
            scenario.runFor(2 * MILLISECOND);
            for (Client client : clients) {
                if (client.operation.isAnswered()) {
                    scenario.awaitSuccess(client.operation);
                    client.operation = scenario.append(client.nodeId, client.tokenSource.get());
                }
            }
        }
    }

    private List<Integer> listCoordinators(long durationMicros) {
        return observeMessages(PreAccept.class, durationMicros)
                .map(request -> request.id().getNodeId())
                .distinct()
                .toList();
    }

    private List<Long> listHomeTokens(long durationMicros) {
        return observeMessages(ForwardedCommands.class, durationMicros)
                .map(ForwardedCommands::homeToken)
                .distinct()
                .sorted()
                .toList();
    }

    private <T> Stream<T> observeMessages(Class<T> type, long durationMicros) {
        Interception messages = scenario.observe(ofType(type));
        runClients(durationMicros);
        messages.remove();
        return messages.getPayloads().stream().map(type::cast);
    }

    private long[] drawTrade(int playerCount) {
        return Stream.generate(() -> drawPlayer(playerCount))
                .mapToLong(token -> token)
                .distinct()
                .limit(2)
                .toArray();
    }

    private long drawPlayer(int playerCount) {
        int player = random.nextInt(playerCount);
        return player + (player % 2 == 0 ? TOKEN_A : TOKEN_B);
    }
}
