package io.rondo.verify.client;

import io.rondo.verify.history.Attempt;
import io.rondo.verify.history.Result;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** The ways in which clients send a request: once, several times at once, again later, or racing with its status query. */
final class Delivery {
    private static final int MAX_FOLLOW_UP_COUNT = 3;
    private static final int MAX_FOLLOW_UP_DELAY_MILLIS = 1500;
    private static final int MAX_RACE_DELAY_MICROS = 3000;

    private final Connection connection;
    private final RecordedRequest request;
    private final SplittableRandom random;

    Delivery(Connection connection, RecordedRequest request, SplittableRandom random) {
        this.connection = connection;
        this.request = request;
        this.random = random;
    }

    /** Returns when every attempt has ended. The request may still lack a final result. */
    void deliverRequest() throws InterruptedException {
        int percentile = random.nextInt(100);
        if (percentile < 20 && request.fitsLibrary()) {
            request.sendWithLibrary();
        } else if (percentile < 35 || request.isIdempotent()) {
            request.sendWithDriver(Attempt.ANY_NODE);
        } else if (percentile < 76 || !request.hasRequestId()) {
            sendToRandomNode();
        } else if (percentile < 84) {
            raceWithSend(this::sendToRandomNode);
        } else if (percentile < 92) {
            raceWithSend(this::queryStatus);
        } else {
            sendToRandomNode();
            followUpRequest();
        }
        for (int count = 0;
                count < MAX_FOLLOW_UP_COUNT && request.hasRequestId() && !request.hasFinalResult();
                count++) {
            followUpRequest();
        }
    }

    Result sendToRandomNode() {
        return request.sendWithDriver(connection.chooseNode(random));
    }

    Result queryStatus() {
        return request.queryStatus(connection.chooseNode(random), random);
    }

    private void followUpRequest() throws InterruptedException {
        Thread.sleep(random.nextInt(MAX_FOLLOW_UP_DELAY_MILLIS));
        if (random.nextBoolean()) {
            queryStatus();
        } else {
            sendToRandomNode();
        }
    }

    private void raceWithSend(Runnable competitor) throws InterruptedException {
        int node = connection.chooseNode(random);
        Thread sender = Thread.startVirtualThread(() -> request.sendWithDriver(node));
        TimeUnit.MICROSECONDS.sleep(random.nextInt(-MAX_RACE_DELAY_MICROS, MAX_RACE_DELAY_MICROS));
        competitor.run();
        sender.join();
    }
}
