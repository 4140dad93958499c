package io.rondo.server.metrics;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** A histogram with power-of-two buckets for one writing thread, which needs no atomic instruction. */
final class LoopHistogram {
    private final int firstExponent;
    private final AtomicLongArray counts;
    private final AtomicLong sum = new AtomicLong();

    /** The upper bounds are 2^{@code firstExponent} to 2^{@code lastExponent}, and infinity. */
    LoopHistogram(int firstExponent, int lastExponent) {
        this.firstExponent = firstExponent;
        counts = new AtomicLongArray(lastExponent - firstExponent + 2);
    }

    void record(long value) {
        int exponent = value <= 1 ? 0 : Long.SIZE - Long.numberOfLeadingZeros(value - 1);
        int index = Math.clamp((long) exponent - firstExponent, 0, counts.length() - 1);
        counts.setOpaque(index, counts.getPlain(index) + 1);
        sum.setOpaque(sum.getPlain() + value);
    }

    long getCount() {
        return IntStream.range(0, counts.length()).mapToLong(counts::get).sum();
    }

    long getSum() {
        return sum.get();
    }

    /** Adds up {@code histograms}, which have equal buckets, and divides their values by {@code divisor}. */
    static HistogramSnapshot.HistogramDataPointSnapshot merge(
            List<LoopHistogram> histograms, double divisor, Labels labels) {
        LoopHistogram first = histograms.getFirst();
        double[] upperBounds = new double[first.counts.length()];
        Arrays.setAll(upperBounds, index -> (1L << (first.firstExponent + index)) / divisor);
        upperBounds[upperBounds.length - 1] = Double.POSITIVE_INFINITY;
        long[] totals = new long[upperBounds.length];
        long totalSum = 0;
        for (LoopHistogram histogram : histograms) {
            Arrays.setAll(totals, index -> totals[index] + histogram.counts.get(index));
            totalSum += histogram.sum.get();
        }
        return HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBounds, totals))
                .sum(totalSum / divisor)
                .labels(labels)
                .build();
    }
}
