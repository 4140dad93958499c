package io.rondo.membership.gossip;

import java.util.HashMap;
import java.util.Map;

/** The cluster time after which each member has provably answered this process. */
final class ContactTimes {
    /** Exceeds the time in which a process that was paused reads the messages that have waited for it. */
    private static final long MIN_INTERVAL_MICROS = 2_000_000;

    private record Contact(long previousMicros, long latestMicros) {
        static final Contact NONE = new Contact(0, 0);
    }

    private final Map<Integer, Contact> contactsByNodeId = new HashMap<>();

    void recordMessage(int nodeId, long clusterMicros) {
        Contact contact = contactsByNodeId.getOrDefault(nodeId, Contact.NONE);
        if (clusterMicros - contact.latestMicros >= MIN_INTERVAL_MICROS) {
            contactsByNodeId.put(nodeId, new Contact(contact.latestMicros, clusterMicros));
        }
    }

    boolean hasRunAfter(int nodeId, long clusterMicros) {
        return contactsByNodeId.getOrDefault(nodeId, Contact.NONE).previousMicros > clusterMicros;
    }
}
