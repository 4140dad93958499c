package io.rondo.membership.message;

import io.rondo.membership.state.Address;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A message with its sender.
 *
 * @param clusterId null if the sender has not joined
 * @param nodeId 0 if the sender has not joined
 */
public record Envelope(@Nullable UUID clusterId, int nodeId, Address address, ControlMessage message) {}
