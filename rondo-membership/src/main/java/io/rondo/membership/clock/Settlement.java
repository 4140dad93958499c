package io.rondo.membership.clock;

import io.rondo.membership.message.ClockState;
import io.rondo.membership.message.ClockState.Status;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.runtime.Context;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * Keeps a node from starting a TTL at a time that is behind. Nodes that have lost count of the time agree on a new one by Paxos, with
 * a majority of every range as the quorum and the pings as the messages. The value is a running clock: that of the highest ballot, or
 * the latest resumed one if every node of that ballot has lost count. See journal/cluster-time.md.
 */
final class Settlement {
    /** A ballot has between one and two times this long to finish before another node starts the next. */
    private static final long BALLOT_TIMEOUT_MICROS = 2_000_000;

    /** A ballot is a counter, followed by this many bits of its proposer's node ID. */
    private static final int NODE_ID_BITS = 24;

    private final Context context;
    private final ClusterClock clock;
    private final Samples samples;
    private long ballot;
    private Status status = Status.RESUMED;
    private long promisedBallot;
    private long ownBallot = -1;
    private long nextBallotMicros;

    /** The monotonic time at which a resumed clock has passed every time that this node confirmed before it stopped. */
    private long waitDeadlineMicros;

    Settlement(Context context, Samples samples) {
        this.context = context;
        this.clock = context.clock;
        this.samples = samples;
    }

    long getBallot() {
        return ballot;
    }

    long getPromisedBallot() {
        return promisedBallot;
    }

    Status getStatus() {
        return status;
    }

    /** How long this node will still take no part in a ballot. */
    long getRemainingWaitMicros() {
        return status == Status.RESUMED ? Math.max(0, waitDeadlineMicros - context.getNowMicros()) : 0;
    }

    /** Whether this node needs the answers of all others. */
    boolean isProposing() {
        return status != Status.SETTLED && ownBallot == promisedBallot;
    }

    /** Takes a first time from the node's own disk or from the wall clocks. */
    void startClock(FirstEstimate.Choice choice) {
        promisedBallot = Math.max(promisedBallot, choice.state().promisedBallot());
        waitDeadlineMicros = context.getNowMicros() + choice.waitMicros();
        clock.setLimit(Math.min(choice.state().limitMicros(), choice.originMicros() + context.getNowMicros()));
        setTime(choice.originMicros(), choice.state().ballot(), choice.state().status());
    }

    /** Notes that the monotonic clock has stopped for a while. Peers may have used the time that this node had confirmed to them. */
    void loseCount() {
        ownBallot = -1;
        waitDeadlineMicros = Math.max(waitDeadlineMicros, context.getNowMicros() + Confirmation.LIFETIME_MICROS);
        setTime(clock.getOriginMicros(), ballot, Status.RESUMED);
    }

    /** How far this node's unsettled time is at most behind a settled one, if only slow exchanges keep it from taking that. */
    OptionalLong findMaxLagMicros() {
        if (status == Status.SETTLED) {
            return OptionalLong.empty();
        }
        return samples.stream()
                .filter(sample -> !sample.isPrecise()
                        && sample.isConfirmed()
                        && sample.matchesState(peer -> peer.status() == Status.SETTLED && peer.ballot() == ballot))
                .mapToLong(sample -> Math.max(0, sample.getHighestOriginMicros() - clock.getOriginMicros()))
                .filter(lagMicros -> lagMicros <= Samples.MAX_ROUND_TRIP_MICROS)
                .min();
    }

    void promiseBallot(long newBallot) {
        if (newBallot > promisedBallot) {
            promisedBallot = newBallot;
            nextBallotMicros = context.getNowMicros()
                    + context.host.random().nextLong(BALLOT_TIMEOUT_MICROS, 2 * BALLOT_TIMEOUT_MICROS);
        }
    }

    /** Takes the time of the peer of {@code sample} if that knows more. */
    void mergeSample(Sample sample) {
        if (!sample.hasClusterTime()) {
            return;
        }
        ClockState peer = sample.pong().clockState();
        promiseBallot(Math.max(peer.ballot(), peer.promisedBallot()));
        if (!clock.isTrusted()) {
            adoptTime(sample, peer.ballot(), peer.status());
        } else if (peer.ballot() >= ballot && !breaksPromise(sample, peer)) {
            if (peer.ballot() > ballot
                    || peer.status().compareTo(status) > 0
                    || (peer.status() == Status.SETTLED && sample.isConfirmed() && !clock.isOwnTimeConfirmed())) {
                followPeer(sample, peer);
            } else if (peer.status() == status && status != Status.SETTLED) {
                setTime(Math.max(clock.getOriginMicros(), sample.getLowestOriginMicros()), ballot, status);
            }
        } else if (peer.ballot() >= ballot) {
            advanceToUsedTime(sample, peer);
        }
    }

    /** Starts a ballot if none is under way, and takes this node's ballot to the phase that the samples allow. */
    void advanceBallot() {
        if (status == Status.SETTLED || getRemainingWaitMicros() > 0) {
            return;
        }
        if (!isProposing() && context.getNowMicros() >= nextBallotMicros) {
            ownBallot = promiseNextBallot();
        }
        if (isProposing() && ballot < ownBallot && hasQuorum(_ -> true)) {
            setTime(chooseOriginMicros(), ownBallot, Status.PROPOSED);
        }
        if (isProposing() && ballot == ownBallot && hasQuorum(peer -> peer.ballot() == ownBallot)) {
            setTime(clock.getOriginMicros(), ownBallot, Status.SETTLED);
            ownBallot = -1;
        }
    }

    /** A promise reports this node's time, so the node then advances only to a time that is in use, which the proposer finds too. */
    private boolean breaksPromise(Sample sample, ClockState peer) {
        return peer.ballot() < promisedBallot
                && !sample.isConfirmed()
                && sample.getLowestOriginMicros() > clock.getOriginMicros();
    }

    /** Continues after the last time that an unconfirmed peer may have used. Its ranges would refuse earlier timestamps. */
    private void advanceToUsedTime(Sample sample, ClockState peer) {
        long originMicros = peer.limitMicros() - sample.receivedMicros();
        if (originMicros > clock.getOriginMicros() + Samples.AGREEMENT_MICROS) {
            setTime(originMicros, ballot, Status.RESUMED);
        }
    }

    /** The latest time of the highest ballot. */
    private long chooseOriginMicros() {
        long highestBallot = ballot;
        long originMicros = clock.getOriginMicros();
        for (Sample sample : samples.getAll()) {
            ClockState peer = sample.pong().clockState();
            if (sample.hasClusterTime() && peer.ballot() >= highestBallot) {
                long peerMicros = sample.isPrecise()
                        ? sample.estimateOrigin(clock.getOriginMicros())
                        : sample.getLowestOriginMicros();
                originMicros = peer.ballot() > highestBallot ? peerMicros : Math.max(originMicros, peerMicros);
                highestBallot = peer.ballot();
            }
        }
        return Math.max(originMicros, getUsedOriginMicros());
    }

    private boolean hasQuorum(Predicate<ClockState> filter) {
        return context.getState().topology().hasMajorityOfEveryRange(nodeId -> {
            Sample sample = samples.findVote(nodeId);
            return nodeId == context.getNodeId()
                    || (sample != null
                            && sample.isPrecise()
                            && sample.matchesState(filter.and(peer -> peer.promisedBallot() == ownBallot)));
        });
    }

    /**
     * No node goes back behind a time that it may have used, which its timestamps would carry to the others. It waits for a peer that
     * will soon be there, and otherwise keeps its time under a higher ballot.
     */
    private void followPeer(Sample sample, ClockState peer) {
        long leadMicros = getUsedOriginMicros() - sample.getHighestOriginMicros();
        if (leadMicros <= Samples.AGREEMENT_MICROS) {
            adoptTime(sample, peer.ballot(), peer.status());
        } else if (clock.isOwnTimeConfirmed() || leadMicros > SavedTime.MAX_LEAD_MICROS) {
            setTime(clock.getOriginMicros(), promiseNextBallot(), status);
        }
    }

    private void adoptTime(Sample sample, long newBallot, Status newStatus) {
        long ownMicros = clock.getOriginMicros();
        if (newBallot == ballot
                && status != Status.RESUMED
                && Samples.isAgreement(sample.clampOrigin(ownMicros), ownMicros)) {
            setTime(ownMicros, ballot, status == Status.SETTLED ? status : newStatus);
            return;
        }
        long originMicros = sample.isPrecise()
                ? sample.estimateOrigin(
                        ownMicros, clock.getWallOriginMicros() - clock.getGaps().sumLengthMicros())
                : sample.getLowestOriginMicros();
        setTime(
                Math.max(originMicros, getUsedOriginMicros()),
                newBallot,
                sample.isPrecise() ? newStatus : Status.RESUMED);
    }

    /** The origin of a clock that now shows the latest time that this node may have used. */
    private long getUsedOriginMicros() {
        return Math.min(clock.getOriginMicros(), clock.getLimitMicros() - context.getNowMicros());
    }

    private long promiseNextBallot() {
        promiseBallot(((promisedBallot >>> NODE_ID_BITS) + 1) << NODE_ID_BITS | context.getNodeId());
        return promisedBallot;
    }

    /** An event loop that finds the clock settled between these steps reads a settled origin. */
    private void setTime(long originMicros, long newBallot, Status newStatus) {
        ballot = newBallot;
        status = newStatus;
        clock.setSettled(clock.isSettled() && status == Status.SETTLED);
        if (clock.isTrusted() && originMicros > clock.getOriginMicros() + Samples.AGREEMENT_MICROS) {
            // The rest of the limit was confirmed for the earlier time only.
            clock.setLimit(Math.min(clock.getLimitMicros(), clock.getOwnMicros()));
        }
        clock.setTrustedOrigin(originMicros);
        clock.setSettled(status == Status.SETTLED);
    }
}
