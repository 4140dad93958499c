package io.rondo.protocol.runtime;

/** The lowest sample of the current window and of the one before. */
final class WindowedMinimum {
    private final long windowMicros;
    private long minimum;
    private long windowMinimum;
    private long windowEndMicros;

    WindowedMinimum(long windowMicros) {
        this.windowMicros = windowMicros;
    }

    void addSample(long sample, long nowMicros) {
        if (nowMicros >= windowEndMicros) {
            minimum = windowEndMicros == 0 ? sample : windowMinimum;
            windowMinimum = sample;
            windowEndMicros = nowMicros + windowMicros;
        }
        windowMinimum = Math.min(windowMinimum, sample);
        minimum = Math.min(minimum, sample);
    }

    /** Returns 0 before the first sample. */
    long getValue() {
        return minimum;
    }
}
