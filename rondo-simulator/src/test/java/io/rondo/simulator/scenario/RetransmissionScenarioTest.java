package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentBy;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.Barrier;
import io.rondo.protocol.message.ForwardedRead;
import io.rondo.protocol.message.ForwardedResult;
import io.rondo.protocol.message.Ping;
import io.rondo.protocol.message.Pong;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.ProbeReply;
import io.rondo.simulator.workload.Operation;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class RetransmissionScenarioTest {
    /** Exceeds the longest delay between two repetitions. */
    private static final long SLOW_ROUND_TRIP_MICROS = 600 * MILLISECOND;

    private record Delivery(long dueMicros, Runnable task) {}

    private final Scenario scenario = Scenario.withThreeReplicas(3);

    @Test
    void repetitionsToAFastPeerDoNotPostponeThatToASlowOne() {
        Queue<Delivery> pongs = new ArrayDeque<>();
        scenario.getNetwork().addRule((packet, delivery) -> {
            if (sentBy(3).and(ofType(Pong.class)).test(packet)) {
                pongs.add(new Delivery(scenario.getNowMicros() + SLOW_ROUND_TRIP_MICROS, delivery));
            } else {
                delivery.run();
            }
        });
        scenario.block(sentTo(2).and(ofType(PreAccept.class)));
        Interception loss = scenario.block(sentTo(3).and(ofType(PreAccept.class)));
        // A barrier would invalidate the transaction, and its next attempt would hide the missing repetition.
        scenario.block(ofType(Barrier.class));
        Operation write = scenario.append(1, TOKEN_A);
        scenario.runFor(MILLISECOND);
        loss.remove();

        while (!write.isAnswered()) {
            scenario.runFor(MILLISECOND);
            while (!pongs.isEmpty() && pongs.element().dueMicros() <= scenario.getNowMicros()) {
                pongs.remove().task().run();
            }
        }

        scenario.awaitSuccess(write);
        scenario.finish();
    }

    @Test
    void duplicatedLatePongsDoNotMultiplyPings() {
        scenario.getNetwork().addRule((packet, delivery) -> {
            if (sentBy(3).and(ofType(Pong.class)).test(packet)) {
                scenario.getNetwork().delay(31 * MILLISECOND, delivery);
                scenario.getNetwork().delay(47 * MILLISECOND, delivery);
            } else {
                delivery.run();
            }
        });
        Interception pings = scenario.observe(sentBy(1).and(sentTo(3)).and(ofType(Ping.class)));

        for (int index = 0; index < 20; index++) {
            scenario.append(1, TOKEN_A);
            scenario.runFor(20 * MILLISECOND);
        }

        assertThat(pings.getPayloads().size())
                .as("pings in 400 ms, at a minimum interval of 4 ms")
                .isBetween(1, 110);
        scenario.finish();
    }

    /** The replicas answer pings while their reads wait, so node 4 repeats its request. */
    @Test
    void repeatedForwardedReadStartsOnceAtEachReplica() {
        Scenario forwarding = Scenario.withThreeReplicas(4);
        Interception requests = forwarding.observe(ofType(ForwardedRead.class));
        Interception replies = forwarding.block(ofType(ProbeReply.class));
        Operation read = forwarding.read(4, TOKEN_A);
        forwarding.runFor(500 * MILLISECOND);
        assertThat(requests.getPayloads()).hasSizeGreaterThan(10);

        replies.release();
        forwarding.awaitSuccess(read);
        forwarding.runFor(100 * MILLISECOND);

        assertThat(forwarding.getEventCount(Event.READ_LOCAL)).isEqualTo(3);
    }

    @Test
    void forwardedReadStartsAgainAfterItsResultIsLost() {
        Scenario forwarding = Scenario.withThreeReplicas(4);
        Interception loss = forwarding.block(ofType(ForwardedResult.class));
        Operation read = forwarding.read(4, TOKEN_A);
        forwarding.runFor(500 * MILLISECOND);
        assertThat(read.isAnswered()).isFalse();

        loss.remove();

        forwarding.awaitSuccess(read);
    }
}
