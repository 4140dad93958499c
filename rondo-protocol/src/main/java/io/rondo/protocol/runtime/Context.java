package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Host;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.ring.Ring;

/** The services of an engine, for the classes that do not take them one by one yet. */
public record Context(
        Host getHost,
        Identity self,
        Settings getSettings,
        Ring getRing,
        Scheduler getScheduler,
        Peers getPeers,
        Outbox getOutbox) {
    public Observer getObserver() {
        return getHost.observer();
    }

    public int getNodeId() {
        return self.getNodeId();
    }

    public long getNowMicros() {
        return getScheduler.getNowMicros();
    }

    public long getClusterMicros() {
        return getScheduler.getClusterMicros();
    }

    public long createDeadlineMicros() {
        return getNowMicros() + getSettings.requestTimeoutMicros();
    }

    public boolean ownsRange(int range) {
        return self.ownsRange(range);
    }

    public long createRequestId() {
        return self.createRequestId();
    }

    public void count(Event event) {
        getObserver().countEvent(event);
    }

    public void requestEpoch(int nodeId, int epoch) {
        getOutbox.requestEpoch(nodeId, epoch);
    }

    public void deliverLocally(Message message) {
        getOutbox.deliverLocally(message);
    }
}
