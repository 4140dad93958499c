package io.rondo.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.message.CrashVectorAck;
import io.rondo.protocol.message.CrashVectorEnvelope;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Topology;
import io.rondo.protocol.txn.CrashVector;
import io.rondo.protocol.txn.TxnId;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class CrashVectorSenderTest {
    private static final Vote VOTE = new Vote(TxnId.create(1, 4, 1, 1, 0), List.of());
    private static final CrashVector VECTOR = CrashVector.EMPTY.withIncarnation(1, 2);

    @Test
    void acknowledgementCoversOneEventLoopAndOneVector() {
        CrashVectorSender sender = createSender(FeatureLevel.LATEST);
        sender.onAck(new Address(4, 0), new CrashVectorAck(VECTOR));
        assertThat(sender.attachVector(4, 0, VOTE)).isSameAs(VOTE);
        assertThat(sender.attachVector(4, 1, VOTE)).isEqualTo(new CrashVectorEnvelope(VECTOR, VOTE));

        CrashVector laterVector = VECTOR.withIncarnation(1, 3);
        sender.setVector(laterVector);
        sender.onAck(new Address(4, 0), new CrashVectorAck(VECTOR));
        assertThat(sender.attachVector(4, 0, VOTE)).isEqualTo(new CrashVectorEnvelope(laterVector, VOTE));
    }

    @Test
    void previousReleaseGetsNoEnvelope() {
        assertThat(createSender(FeatureLevel.PREVIOUS).attachVector(4, 0, VOTE)).isSameAs(VOTE);
    }

    private static CrashVectorSender createSender(FeatureLevel level) {
        Ranges ranges = new Ranges(2);
        List<Placement> placements =
                Collections.nCopies(ranges.getCount(), Placement.createStable(1, NodeSet.of(1, 2, 3)));
        CrashVectorSender sender =
                new CrashVectorSender(new Ring(new Topology(1, ranges, placements).withFeatureLevel(level)));
        sender.setVector(VECTOR);
        return sender;
    }
}
