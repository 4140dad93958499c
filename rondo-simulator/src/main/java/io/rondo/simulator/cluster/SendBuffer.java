package io.rondo.simulator.cluster;

import io.rondo.simulator.cluster.CpuMeter.Work;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Holds the messages of an iteration that takes CPU time. They leave once the work before their flush is done. */
final class SendBuffer {
    private record Entry(Packet packet, int byteCount, Runnable delivery) {}

    private final NodeProcess process;
    private final int loopIndex;
    private final BitSet peerNumbers = new BitSet();
    private List<Entry> entries = new ArrayList<>();

    SendBuffer(NodeProcess process, int loopIndex) {
        this.process = process;
        this.loopIndex = loopIndex;
    }

    void add(Packet packet, int byteCount, Runnable delivery) {
        entries.add(new Entry(packet, byteCount, delivery));
        if (!packet.receiver().equals(packet.sender())) {
            peerNumbers.set(packet.receiver().getNumber());
            process.getCluster().getCpuMeter().chargeWork(Work.MESSAGE_SENT, 1);
            process.getCluster().getCpuMeter().chargeWork(Work.BYTE, byteCount);
        }
    }

    void flush() {
        if (entries.isEmpty()) {
            return;
        }
        process.getCluster().getCpuMeter().chargeWork(Work.CONNECTION_WRITE, peerNumbers.cardinality());
        List<Entry> flushedEntries = entries;
        entries = new ArrayList<>();
        peerNumbers.clear();
        process.schedule(0, () -> transmit(flushedEntries));
    }

    private void transmit(List<Entry> flushedEntries) {
        Machine machine = process.getMachine();
        for (Entry entry : flushedEntries) {
            if (entry.packet().receiver().equals(machine)) {
                process.getCluster().getNetwork().deliver(entry.packet(), entry.delivery());
            } else {
                machine.getNetworkInterface().send(loopIndex, entry.packet(), entry.byteCount(), entry.delivery());
            }
        }
        machine.getNetworkInterface().transmit();
    }
}
