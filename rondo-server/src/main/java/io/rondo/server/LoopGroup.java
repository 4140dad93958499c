package io.rondo.server;

import io.rondo.server.loop.EventLoop;
import io.rondo.storage.Storage;
import io.rondo.storage.StorageHost;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The threads of a node: the engines' loops, and a control loop for membership, which may block on the disk. */
final class LoopGroup implements StorageHost {
    private final Consumer<Throwable> failureHandler;
    private final EventLoop controlLoop;
    private final List<EventLoop> engineLoops;

    LoopGroup(int engineLoopCount, Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        controlLoop = new EventLoop("control", failureHandler);
        engineLoops = IntStream.range(0, engineLoopCount)
                .mapToObj(index -> new EventLoop("loop-" + index, failureHandler))
                .toList();
    }

    EventLoop getControlLoop() {
        return controlLoop;
    }

    List<EventLoop> getEngineLoops() {
        return engineLoops;
    }

    void start(Storage storage) {
        for (int index = 0; index < engineLoops.size(); index++) {
            engineLoops.get(index).start(storage.getCommitter(), storage.getDirectReader(index));
        }
        controlLoop.start();
    }

    void stop() throws InterruptedException {
        controlLoop.stop();
        for (EventLoop loop : engineLoops) {
            loop.stop();
        }
    }

    @Override
    public void executeOnLoop(int loopIndex, Runnable task) {
        engineLoops.get(loopIndex).execute(task);
    }

    @Override
    public void wakeLoop(int loopIndex) {
        engineLoops.get(loopIndex).wake();
    }

    @Override
    public void onFatalError(Throwable cause) {
        failureHandler.accept(cause);
    }
}
