package io.rondo.cql.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.StatementParser;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class StatementHashTest {
    private static final List<Table> TABLES =
            List.of(new Table("ks", "t", 1, List.of(), 1, 0, ""), new Table("ks", "Other", 2, List.of(), 1, 0, ""));

    @ParameterizedTest
    @CsvFileSource(resources = "/statement-hashes.txt", delimiter = '|')
    void matchesHashOfEarlierRelease(String expectedHash, String cql) {
        DataStatement statement = (DataStatement) StatementParser.parse(cql).statement();

        assertThat(HexFormat.of().toHexDigits(new StatementHash(TABLES, statement).getHash()))
                .isEqualTo(expectedHash);
    }
}
