package io.rondo.cql.syntax;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.dfa.DFA;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PredictionCacheTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"1000, 1", "1, 1000"})
    void cacheStaysBoundedAfterDistinctNestings(int statementCount, int typeCount) {
        for (int index = 0; index < statementCount; index++) {
            String types =
                    Stream.generate(this::createNestedType).limit(typeCount).collect(Collectors.joining(","));
            CqlParser parser = StatementParser.createParser("UPDATE t SET v = (tuple<" + types + ">) ? WHERE k = 1");
            DFA[] decisions = parser.getInterpreter().decisionToDFA;

            assertThat(parser.root()
                            .statement()
                            .modification()
                            .update()
                            .relations()
                            .getText())
                    .isEqualTo("k=1");
            assertThat(Stream.of(decisions)
                            .flatMap(dfa -> dfa.states.keySet().stream())
                            .mapToInt(state -> state.configs.size())
                            .sum())
                    .isLessThan(PredictionCache.MAX_CONFIG_COUNT + 1000);
        }
    }

    @Test
    void subscriptNeedsNoLookaheadAcrossItsContent() {
        CqlParser parser =
                StatementParser.createParser("SELECT " + "a[(".repeat(15) + "1" + ")..]".repeat(15) + " FROM t");
        parser.setProfile(true);

        parser.root();

        assertThat(parser.getParseInfo().getDecisionInfo())
                .allMatch(decision -> Math.max(decision.SLL_MaxLook, decision.LL_MaxLook) < 10);
    }

    private String createNestedType() {
        return Stream.generate(() -> random.nextBoolean() ? "a<" : "a<a,")
                        .limit(28)
                        .collect(Collectors.joining()) + "a" + ">".repeat(28);
    }
}
