package io.rondo.membership.message;

import io.rondo.membership.state.Address;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.ClusterParameters;
import io.rondo.membership.state.NodeDescriptor;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import io.rondo.protocol.ring.RangeStatus;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;

/** A message between memberships. Lists named {@code versions} or {@code revisions} have one entry for each register. */
public sealed interface ControlMessage {
    /**
     * Probes liveness, samples the clock, and lets the receiver see what either side lacks.
     *
     * @param promisedBallot the highest ballot for cluster time that the sender knows, which the receiver promises too
     */
    record Ping(long sentMicros, List<Long> versions, long statusDigest, long promisedBallot)
            implements ControlMessage {}

    /**
     * Answers {@link Ping}.
     *
     * @param clusterMicros the continuous time of the sender, or 0 while it has none
     * @param wallOffsetMillis how far {@code wallMicros} is ahead of the sender's calendar time, if it has established one
     * @param isCalendarProvisional whether a zone that the sender has not reached may refute that calendar time
     * @param gapEpoch the epoch of the last clock gap that the sender knows, or 0
     */
    record Pong(
            long pingSentMicros,
            long wallMicros,
            long clusterMicros,
            List<Long> versions,
            ClockState clockState,
            OptionalLong wallOffsetMillis,
            boolean isCalendarProvisional,
            int gapEpoch)
            implements ControlMessage {
        public Pong withPingSentMicros(long micros) {
            return new Pong(
                    micros,
                    wallMicros,
                    clusterMicros,
                    versions,
                    clockState,
                    wallOffsetMillis,
                    isCalendarProvisional,
                    gapEpoch);
        }
    }

    /** Asks the receiver to ping the sender now, because only a {@link Pong} gives it the sender's cluster time. */
    record PingRequest() implements ControlMessage {}

    /** A message type of release 0.6.0 that is no longer used. It gets no answer. */
    record Retired() implements ControlMessage {}

    /** Floods changes through the overlay, or repairs a status table whose digest differs. */
    record Announcement(List<Long> versions, List<NodeStatus> statuses) implements ControlMessage {}

    /** Asks for whatever is newer than {@code versions}. */
    record RevisionRequest(List<Long> versions) implements ControlMessage {}

    /**
     * Answers {@link RevisionRequest}, and admits a node that has asked to join.
     *
     * @param versions the sender's; empty from release 0.5.0 and earlier
     */
    record RevisionReply(List<List<Revision>> revisions, List<Long> versions) implements ControlMessage {
        public RevisionReply(List<List<Revision>> revisions) {
            this(revisions, List.of());
        }
    }

    /** Asks for an entry in the directory, or for an update of it. */
    record JoinRequest(UUID hostId, NodeDescriptor descriptor, int replacedNodeId) implements ControlMessage {}

    /** Answers {@link JoinRequest}. A host that was removed before it learned of its admission stops asking. */
    record JoinRefusal(UUID hostId, boolean isRemoved, String reason) implements ControlMessage {}

    /** Asks for the statuses of moving ranges, taken in {@code epoch} or later. */
    record ProgressRequest(int epoch) implements ControlMessage {}

    /** Answers {@link ProgressRequest}. The engines had installed at least {@code epoch} when they reported. */
    record ProgressReply(int epoch, List<RangeStatus> statuses) implements ControlMessage {}

    /** Asks for the statuses of all ranges, before some are forced. */
    record SurveyRequest(long requestId) implements ControlMessage {}

    record SurveyReply(long requestId, List<Long> versions, List<RangeStatus> statuses) implements ControlMessage {}

    /** Asks the founder, which is the lowest of {@code hosts}, to found a cluster. */
    record InitRequest(long requestId, List<Address> hosts, ClusterParameters parameters) implements ControlMessage {}

    record InitReply(long requestId, AdminResult result) implements ControlMessage {}

    /** Asks the host at {@code hostIndex} of an {@link InitRequest} to identify itself. */
    record IdentityRequest(long requestId, int hostIndex) implements ControlMessage {
        public static final IdentityRequest WITHOUT_INIT = new IdentityRequest(0, -1);
    }

    record IdentityReply(long requestId, int hostIndex, UUID hostId, NodeDescriptor descriptor)
            implements ControlMessage {}

    /** Tells whether a node has answered its clients.  */
    sealed interface ResponseMessage extends ControlMessage {}

    record ResponseStatusRequest(WriteOrigin origin) implements ResponseMessage {}

    record ResponseStatusReply(WriteOrigin origin, ResponseStatus status) implements ResponseMessage {}

    /** The sender stops, and has answered every request. {@code incarnations} has, by node ID, each drain that it knows of. */
    record DrainNotice(Map<Integer, Integer> incarnations) implements ResponseMessage {}

    record DrainAcknowledgement() implements ResponseMessage {}

    record TraceRequest(UUID traceId) implements ControlMessage {}

    /** {@code trace} is empty if the sender has none with that ID. */
    record TraceReply(UUID traceId, byte[] trace) implements ControlMessage {}
}
