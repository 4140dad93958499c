package io.rondo.simulator.load;

import io.rondo.simulator.cluster.Machine;

/** The speed of a machine. {@code jitterMicros} is the maximum of a uniform addition to the round trip. */
record Hardware(double cpuCostFactor, long roundTripMicros, long jitterMicros, double megabitsPerSecond) {
    static final Hardware DEFAULT = new Hardware(1, 1_000, 200, 10_000);

    static Hardware parse(Options options, Hardware defaults) {
        return new Hardware(
                options.getDouble("cpu", defaults.cpuCostFactor),
                options.getMillisAsMicros("rtt", defaults.roundTripMicros / 1e3),
                options.getMillisAsMicros("jitter", defaults.jitterMicros / 1e3),
                options.getDouble("mbit", defaults.megabitsPerSecond));
    }

    void applyTo(Machine machine) {
        machine.setCpuCostFactor(cpuCostFactor);
        machine.getNetworkInterface().setDelay(roundTripMicros / 2, jitterMicros / 2);
        machine.getNetworkInterface().setBytesPerSecond((long) (megabitsPerSecond * 1e6 / Byte.SIZE));
    }
}
