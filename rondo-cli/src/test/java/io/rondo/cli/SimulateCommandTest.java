package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class SimulateCommandTest {
    private final StringWriter output = new StringWriter();

    @Test
    void replaysSeedWithTrace() {
        assertThat(execute("simulate", "--seed", "7", "--trace")).isZero();
        assertThat(output.toString()).contains("sends to", "seed 7 passed");
    }

    @Test
    void runsCampaignAndPrintsEventCounts() {
        assertThat(execute("simulate", "--seeds", "5", "--threads", "2")).isZero();
        assertThat(output.toString()).contains("COMMIT_UNANIMOUS", "5 seeds, 0 failed");
    }

    @Test
    void refusesTraceOfCampaignAndEmptyCampaign() {
        assertThat(execute("simulate", "--seeds", "5", "--trace")).isEqualTo(2);
        assertThat(execute("simulate", "--seeds", "0")).isEqualTo(2);
        assertThat(output.toString()).contains("--trace needs --seed", "must be positive");
    }

    private int execute(String... arguments) {
        PrintWriter writer = new PrintWriter(output);
        return RondoCommand.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    }
}
