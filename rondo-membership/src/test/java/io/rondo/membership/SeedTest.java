package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.state.Address;
import io.rondo.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeedTest {
    @Test
    void nodeJoinsAlthoughItsOnlySeedHasLeft() {
        FakeCluster cluster = FakeCluster.start(4);
        FakeNode seed = cluster.getNode(4);
        cluster.request(seed, (membership, callback) -> membership.decommission(seed.nodeId, callback));
        cluster.waitUntil(300 * SECOND, () -> seed.isRemoved);
        FakeNode joiner = cluster.addNodes(1, 3).getFirst();
        joiner.wipe();
        cluster.moveNode(joiner, new Address("joiner", 7000));
        joiner.seeds = List.of(seed.getAddress());

        joiner.start();
        cluster.events.runFor(60 * SECOND);

        KnownBug.expectFailure("K25", () -> assertThat(joiner.isReady()).isTrue());
    }
}
