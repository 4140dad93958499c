package io.rondo.protocol.coordinator;

import io.rondo.protocol.admission.Bottleneck;
import io.rondo.protocol.admission.Waiter;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A client command, from its admission until its transaction ends. */
final class Request implements Waiter {
    final Command command;
    final byte[] encoded;
    final Callback<byte[]> callback;
    final long arrivalMicros;
    final long deadlineMicros;
    boolean isRetry;
    boolean isAnswered;
    private final Batcher batcher;
    private Set<Shards> replicaSets = Set.of();
    private int replicaSetEpoch;
    private Scheduler.Timer byteLease = Scheduler.Timer.NONE;

    Request(Batcher batcher, Command command, long deadlineMicros, Callback<byte[]> callback) {
        this.batcher = batcher;
        this.command = command;
        this.encoded = command.encode();
        this.callback = callback;
        this.arrivalMicros = batcher.scheduler.getNowMicros();
        this.deadlineMicros = batcher.settings.limits().clampDeadline(deadlineMicros, arrivalMicros);
    }

    @Override
    public long getDeadlineMicros() {
        return deadlineMicros;
    }

    /** The time at which a proposed command is reported as timed out. One that is proposed at its deadline still has time to commit. */
    long getTimeoutMicros() {
        return deadlineMicros
                + batcher.settings.requestTimeoutMicros()
                - batcher.settings.limits().maxWaitMicros();
    }

    @Override
    public long getArrivalMicros() {
        return arrivalMicros;
    }

    @Override
    public @Nullable Bottleneck findBottleneck() {
        return batcher.capacity.findWriteBottleneck(command, encoded.length, true);
    }

    @Override
    public void resume() {
        batcher.enqueueRequest(this);
    }

    @Override
    public void fail(Failure failure) {
        markAnswered();
        batcher.observer.failRequest(callback, failure);
    }

    void succeed(byte[] result) {
        markAnswered();
        callback.onSuccess(result);
    }

    void leaseBytes() {
        byteLease = batcher.admission.leaseBytes(command, encoded.length);
    }

    void releaseBytes() {
        if (byteLease.isScheduled()) {
            byteLease.runNow();
        }
    }

    /** A read with a limit is only right on the stored rows, not on those that earlier commands of a batch changed. */
    boolean hasLimitedRead() {
        for (Span span : command.getReads()) {
            if (span.hasLimit()) {
                return !command.readsOnDemand();
            }
        }
        return false;
    }

    boolean hasAnyToken(LongSet tokens) {
        for (long token : command.getTokens()) {
            if (tokens.contains(token)) {
                return true;
            }
        }
        return false;
    }

    boolean hasReplicaSetsOf(Request other) {
        return getReplicaSets().equals(other.getReplicaSets());
    }

    /** The distinct shards of the command's tokens in the current epoch. */
    private Set<Shards> getReplicaSets() {
        if (replicaSetEpoch != batcher.ring.getEpoch()) {
            replicaSetEpoch = batcher.ring.getEpoch();
            replicaSets = Set.copyOf(Arrays.asList(batcher.ring.getShards(command.getTokens(), replicaSetEpoch)));
        }
        return replicaSets;
    }

    private void markAnswered() {
        isAnswered = true;
        batcher.onAnswered();
        releaseBytes();
    }
}
