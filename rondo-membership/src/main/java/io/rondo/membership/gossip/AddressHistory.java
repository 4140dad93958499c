package io.rondo.membership.gossip;

import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Encoding;
import io.rondo.membership.state.Node;
import io.rondo.protocol.codec.Wire;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Every address at which this data directory has run.
 *
 * @param startEpoch states up to this epoch precede the history, and may list other addresses
 */
record AddressHistory(int startEpoch, List<Address> addresses) {
    private static final String FILE_NAME = "addresses";

    /** Adds the node's current address durably. Must precede the node's first message. */
    static AddressHistory recordAddress(Context context) {
        AddressHistory stored = context.files.read(
                FILE_NAME,
                buffer -> new AddressHistory(buffer.readInt(), Wire.readList(buffer, Encoding::readAddress)));
        AddressHistory previous = stored == null ? createFromCachedState(context) : stored;
        Set<Address> addresses = new LinkedHashSet<>(previous.addresses);
        addresses.add(context.descriptor.address());
        AddressHistory history = new AddressHistory(previous.startEpoch, List.copyOf(addresses));
        if (!history.equals(stored)) {
            context.files.write(
                    FILE_NAME,
                    buffer -> Wire.writeList(
                            buffer.writeInt(history.startEpoch), history.addresses, Encoding::writeAddress));
        }
        return history;
    }

    /** Whether only a copy of this data directory can have made a state of {@code epoch} list it at {@code address}. */
    boolean isAddressOfCopy(Address address, int epoch) {
        return epoch > startEpoch && !address.isVacated() && !addresses.contains(address);
    }

    private static AddressHistory createFromCachedState(Context context) {
        ClusterState state = context.findState();
        Node self = state == null ? null : state.findNode(context.getNodeId());
        return new AddressHistory(
                state == null ? 0 : state.getEpoch(), self == null ? List.of() : List.of(self.getAddress()));
    }
}
