package io.rondo.protocol.ring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardsTest {
    private static final NodeSet THREE = NodeSet.of(1, 2, 3);

    @Test
    void memberShardMayLackOneVote() {
        Shards shards = Shards.of(THREE, THREE);
        int votes = shards.getMask(NodeSet.of(1, 2));

        assertThat(shards.hasFastQuorum(votes, shards.getBit(1))).isTrue();
        assertThat(shards.hasFastQuorum(votes, 0)).isFalse();
    }

    @Test
    void jointConfigurationNeedsUnanimityWhereCoordinatorIsNoMember() {
        Shards shards = Shards.of(THREE, NodeSet.of(2, 3, 4));

        assertThat(shards.hasFastQuorum(shards.getMask(NodeSet.of(1, 2, 3)), shards.getBit(1)))
                .isFalse();
        assertThat(shards.hasFastQuorum(shards.getMask(NodeSet.of(1, 2, 3)), shards.getBit(2)))
                .isTrue();
        assertThat(shards.hasMajority(shards.getMask(NodeSet.of(1, 2)))).isFalse();
    }

    /** The property that lets recovery ignore other transactions, for every replica count up to seven. */
    @Test
    void everyRecoveryQuorumShowsMajorityOfYesVotesAfterFastCommit() {
        for (int size = 1; size <= 7; size++) {
            NodeSet nodes = NodeSet.of(IntStream.rangeClosed(1, size).toArray());
            Shards shards = Shards.of(nodes, nodes);
            for (int yes = 0; yes <= shards.getFullMask(); yes++) {
                for (int replied = 0; replied <= shards.getFullMask(); replied++) {
                    if (shards.hasMajority(replied) && shards.hasFastQuorum(yes, 0)) {
                        assertThat(shards.hasMajority(yes & replied)).isTrue();
                    }
                    boolean isCoordinatorAbsent = (yes & 1) != 0 && (replied & 1) == 0;
                    if (shards.hasMajority(replied) && isCoordinatorAbsent && shards.hasFastQuorum(yes, 1)) {
                        assertThat(shards.hasMajority((yes & replied) | 1)).isTrue();
                    }
                }
            }
        }
    }
}
