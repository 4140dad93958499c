package io.rondo.workload.diorama;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MixTest {
    @Test
    void parsesWeightsAndSingleNames() {
        assertThat(Mix.parse("read=50, slice = 10,write=25,cas=15")).isEqualTo(Mix.DEFAULT);
        assertThat(Mix.parse("cas")).isEqualTo(new Mix(0, 0, 0, 1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "scan=1", "cas=-1", "cas=0", "cas=1,cas=2", "cas=99999999999", "cas,"})
    void refusesInvalidText(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> Mix.parse(text));
    }
}
