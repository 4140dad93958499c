package io.rondo.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.uuid.Uuids;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.response.Result;
import com.datastax.oss.protocol.internal.response.result.Rows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Resends requests after random schema changes of two tables. The property {@code seedCount} sets the number of runs. */
class RandomSchemaResendTest {
    private record AnsweredRequest(String statement, UUID id, Object answer) {}

    private static final List<String> TABLES = List.of("ks.x", "ks.y");
    private static final List<String> COLUMNS = List.of("a", "b", "c");
    private static final List<String> TYPES = List.of("int", "int", "bigint");
    private static final int ROUND_COUNT = 20;

    private final List<String> log = new ArrayList<>();
    private final Random random = new Random();

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("seedCount", 5));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void resendGetsTheFirstAnswerAndWritesNothing(int seed) throws Exception {
        random.setSeed(seed);
        try (TestCluster cluster = new TestCluster(1, TestCluster.DEFAULT_LIMITS);
                RawClient client = RawClient.start(cluster.nodes.getFirst().address)) {
            client.createTestTable();
            List<AnsweredRequest> requests = new ArrayList<>();
            for (int round = 0; round < ROUND_COUNT; round++) {
                for (String change : createChanges(pickElement(TABLES))) {
                    if (client.query(change) instanceof Result) {
                        log.add(change);
                    }
                }
                for (int index = 0; index < Math.min(requests.size(), 6); index++) {
                    checkResend(client, pickElement(requests));
                }
                for (String statement : createWrites()) {
                    UUID id = Uuids.timeBased();
                    if (client.query(statement, id) instanceof Result result) {
                        log.add(statement);
                        requests.add(new AnsweredRequest(statement, id, describeResponse(result)));
                    }
                }
            }
            assertThat(requests).isNotEmpty();
        }
    }

    private void checkResend(RawClient client, AnsweredRequest request) throws IOException {
        List<Object> expectedRows = readTables(client);
        Object answer = describeResponse(client.query(request.statement(), request.id()));
        assertThat(List.of(answer, readTables(client)))
                .as(() -> request.statement() + " after " + log)
                .isEqualTo(List.of(request.answer(), expectedRows));
    }

    /** Some are invalid for the current definition. */
    private List<String> createChanges(String table) {
        List<String> names = new ArrayList<>(COLUMNS);
        Collections.shuffle(names, random);
        String alter = "ALTER TABLE " + table;
        return switch (random.nextInt(8)) {
            case 0 -> List.of(alter + " DROP " + names.getFirst());
            case 1 ->
                List.of(
                        alter + " DROP " + names.getFirst(),
                        alter + " ADD " + names.getFirst() + " " + pickElement(TYPES));
            case 2, 3 ->
                List.of(
                        alter + " RENAME " + names.getFirst() + " TO d",
                        alter + " RENAME " + names.getLast() + " TO " + names.getFirst(),
                        alter + " RENAME d TO " + names.getLast());
            case 4 ->
                List.of(
                        alter + " DROP " + names.getFirst(),
                        alter + " RENAME " + names.getLast() + " TO " + names.getFirst(),
                        alter + " ADD " + names.getLast() + " " + pickElement(TYPES));
            default -> List.of("DROP TABLE " + table, createDefinition(table, names));
        };
    }

    private String createDefinition(String table, List<String> names) {
        int keyLength = 1 + random.nextInt(names.size());
        int partitionKeyLength = 1 + random.nextInt(keyLength);
        return "CREATE TABLE %s (%s, PRIMARY KEY ((%s)%s))"
                .formatted(
                        table,
                        COLUMNS.stream()
                                .map(name -> name + " " + pickElement(TYPES))
                                .collect(Collectors.joining(", ")),
                        String.join(", ", names.subList(0, partitionKeyLength)),
                        names.subList(partitionKeyLength, keyLength).stream()
                                .map(name -> ", " + name)
                                .collect(Collectors.joining()));
    }

    private List<String> createWrites() {
        return List.of(
                createInsert(pickElement(TABLES)) + " IF NOT EXISTS",
                "BEGIN BATCH %s; %s; APPLY BATCH"
                        .formatted(createInsert(pickElement(TABLES)), createInsert(pickElement(TABLES))));
    }

    private String createInsert(String table) {
        return "INSERT INTO %s (a, b, c) VALUES (%d, %d, %d)"
                .formatted(table, random.nextInt(3), random.nextInt(3), random.nextInt(3));
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static List<Object> readTables(RawClient client) throws IOException {
        List<Object> responses = new ArrayList<>();
        for (String table : TABLES) {
            responses.add(describeResponse(client.query("SELECT * FROM " + table)));
        }
        return responses;
    }

    private static Object describeResponse(Message response) {
        return response instanceof Rows rows
                ? List.of(rows.getMetadata().columnSpecs, List.copyOf(rows.getData()))
                : response.toString();
    }
}
