package io.rondo.cql.reclaim;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleConsumer;

/** Submits each of a list of commands once, with a limit on those in flight. Thread-safe. */
final class ConcurrentCommands implements Callback<byte[]> {
    private final Database database;
    private final List<Command> commands;
    private final DoubleConsumer onFinished;
    private final AtomicInteger nextIndex = new AtomicInteger();
    private final AtomicInteger answerCount = new AtomicInteger();
    private final AtomicInteger successCount = new AtomicInteger();

    /** @param onFinished receives the fraction of {@code commands} that succeeded, which is 0 if there are none */
    ConcurrentCommands(Database database, List<Command> commands, DoubleConsumer onFinished) {
        this.database = database;
        this.commands = commands;
        this.onFinished = onFinished;
    }

    void submitAll(int concurrency) {
        if (commands.isEmpty()) {
            onFinished.accept(0);
        }
        for (int count = 0; count < concurrency; count++) {
            submitNext();
        }
    }

    @Override
    public void onSuccess(byte[] result) {
        successCount.incrementAndGet();
        countAnswer();
    }

    @Override
    public void onFailure(Failure failure) {
        countAnswer();
    }

    private void countAnswer() {
        if (answerCount.incrementAndGet() == commands.size()) {
            onFinished.accept((double) successCount.get() / commands.size());
        } else {
            submitNext();
        }
    }

    private void submitNext() {
        int index = nextIndex.getAndIncrement();
        if (index < commands.size()) {
            database.submit(commands.get(index), this);
        }
    }
}
