package io.rondo.cql.activity;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Samples the requests of one event loop while {@code admin top} runs. The probability of a request is proportional to its cost, so
 * that no expensive one is missed, and halves periodically, so that the memory grows only with the logarithm of the load.
 */
final class RequestSampler {
    /** Roughly what any request costs its coordinator, apart from its rows and bytes. */
    private static final long BASE_COST_NANOS = 20_000;

    private static final int SAMPLES_PER_HALVING = 512;

    /** The figures are estimates for all the requests that this one represents. */
    record Sample(
            ClientActivity client,
            StatementLabel label,
            List<byte[]> rowKeys,
            double requestCount,
            double costNanos,
            double durationMicros) {}

    final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    private final long startMicros;
    private int sampleCount;

    RequestSampler(long startMicros) {
        this.startMicros = startMicros;
    }

    void sampleFinishedRequest(RequestActivity request, long nowMicros) {
        double thresholdNanos = Math.scalb((double) BASE_COST_NANOS, sampleCount / SAMPLES_PER_HALVING);
        double weight = Math.max(1, thresholdNanos / (double) (BASE_COST_NANOS + request.estimateCostNanos()));
        if (ThreadLocalRandom.current().nextDouble() * weight < 1) {
            sampleCount++;
            addSample(request, weight, nowMicros);
        }
    }

    /** Counts only the share of the request that has run since the start of the sampling. Thread-safe. */
    void addSample(RequestActivity request, double weight, long nowMicros) {
        double durationMicros = (double) Math.max(1, nowMicros - request.arrivalMicros);
        double share = weight * Math.min(1, (double) (nowMicros - startMicros) / durationMicros);
        samples.add(new Sample(
                request.client,
                request.getLabel(),
                request.getRowKeys(),
                weight,
                share * (double) (BASE_COST_NANOS + request.estimateCostNanos()),
                share * durationMicros));
    }
}
