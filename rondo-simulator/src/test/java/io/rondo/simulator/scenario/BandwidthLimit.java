package io.rondo.simulator.scenario;

import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.MessageCodec;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.cluster.NetworkRule;
import io.rondo.simulator.cluster.Packet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Delivers the messages of each link between two nodes in order, at a fixed rate, and counts their bytes. */
final class BandwidthLimit implements NetworkRule {
    private final Scenario scenario;
    private final long bytesPerSecond;
    private final Map<List<Machine>, Long> arrivalMicrosByLink = new HashMap<>();
    private long byteCount;

    BandwidthLimit(Scenario scenario, long bytesPerSecond) {
        this.scenario = scenario;
        this.bytesPerSecond = bytesPerSecond;
        scenario.getNetwork().addRule(this);
    }

    @Override
    public void apply(Packet packet, Runnable delivery) {
        if (packet.sender().equals(packet.receiver()) || !(packet.payload() instanceof Message message)) {
            delivery.run();
            return;
        }
        ByteWriter buffer = new ByteWriter();
        MessageCodec.encode(message, buffer);
        byteCount += buffer.getLength();
        List<Machine> link = List.of(packet.sender(), packet.receiver());
        long arrivalMicros = Math.max(scenario.getNowMicros(), arrivalMicrosByLink.getOrDefault(link, 0L))
                + Math.ceilDiv(buffer.getLength() * Scenario.SECOND, bytesPerSecond);
        arrivalMicrosByLink.put(link, arrivalMicros);
        scenario.getNetwork().delay(arrivalMicros - scenario.getNowMicros(), delivery);
    }

    long getByteCount() {
        return byteCount;
    }
}
