package io.rondo.cql.term;

/** Kahan summation, with the rounding of Cassandra's {@code sum} and {@code avg}. */
final class CompensatedSum {
    private static final double SCALE = 0x1p64;

    private double sum;
    private double roundingError;

    /** Infinite only if an addend is. */
    private double scaledSum;

    void add(double addend) {
        double corrected = addend - roundingError;
        double previous = sum;
        sum += corrected;
        roundingError = (sum - previous) - corrected;
        scaledSum += addend / SCALE;
    }

    double divideBy(long divisor) {
        double result = sum + roundingError;
        return Double.isFinite(result) ? result / divisor : scaledSum / divisor * SCALE;
    }
}
