package io.rondo.cql.plan;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.CqlException;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.type.NativeType;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnProjectionTest {
    @ParameterizedTest
    @CsvSource({"k d a b c, k d", "k b a, k b", "c k a b, c k", "k a b c, k"})
    void nameThatMovesIntoOutOfOrWithinThePrimaryKeyGetsNoValue(String newNames, String newKeyNames) {
        Result.Rows rows = Result.Rows.ofRow(createColumns("k c a b"), new byte[4][4]);

        assertThatThrownBy(() ->
                        rows.projectColumns(createColumns(newNames), Set.of("k", "c"), Set.of(newKeyNames.split(" "))))
                .isInstanceOf(CqlException.class);
    }

    private static List<ColumnSpec> createColumns(String names) {
        return Arrays.stream(names.split(" "))
                .map(name -> new ColumnSpec("ks", "t", name, NativeType.INT))
                .toList();
    }
}
