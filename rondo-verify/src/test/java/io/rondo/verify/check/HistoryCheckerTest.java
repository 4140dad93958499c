package io.rondo.verify.check;

import static io.rondo.verify.check.HistoryBuilder.createAttempt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.rondo.verify.history.Fault;
import io.rondo.verify.history.History;
import io.rondo.verify.history.HistoryFile;
import io.rondo.verify.history.Model;
import io.rondo.verify.history.Request;
import io.rondo.verify.history.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryCheckerTest {
    private static final int ENOUGH = ProgressChecker.MIN_OPERATION_COUNT;
    private static final List<Fault> FAULTS = List.of(new Fault("skew", Fault.Effect.NONE, Set.of(1), 0, 0, 9, 9));

    @Test
    void passesRunWithFaultsProgressAndFinalRead() {
        assertThat(HistoryChecker.checkHistory(createHistory(ENOUGH, FAULTS, Result.READ))
                        .isPassed())
                .isTrue();
    }

    @Test
    void failsRunWithoutFaults() {
        assertViolates(createHistory(ENOUGH, List.of(), Result.READ), Promise.PROGRESS);
    }

    @Test
    void failsRunWithTooFewOperations() {
        assertViolates(createHistory(ENOUGH - 1, FAULTS, Result.READ), Promise.PROGRESS);
    }

    @Test
    void failsRunWithoutRequests() {
        assertViolates(createHistory(ENOUGH, FAULTS, Result.READ).withRequests(List.of()), Promise.PROGRESS);
    }

    @Test
    void failsRunWhoseFinalReadIsRefused() {
        assertViolates(createHistory(ENOUGH, FAULTS, Result.REFUSED), Promise.RECOVERY);
    }

    @Test
    void failsRunWithIncident() {
        List<Request> requests = createHistory(ENOUGH, FAULTS, Result.READ).requests();
        assertViolates(
                new History("test", 1, false, Map.of(), Map.of(), FAULTS, List.of("node 1 exited"), requests),
                Promise.OPERATION);
    }

    @Test
    void savedHistoryIsUnchanged(@TempDir Path directory) throws IOException {
        History history = createHistory(ENOUGH, FAULTS, Result.READ);
        HistoryFile.write(history, directory.resolve("history"));
        assertThat(HistoryFile.read(directory.resolve("history"))).isEqualTo(history);
    }

    @Test
    void refusesUnknownFileVersion(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("history"), "{\"format\":\"rondo-history\",\"version\":2}\n");
        assertThatIOException().isThrownBy(() -> HistoryFile.read(file)).withMessageContaining("\"version\":1");
    }

    private static void assertViolates(History history, Promise promise) {
        assertThat(HistoryChecker.checkHistory(history).violationCounts()).containsOnlyKeys(promise);
    }

    private static History createHistory(int writeCount, List<Fault> faults, Result finalResult) {
        HistoryBuilder builder = new HistoryBuilder(Model.REGISTER);
        for (long time = 0; time < 4L * writeCount; time += 4) {
            long version = builder.addPlainWrite("x", createAttempt(time, time + 1, Result.APPLIED));
            builder.addRead(time + 2, time + 3, Map.of("x", version));
        }
        History history = builder.buildHistory(faults);
        List<Request> requests = new ArrayList<>(history.requests());
        requests.add(new Request(
                builder.getNextId(),
                Model.REGISTER,
                Request.Phase.FINAL,
                "read",
                null,
                List.of(2L),
                Map.of(),
                Map.of(),
                List.of(createAttempt(1000, 1001, finalResult, Map.of("y", Request.ABSENT)))));
        return history.withRequests(requests);
    }
}
