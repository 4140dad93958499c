package io.rondo.membership.clock;

import io.rondo.membership.host.SystemClock;
import io.rondo.membership.message.ClockState;
import io.rondo.membership.runtime.Files;
import io.rondo.membership.state.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * A cluster time that this node has had, from which it resumes after a stop.
 *
 * @param leadMicros how far beyond {@code clusterMicros} this node may have used a time, or confirmed one to a peer
 * @param reading the machine's clocks at that time, or null in a file of release 0.4.0
 */
record SavedTime(
        long clusterMicros,
        long leadMicros,
        ClockState state,
        @Nullable Reading reading) {
    static final long SAVE_INTERVAL_MICROS = 3_000_000;
    static final long MAX_LEAD_MICROS = SAVE_INTERVAL_MICROS + Confirmation.LIFETIME_MICROS;

    /** Release 0.4.0 saved its time this often. */
    private static final long LEGACY_LEAD_MICROS = 600_000_000;

    private static final long MAX_ERROR_MICROS = 120_000;
    private static final String FILE_NAME = "clock";

    record Reading(String bootId, long uptimeMicros, long wallMicros, long suspendedMicros) {
        /** The time that has certainly passed since this reading. Only the monotonic clock of the same boot proves any. */
        long getProvenElapsedMicros(SystemClock system) {
            return isSameBoot(system) ? Math.max(0, system.getUptimeMicros() - uptimeMicros) : 0;
        }

        /**
         * Whether the monotonic clock has counted all of the elapsed time, and that is too short for the peers to have slewed away. A
         * pause by a hypervisor shows only as a forward jump of the wall clock.
         */
        boolean isElapsedTimePrecise(SystemClock system) {
            long elapsedMicros = system.getUptimeMicros() - uptimeMicros;
            long errorMicros = Math.max(
                    system.getWallMicros() - wallMicros - elapsedMicros,
                    Math.abs(system.getSuspendedMicros() - suspendedMicros));
            return isSameBoot(system)
                    && elapsedMicros >= 0
                    && errorMicros + elapsedMicros / ClockEstimator.SLEW_DIVISOR <= MAX_ERROR_MICROS;
        }

        private boolean isSameBoot(SystemClock system) {
            return !bootId.isEmpty() && bootId.equals(system.getBootId());
        }
    }

    static @Nullable SavedTime readFrom(Files files) {
        return files.read(FILE_NAME, buffer -> {
            long clusterMicros = buffer.readLong();
            return buffer.readableBytes() == Files.CHECKSUM_BYTES
                    ? new SavedTime(
                            clusterMicros, LEGACY_LEAD_MICROS, new ClockState(0, ClockState.Status.RESUMED, 0, 0), null)
                    : new SavedTime(
                            clusterMicros,
                            buffer.readLong(),
                            ClockState.readFrom(buffer),
                            new Reading(
                                    Encoding.readString(buffer),
                                    buffer.readLong(),
                                    buffer.readLong(),
                                    buffer.readableBytes() == Files.CHECKSUM_BYTES ? 0 : buffer.readLong()));
        });
    }

    /** Returns once the time is durable. */
    static SavedTime writeTo(Files files, long clusterMicros, long leadMicros, ClockState state, SystemClock system) {
        Reading reading = new Reading(
                system.getBootId(), system.getUptimeMicros(), system.getWallMicros(), system.getSuspendedMicros());
        files.write(FILE_NAME, buffer -> {
            state.writeTo(buffer.writeLong(clusterMicros).writeLong(leadMicros));
            Encoding.writeString(buffer, reading.bootId());
            buffer.writeLong(reading.uptimeMicros())
                    .writeLong(reading.wallMicros())
                    .writeLong(reading.suspendedMicros());
        });
        return new SavedTime(clusterMicros, leadMicros, state, reading);
    }

    /** Whether a node may use {@code newState}, and report it with the time {@code newMicros}, without saving them. */
    boolean covers(long newMicros, ClockState newState) {
        return Math.abs(newMicros - clusterMicros) <= SAVE_INTERVAL_MICROS
                && newState.limitMicros() - state.limitMicros() <= Confirmation.LIFETIME_MICROS
                && newState.ballot() == state.ballot()
                && newState.status() == state.status()
                && newState.promisedBallot() == state.promisedBallot();
    }
}
