package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.LoopLeases;
import io.rondo.protocol.message.Accept;
import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.Recover;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.message.StoreParts;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.TxnId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Limits the copies of a large definition or outcome. Every event loop of every replica can send one for each token and each timeout,
 * and those copies would delay each other beyond the next timeout. A copy that is withheld counts as a lost message.
 */
public final class TransferThrottle {
    private static final int MIN_LARGE_BYTES = 128 << 10;

    /** Two copies at 80 Mbit/s. On a slower link, several engines send theirs before the first has arrived. */
    private static final int ASSUMED_BYTES_PER_MICRO = 5;

    /** More than the usual number of replicas, so that their copies arrive before the next event loops send theirs. */
    private static final int TURNS_PER_LOOP = 5;

    private record ReplyKey(Address receiver, TxnId id, Class<?> type, long firstToken) {}

    private enum Work {
        REPLICATION,
        BALLOT,
        REPLY,
        EXECUTION
    }

    private record LeaseKey(TxnId id, Work work) {}

    private static final class Reply {
        long dueMicros;
        long requestedMicros;
        long sentMicros = Long.MIN_VALUE;
    }

    private final Identity self;
    private final Ring ring;
    private final Scheduler scheduler;
    private final FlowControl flowControl;
    private final LoopLeases leases;
    private final long executionLeaseMicros;
    private final long lifetimeMicros;
    private final Map<ReplyKey, Reply> replies = new HashMap<>();

    public TransferThrottle(
            Identity self,
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            FlowControl flowControl,
            LoopLeases leases) {
        this.leases = leases;
        this.executionLeaseMicros = settings.requestTimeoutMicros();
        this.self = self;
        this.ring = ring;
        this.scheduler = scheduler;
        this.flowControl = flowControl;
        this.lifetimeMicros = settings.getProposalLifetimeMicros();
    }

    /** How long this engine leaves the sending of {@code decision} to others. */
    public long getDelayMicros(Message.ForTransaction decision) {
        return getDelayMicros(new LeaseKey(decision.id(), Work.REPLICATION), countBytes(decision), decision.tokens());
    }

    /** The same for a ballot, which sends {@code definition} to all replicas below feature level 0.8. */
    public long getBallotDelayMicros(Definition definition) {
        return sendsReferences()
                ? 0
                : getDelayMicros(
                        new LeaseKey(definition.id(), Work.BALLOT), definition.countBytes(), definition.tokens());
    }

    /** Whether this engine may execute {@code definition} as a substitute. Each execution holds its own outcome. */
    public boolean tryStartExecution(Definition definition) {
        return !isLarge(definition.countBytes(), definition.tokens())
                || acquireLease(new LeaseKey(definition.id(), Work.EXECUTION), executionLeaseMicros)
                        == self.getLoopIndex();
    }

    /** The engines of {@code tokens} take turns of one transfer's duration. On each node, the event loop that asks first begins. */
    private long getDelayMicros(LeaseKey key, long byteCount, long[] tokens) {
        if (!isLarge(byteCount, tokens)) {
            return 0;
        }
        long turnMicros = byteCount / ASSUMED_BYTES_PER_MICRO;
        int firstLoopIndex = acquireLease(key, TURNS_PER_LOOP * turnMicros);
        int loopRank = Math.floorMod(self.getLoopIndex() - firstLoopIndex, self.getLoopCount());
        return (1 + getVoterIndex(tokens) + TURNS_PER_LOOP * loopRank) * turnMicros;
    }

    /** Whether the copies of {@code message} need turns. */
    public static boolean isLarge(Message message) {
        return countBytes(message) >= MIN_LARGE_BYTES;
    }

    private static boolean isLarge(long byteCount, long[] tokens) {
        return byteCount >= MIN_LARGE_BYTES && tokens.length > 1;
    }

    private int acquireLease(LeaseKey key, long durationMicros) {
        return leases.acquireLease(key, self.getLoopIndex(), scheduler.getNowMicros(), durationMicros);
    }

    /** Whether to answer a request with {@code decision} now. A large one waits for its delay, and for the arrival of its last copy. */
    public boolean tryStartReply(Address receiver, Message.ForTransaction decision) {
        return (decision instanceof Commit && sendsReferences())
                || tryStartReply(receiver, decision.id(), decision.getClass(), decision.tokens(), countBytes(decision));
    }

    /** The same for the only source that {@code receiver} has asked for {@code definition}. */
    public boolean tryStartCopy(Address receiver, Definition definition) {
        return tryStartReply(
                receiver,
                definition.id(),
                Definition.class,
                new long[] {definition.tokens()[0]},
                definition.countBytes());
    }

    /** The same for a promise that holds {@code definition}. */
    public boolean tryStartReply(Address receiver, Definition definition) {
        return sendsReferences()
                || tryStartReply(
                        receiver, definition.id(), Definition.class, definition.tokens(), definition.countBytes());
    }

    private boolean sendsReferences() {
        return ring.getFeatureLevel().supportsRelease08();
    }

    private boolean tryStartReply(Address receiver, TxnId id, Class<?> type, long[] tokens, long byteCount) {
        if (byteCount < MIN_LARGE_BYTES || receiver.nodeId() == self.getNodeId()) {
            return true;
        }
        long nowMicros = scheduler.getNowMicros();
        ReplyKey key = new ReplyKey(receiver, id, type, tokens[0]);
        Reply reply = replies.get(key);
        if (reply == null) {
            reply = new Reply();
            reply.dueMicros = nowMicros + getDelayMicros(new LeaseKey(id, Work.REPLY), byteCount, tokens);
            replies.put(key, reply);
            scheduleExpiry(key, reply);
        }
        reply.requestedMicros = nowMicros;
        if (nowMicros < reply.dueMicros) {
            return false;
        }
        if (!flowControl.hasProcessed(receiver.nodeId(), reply.sentMicros)) {
            flowControl.requestAcknowledgement(receiver.nodeId(), reply.sentMicros);
            return false;
        }
        reply.sentMicros = nowMicros;
        // The receiver may have repeated its request just before the copy arrived.
        reply.dueMicros = nowMicros + byteCount / ASSUMED_BYTES_PER_MICRO;
        return true;
    }

    private void scheduleExpiry(ReplyKey key, Reply reply) {
        scheduler.schedule(lifetimeMicros, () -> {
            if (scheduler.getNowMicros() - reply.requestedMicros >= lifetimeMicros) {
                replies.remove(key);
            } else {
                scheduleExpiry(key, reply);
            }
        });
    }

    private int getVoterIndex(long[] tokens) {
        for (long token : tokens) {
            int range = ring.getRange(token);
            int voterIndex = ring.getShards(range).voters().indexOf(self.getNodeId());
            if (voterIndex >= 0) {
                return voterIndex;
            }
        }
        return 0;
    }

    /** The size of the definition or outcome in {@code message}, or 0. */
    public static long countBytes(Message message) {
        return switch (message) {
            case PreAccept request -> request.definition().countBytes();
            case Accept request ->
                request.definition() == null
                        ? request.value().countOutcomeBytes()
                        : request.definition().countBytes();
            case Recover request ->
                request.definition() == null ? 0 : request.definition().countBytes();
            case Commit commit -> commit.definition().countBytes();
            case StoreOutcome whole -> whole.countBytes() + sumLengths(whole.results());
            case StoreParts parts ->
                parts.effects().stream().mapToLong(Effect::countBytes).sum();
            case Apply apply -> apply.part().effect().countBytes() + sumLengths(apply.results());
            default -> 0;
        };
    }

    private static long sumLengths(List<byte[]> results) {
        long byteCount = 0;
        for (int index = 0; index < results.size(); index++) {
            byteCount += results.get(index).length;
        }
        return byteCount;
    }
}
