package io.rondo.server.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.state.Address;
import io.rondo.server.format.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultPlanTest {
    private static final FaultPlan PLAN = FaultPlan.NONE.withZones(Map.of("a", "z1", "b", "z2", "c", "z1"));
    private static final LinkFault PARTITION = new LinkFault(0, 0, 0);

    @Test
    void zoneAndNodeDelaysAddUp() {
        FaultPlan plan = PLAN.withRule(
                        "zones", new FaultRule(FaultRule.Scope.BETWEEN_ZONES, Set.of(), new LinkFault(10, 0, 1)))
                .withRule(
                        "node", new FaultRule(FaultRule.Scope.TO_AND_FROM_HOSTS, Set.of("a"), new LinkFault(5, 2, 1)));

        assertThat(plan.computeLinkFaults("a"))
                .isEqualTo(Map.of("b", new LinkFault(15, 2, 1), "c", new LinkFault(5, 2, 1)));
        assertThat(plan.computeLinkFaults("c"))
                .isEqualTo(Map.of("b", new LinkFault(10, 0, 1), "a", new LinkFault(5, 2, 1)));
    }

    @Test
    void oneWayPartitionDropsOnlyWhatLeavesItsSide() {
        FaultPlan plan =
                PLAN.withRule("partition", new FaultRule(FaultRule.Scope.FROM_HOSTS, Set.of("a", "b"), PARTITION));

        assertThat(plan.computeLinkFaults("a")).isEqualTo(Map.of("c", PARTITION));
        assertThat(plan.computeLinkFaults("c")).isEmpty();
    }

    @Test
    void readsAFileOfRelease040(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("faults.json"), "{\"zones\": {}, \"rules\": {}, \"clock_offsets_micros\": {}}");

        assertThat(FaultPlan.read(file)).isEqualTo(FaultPlan.NONE);
    }

    @Test
    void disconnectedHostsReachTheOthers() {
        FaultPlan plan = PLAN.withRule("link", new FaultRule(FaultRule.Scope.AMONG_HOSTS, Set.of("a", "b"), PARTITION));

        assertThat(plan.computeLinkFaults("a")).isEqualTo(Map.of("b", PARTITION));
        assertThat(plan.computeLinkFaults("c")).isEmpty();
    }

    @Test
    void injectorFollowsItsFileAndHasNoneByDefault(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("faults.json");
        FaultInjector injector = new FaultInjector(file, "a");
        long dayMicros = TimeUnit.DAYS.toMicros(1);
        long wallMicros = injector.getWallMicros();
        Files.writeString(
                file,
                Json.format(PLAN.withClockOffset(List.of("a"), 2 * dayMicros)
                        .withRule("all", new FaultRule(FaultRule.Scope.EVERYWHERE, Set.of(), PARTITION))));

        assertThat(injector.reload()).isTrue();
        assertThat(injector.getWallMicros()).isGreaterThan(wallMicros + dayMicros);
        assertThat(injector.getLinkFault(new Address("b", 1)).drawLoss()).isTrue();
        assertThat(new FaultInjector(null, "a").reload()).isFalse();
    }
}
