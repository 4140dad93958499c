package io.rondo.cli.backup;

import java.io.IOException;
import java.time.Duration;

/** Repeats idempotent requests, which a busy cluster can refuse or let time out, with 43 s of delays in all. */
final class Retries {
    private static final int MAX_ATTEMPTS = 30;
    private static final Duration DELAY_INCREMENT = Duration.ofMillis(100);

    /** One attempt of a request. The first has {@code attemptIndex} 0. */
    @FunctionalInterface
    interface Request<T> {
        T sendRequest(int attemptIndex) throws IOException, InterruptedException;
    }

    private Retries() {}

    static <T> T runWithRetries(Request<T> request) throws IOException, InterruptedException {
        for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPTS - 1; attemptIndex++) {
            try {
                return request.sendRequest(attemptIndex);
            } catch (IOException _) {
                Thread.sleep(DELAY_INCREMENT.multipliedBy(attemptIndex + 1L));
            }
        }
        return request.sendRequest(MAX_ATTEMPTS - 1);
    }
}
