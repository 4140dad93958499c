package io.rondo.membership.clock;

import io.rondo.membership.host.SystemClock;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.runtime.Files;
import io.rondo.membership.state.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * A cluster time that this node has had, from which it resumes after a full stop.
 *
 * @param reading the machine's clocks at that time, or null in a file of release 0.4.0
 */
record SavedTime(long clusterMicros, @Nullable Reading reading) {
    static final long SAVE_INTERVAL_MICROS = 5_000_000;

    private static final String FILE_NAME = "clock";

    record Reading(String bootId, long uptimeMicros, long wallMicros) {
        /**
         * The time that has certainly passed since this reading. Only the monotonic clock of the same boot proves any. The wall
         * clock can lower it, because a container may have a monotonic clock of its own.
         */
        long getProvenElapsedMicros(SystemClock system) {
            if (bootId.isEmpty() || !bootId.equals(system.getBootId())) {
                return 0;
            }
            long limitMicros = Math.max(system.getWallMicros() - wallMicros, SAVE_INTERVAL_MICROS);
            return Math.clamp(system.getUptimeMicros() - uptimeMicros, 0, limitMicros);
        }
    }

    /** The latest cluster time that the node can have used before it stopped, or 0 for a file of release 0.4.0. */
    long computeMaxUsedMicros(SystemClock system) {
        if (reading == null) {
            return 0;
        }
        long elapsedMicros = reading.getProvenElapsedMicros(system);
        return clusterMicros
                + (elapsedMicros == 0 ? SAVE_INTERVAL_MICROS : Math.min(elapsedMicros, SAVE_INTERVAL_MICROS));
    }

    static @Nullable SavedTime readFrom(Files files) {
        return files.read(
                FILE_NAME,
                buffer -> new SavedTime(
                        buffer.readLong(),
                        buffer.readableBytes() > Files.CHECKSUM_BYTES
                                ? new Reading(Encoding.readString(buffer), buffer.readLong(), buffer.readLong())
                                : null));
    }

    /** Writes the clocks as of the last moment at which cluster time was confirmed. */
    static void writeTo(Files files, ClusterClock clock, SystemClock system) {
        long ageMicros = clock.getUnconfirmedMicros();
        files.write(FILE_NAME, buffer -> {
            Encoding.writeString(buffer.writeLong(clock.getClusterMicros() - ageMicros), system.getBootId());
            buffer.writeLong(system.getUptimeMicros() - ageMicros).writeLong(system.getWallMicros() - ageMicros);
        });
    }
}
