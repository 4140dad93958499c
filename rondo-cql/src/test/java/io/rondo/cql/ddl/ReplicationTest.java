package io.rondo.cql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplicationTest {
    private static final Replication REGIONS = new Replication(List.of("A", "B", "C"), 3);

    @Test
    void acceptsItsOwnOptionsAndTheTotalFactor() {
        assertThat(REGIONS.toOptions()).hasSize(4).containsAllEntriesOf(Map.of("A", "1", "B", "1", "C", "1"));
        assertThat(listWarnings(REGIONS.toOptions())).isEmpty();
        assertThat(listWarnings(Map.of("replication_factor", "3"))).isEmpty();
        assertThat(listWarnings(Map.of())).isEmpty();
    }

    @Test
    void warnsThatAnOmittedDatacenterGetsAReplica() {
        assertThat(listWarnings(Map.of("A", "1", "B", "1")))
                .singleElement()
                .asString()
                .contains("each datacenter");
    }

    @Test
    void refusesMoreReplicasAndUnknownDatacenters() {
        assertThatThrownBy(() -> listWarnings(Map.of("A", "3"))).hasMessageContaining("factor 1 in datacenter 'A'");
        assertThatThrownBy(() -> listWarnings(Map.of("dc1", "1"))).hasMessageContaining("are 'A', 'B', 'C'");
    }

    private static List<String> listWarnings(Map<String, String> factors) {
        Map<String, String> options = new HashMap<>(factors);
        options.put("class", "NetworkTopologyStrategy");
        List<String> warnings = new ArrayList<>();
        REGIONS.checkOptions(options, warnings);
        return warnings;
    }
}
