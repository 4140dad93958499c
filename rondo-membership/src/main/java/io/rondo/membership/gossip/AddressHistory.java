package io.rondo.membership.gossip;

import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.Encoding;
import io.rondo.protocol.codec.Wire;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The addresses at which this data directory has run, oldest first, from the one that was registered when the node started. */
record AddressHistory(List<Address> addresses) {
    private static final String FILE_NAME = "addresses";

    /** Adds the node's current address durably. Must precede the node's first message. */
    static AddressHistory recordAddress(Context context) {
        AddressHistory stored = context.files.read(
                FILE_NAME, buffer -> new AddressHistory(Wire.readList(buffer, Encoding::readAddress)));
        Address registered = context.findRegisteredAddress();
        List<Address> addresses = new ArrayList<>(stored == null ? List.of() : stored.listFrom(registered));
        if (registered != null && !addresses.contains(registered)) {
            addresses.addFirst(registered);
        }
        if (addresses.isEmpty() || !addresses.getLast().equals(context.descriptor.address())) {
            addresses.add(context.descriptor.address());
        }
        AddressHistory history = new AddressHistory(List.copyOf(addresses));
        if (!history.equals(stored)) {
            context.files.write(FILE_NAME, buffer -> Wire.writeList(buffer, addresses, Encoding::writeAddress));
        }
        return history;
    }

    /** Whether a cluster that has listed this data directory at {@code registered} can later list it at {@code address}. */
    boolean canFollow(@Nullable Address registered, Address address) {
        return address.equals(registered)
                || listFrom(registered).stream()
                        .anyMatch(own -> own.equals(address) || own.toVacated().equals(address));
    }

    private List<Address> listFrom(@Nullable Address registered) {
        return addresses.subList(registered == null ? 0 : Math.max(0, addresses.indexOf(registered)), addresses.size());
    }
}
