package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;
import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Definition;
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

    private static final class Reply {
        long dueMicros;
        long requestedMicros;
        long sentMicros = Long.MIN_VALUE;
    }

    private final Identity self;
    private final Ring ring;
    private final Scheduler scheduler;
    private final FlowControl flowControl;
    private final long lifetimeMicros;
    private final Map<ReplyKey, Reply> replies = new HashMap<>();

    public TransferThrottle(Identity self, Settings settings, Ring ring, Scheduler scheduler, FlowControl flowControl) {
        this.self = self;
        this.ring = ring;
        this.scheduler = scheduler;
        this.flowControl = flowControl;
        this.lifetimeMicros = settings.getProposalLifetimeMicros();
    }

    /** How long this engine leaves the sending of {@code decision} to others. */
    public long getDelayMicros(Message.ForTransaction decision) {
        return getDelayMicros(countBytes(decision), decision.tokens());
    }

    /** The engines of {@code tokens} take turns of one transfer's duration. On each node, the owner of its first token begins. */
    public long getDelayMicros(long byteCount, long[] tokens) {
        if (byteCount < MIN_LARGE_BYTES || tokens.length == 1) {
            return 0;
        }
        return (1 + getRank(tokens)) * byteCount / ASSUMED_BYTES_PER_MICRO;
    }

    /** Whether to answer a request with {@code decision} now. A large one waits for its delay, and for the arrival of its last copy. */
    public boolean tryStartReply(Address receiver, Message.ForTransaction decision) {
        return tryStartReply(receiver, decision.id(), decision.getClass(), decision.tokens(), countBytes(decision));
    }

    /** The same for a reply that holds {@code definition}. */
    public boolean tryStartReply(Address receiver, Definition definition) {
        return tryStartReply(receiver, definition.id(), Definition.class, definition.tokens(), definition.countBytes());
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
            reply.dueMicros = nowMicros + getDelayMicros(byteCount, tokens);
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

    private int getRank(long[] tokens) {
        for (long token : tokens) {
            int range = ring.getRange(token);
            int voterIndex = ring.getShards(range).voters().indexOf(self.getNodeId());
            if (voterIndex >= 0) {
                int firstLoopIndex = Ranges.getLoopIndex(range, self.getLoopCount());
                return voterIndex
                        + TURNS_PER_LOOP * Math.floorMod(self.getLoopIndex() - firstLoopIndex, self.getLoopCount());
            }
        }
        return 0;
    }

    private static long countBytes(Message.ForTransaction decision) {
        return switch (decision) {
            case Commit commit -> commit.definition().countBytes();
            case StoreOutcome whole -> whole.countBytes() + sumLengths(whole.results());
            case Apply apply -> Write.countBytes(apply.part().effect().writes()) + sumLengths(apply.results());
            default -> 0;
        };
    }

    private static long sumLengths(List<byte[]> results) {
        return results.stream().mapToLong(result -> result.length).sum();
    }
}
