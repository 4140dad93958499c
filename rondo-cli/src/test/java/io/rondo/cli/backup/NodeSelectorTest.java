package io.rondo.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.state.Address;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeSelectorTest {
    @Test
    void laterRequestsAvoidNodeThatHasTimedOut() throws Exception {
        Address paused = new Address("127.0.0.1", 1);
        Address healthy = new Address("127.0.0.1", 2);
        NodeSelector selector = new NodeSelector(List.of(paused, healthy));
        List<Address> recipients = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            selector.runWithRetries(index, node -> {
                recipients.add(node);
                if (node.equals(paused)) {
                    Thread.sleep(1000);
                    throw new IOException("timeout");
                }
                return true;
            });
        }
        assertThat(recipients).containsExactly(paused, healthy, healthy, healthy);
    }
}
