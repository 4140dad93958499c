package io.rondo.workload.load;

import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** How often each player is chosen. */
public enum Distribution {
    /** Zipf with exponent 0.99; index 0 is the most frequent. */
    ZIPF,
    UNIFORM,
    /** A tenth of the players is online and chosen uniformly; 100 of those also take 1% of all operations. */
    FLEET,
    /** Like {@link #FLEET}, but players log in and out, and a tenth of the operations goes to any player. */
    SESSIONS;

    private static final double ZIPF_EXPONENT = 0.99;
    private static final int FLEET_HOT_PLAYER_COUNT = 100;
    private static final double FLEET_HOT_SHARE = 0.01;
    private static final double OFFLINE_SHARE = 0.1;
    private static final double SESSION_MILLIS = 30 * 60 * 1000;

    /** Returns the exclusive upper bound of the indexes that a sampler returns. */
    public int countActivePlayers(int playerCount) {
        return this == FLEET ? Math.max(2, playerCount / 10) : playerCount;
    }

    /** Returns a sampler of player indexes, for use by one thread. */
    public IntSupplier newSampler(int playerCount, SplittableRandom random) {
        int activeCount = countActivePlayers(playerCount);
        return switch (this) {
            case ZIPF -> {
                var sampler = RejectionInversionZipfSampler.of(random::nextLong, activeCount, ZIPF_EXPONENT);
                yield () -> sampler.sample() - 1;
            }
            case UNIFORM -> () -> random.nextInt(activeCount);
            case FLEET -> {
                int hotCount = Math.min(FLEET_HOT_PLAYER_COUNT, activeCount);
                yield () -> random.nextInt(random.nextDouble() < FLEET_HOT_SHARE ? hotCount : activeCount);
            }
            case SESSIONS -> () -> sampleSessions(playerCount, random);
        };
    }

    /** The online players follow from the time, so that all threads and consecutive runs agree on them. */
    private static int sampleSessions(int playerCount, SplittableRandom random) {
        double choice = random.nextDouble();
        if (choice < FLEET_HOT_SHARE + OFFLINE_SHARE) {
            return random.nextInt(
                    choice < FLEET_HOT_SHARE ? Math.min(FLEET_HOT_PLAYER_COUNT, playerCount) : playerCount);
        }
        int onlineCount = FLEET.countActivePlayers(playerCount);
        long firstOnlineIndex = (long) (System.currentTimeMillis() / SESSION_MILLIS * onlineCount);
        return Math.floorMod(firstOnlineIndex + random.nextInt(onlineCount), playerCount);
    }
}
