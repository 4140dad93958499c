package io.rondo.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.state.Address;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArchiveOwnerTest {
    private final ArchiveOwner owner = createOwner("a", "b", "c");

    @Test
    void nodeThatHasKeptItsAddressNeedsNoPeer() {
        assertThat(owner.matches(createOwner("a", "y", "z"), 1, _ -> false)).isTrue();
    }

    @Test
    void movedOrNewNodeNeedsLivePeersAtTheirAddresses() {
        for (int nodeId : new int[] {1, 4}) {
            assertThat(owner.matches(createOwner("x", "b", "c", "d"), nodeId, id -> id == 2))
                    .isTrue();
            // A copy that has just started still lists its peers at the addresses of the originals.
            assertThat(owner.matches(createOwner("x", "b", "c", "d"), nodeId, _ -> false))
                    .isFalse();
            assertThat(owner.matches(createOwner("x", "y", "c", "d"), nodeId, _ -> true))
                    .isFalse();
        }
    }

    private static ArchiveOwner createOwner(String... hosts) {
        return new ArchiveOwner(
                1,
                IntStream.rangeClosed(1, hosts.length)
                        .boxed()
                        .collect(Collectors.toMap(Function.identity(), id -> new Address(hosts[id - 1], 7000))));
    }
}
