package io.rondo.membership.state;

import java.util.Comparator;

/** Where a node receives messages from its peers. */
public record Address(String host, int port) implements Comparable<Address> {
    private static final Comparator<Address> ORDER =
            Comparator.comparing(Address::host).thenComparingInt(Address::port);

    @Override
    public int compareTo(Address other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
