package io.rondo.cql.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.testing.TestSession;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DiskSpaceCommandTest {
    private final TestSession session = new TestSession(
            "CREATE TABLE items (player int, item int, name text, tags set<int>, PRIMARY KEY (player, item))");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | INSERT INTO items (player, item) VALUES (1, 1)
            true  | UPDATE items SET name = 'a', tags = null WHERE player = 1 AND item = 1
            true  | UPDATE items SET tags = tags + {1} WHERE player = 1 AND item = 1
            false | UPDATE items SET tags = tags - {1} WHERE player = 1 AND item = 1
            false | DELETE name, tags FROM items WHERE player = 1 AND item = 1
            false | DELETE FROM items WHERE player = 1 AND item = 1 IF EXISTS
            false | DELETE FROM items WHERE player = 1
            """)
    void onlyDeletionsAddNoData(boolean expected, String statement) {
        session.run(statement);

        assertThat(session.getDatabase().getCommands().getLast().addsData()).isEqualTo(expected);
    }
}
