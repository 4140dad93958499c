package io.rondo.simulator.application;

/** Runs beside the applications of a {@link DriverWorkload}, through their sessions. Its checks use only what clients see. */
interface FeatureWorkload {
    /** Runs before any fault. */
    void prepareTables();

    /** Schedules about {@code requestCount} requests in {@code durationMicros}. */
    void start(int requestCount, long durationMicros);

    /** Call once all faults have ended. */
    void checkHealedCluster();
}
