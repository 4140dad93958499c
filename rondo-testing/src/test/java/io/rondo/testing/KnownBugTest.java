package io.rondo.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class KnownBugTest {
    @Test
    void acceptsOnlyAFailedAssertion() {
        assertThatCode(() -> KnownBug.expectFailure("W0", () -> assertThat(1).isZero()))
                .doesNotThrowAnyException();
        assertThatThrownBy(
                        () -> KnownBug.expectFailure("W0", () -> assertThat(0).isZero()))
                .hasMessageContaining("bug W0 did not show");
        assertThatThrownBy(() -> KnownBug.expectFailure("W0", () -> {
                    throw new IOException();
                }))
                .isInstanceOf(IOException.class);
    }
}
