package io.rondo.membership.state;

import java.util.Comparator;

/** Where a node receives messages from its peers. */
public record Address(String host, int port) implements Comparable<Address> {
    private static final Comparator<Address> ORDER =
            Comparator.comparing(Address::host).thenComparingInt(Address::port);

    /** Replaces this address in the directory when another member has taken it. No connection to it succeeds. */
    public Address toVacated() {
        return new Address(host, 0);
    }

    public boolean isVacated() {
        return port == 0;
    }

    @Override
    public int compareTo(Address other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
