package io.rondo.simulator.load;

import io.rondo.protocol.api.Failure;
import io.rondo.simulator.core.EventQueue;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.workload.Operation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request to a random live replica of its first token. It is either a stock driver, which makes one attempt, or
 * {@code rondo-client}, which adds a request ID, hedges slow attempts and repeats failed ones. The constants are theirs.
 */
final class Session {
    private static final long DRIVER_TIMEOUT_MICROS = 2_000_000, RESEND_TIMEOUT_MICROS = 10_000_000;
    private static final long MIN_BACKOFF_MICROS = 4_000, MAX_BACKOFF_MICROS = 250_000;
    private static final long MIN_HEDGE_DELAY_MICROS = 15_000;
    private static final int ANSWERS_PER_HEDGE = 10, MAX_HEDGE_CREDITS = 256;

    private final LoadCluster cluster;
    private final EventQueue queue;
    private final SeededRandom random;
    private final boolean resends;
    private final Map<Integer, Long> answerMicrosByNodeId = new HashMap<>();
    private long meanLatencyMicros;
    private int answerCredits;

    Session(LoadCluster cluster, SeededRandom random, boolean resends) {
        this.cluster = cluster;
        this.queue = cluster.getQueue();
        this.random = random;
        this.resends = resends;
    }

    /** Records the answer in the history, and then runs {@code onAnswer}. */
    void send(Operation operation, int commandBytes, Runnable onAnswer) {
        Call call = new Call(operation, cluster.createCommand(operation, resends, commandBytes), onAnswer);
        queue.schedule(
                resends ? RESEND_TIMEOUT_MICROS : DRIVER_TIMEOUT_MICROS,
                () -> call.finish(new Operation.Answer.Failed(Failure.TIMEOUT)));
        call.startRound();
        call.sendNextAttempt();
    }

    private long getHedgeDelayMicros() {
        return Math.max(MIN_HEDGE_DELAY_MICROS, 3 * meanLatencyMicros);
    }

    /** A hedge from a silent node to one that answers is free. */
    private boolean tryAcquireHedge(int slowNodeId, int targetNodeId, long sendMicros) {
        long midpointMicros = (sendMicros + queue.getNowMicros()) / 2;
        if (answerMicrosByNodeId.getOrDefault(slowNodeId, 0L) < midpointMicros
                && answerMicrosByNodeId.getOrDefault(targetNodeId, 0L) >= midpointMicros) {
            return true;
        }
        boolean hasCredit = answerCredits >= ANSWERS_PER_HEDGE;
        answerCredits -= hasCredit ? ANSWERS_PER_HEDGE : 0;
        return hasCredit;
    }

    private final class Call {
        private final Operation operation;
        private final @Nullable LoadCommand command;
        private final Runnable onAnswer;
        private final List<Integer> round = new ArrayList<>();
        private final List<Integer> pendingNodeIds = new ArrayList<>();
        private long backoffMicros = MIN_BACKOFF_MICROS;
        private long sendMicros;
        private int timerCount;

        Call(Operation operation, @Nullable LoadCommand command, Runnable onAnswer) {
            this.operation = operation;
            this.command = command;
            this.onAnswer = onAnswer;
        }

        void startRound() {
            round.addAll(cluster.listLiveReplicas(operation.getFirstToken()));
            Collections.shuffle(round, random);
        }

        void sendNextAttempt() {
            round.removeAll(pendingNodeIds);
            if (round.isEmpty()) {
                startRound();
                scheduleNextAttempt(random.nextLong(backoffMicros / 2, backoffMicros));
                backoffMicros = Math.min(2 * backoffMicros, MAX_BACKOFF_MICROS);
                return;
            }
            if (resends) {
                scheduleNextAttempt(getHedgeDelayMicros());
            }
            if (pendingNodeIds.isEmpty() || tryAcquireHedge(pendingNodeIds.getLast(), round.getFirst(), sendMicros)) {
                Integer nodeId = round.removeFirst();
                long attemptMicros = queue.getNowMicros();
                sendMicros = attemptMicros;
                pendingNodeIds.add(nodeId);
                cluster.send(nodeId, operation, command, answer -> onAttemptAnswer(nodeId, attemptMicros, answer));
            }
        }

        void finish(Operation.Answer answer) {
            if (!operation.isAnswered()) {
                cluster.getHistory().complete(operation, answer);
                onAnswer.run();
            }
        }

        private void scheduleNextAttempt(long delayMicros) {
            int timerNumber = ++timerCount;
            queue.schedule(delayMicros, () -> {
                if (timerNumber == timerCount && !operation.isAnswered()) {
                    sendNextAttempt();
                }
            });
        }

        private void onAttemptAnswer(Integer nodeId, long attemptMicros, Operation.Answer answer) {
            pendingNodeIds.remove(nodeId);
            if (resends && answer instanceof Operation.Answer.Failed) {
                if (!operation.isAnswered()) {
                    sendNextAttempt();
                }
                return;
            }
            answerMicrosByNodeId.put(nodeId, queue.getNowMicros());
            answerCredits = Math.min(answerCredits + 1, ANSWERS_PER_HEDGE * MAX_HEDGE_CREDITS);
            long sampleMicros = Math.min(queue.getNowMicros() - attemptMicros, 2 * getHedgeDelayMicros());
            meanLatencyMicros += (sampleMicros - meanLatencyMicros) / 64;
            finish(answer);
        }
    }
}
