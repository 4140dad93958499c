package io.rondo.cql.ddl;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.testing.TestSession;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MigrationEditorTest {
    /** Each depends on rows that may still be in the source. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE UNIQUE INDEX ON items (serial)",
                "ALTER TABLE items ALTER serial CHECK serial > 0",
                "ALTER TABLE items ADD kind int",
                "ALTER TABLE items DROP serial"
            })
    void changeIsRefusedUntilTheMigrationIsComplete(String change) {
        TestSession session = new TestSession(
                "CREATE TABLE items (id int PRIMARY KEY, serial int) WITH migration = {'source': 'unused'}");

        assertThatThrownBy(() -> session.define(change)).hasMessageContaining("until its migration is complete");
    }
}
