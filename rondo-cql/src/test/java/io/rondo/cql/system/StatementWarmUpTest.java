package io.rondo.cql.system;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

class StatementWarmUpTest {
    @Test
    void everyStatementIsValidAndSucceeds() {
        assertThatNoException().isThrownBy(StatementWarmUp::runStatements);
    }
}
