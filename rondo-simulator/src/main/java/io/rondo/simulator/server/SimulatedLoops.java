package io.rondo.simulator.server;

import io.rondo.protocol.Engine;
import io.rondo.server.loop.Loop;
import io.rondo.server.loop.LoopRuntime;
import io.rondo.server.routing.EngineDirectory;
import io.rondo.simulator.cluster.EngineLoop;
import io.rondo.simulator.cluster.NodeProcess;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The event loops of one process, as the production client and routing code sees them. */
final class SimulatedLoops implements LoopRuntime, EngineDirectory {
    private final NodeProcess process;
    private final List<SimulatedLoop> loops;
    private @Nullable Loop currentLoop;

    SimulatedLoops(NodeProcess process) {
        this.process = process;
        loops = process.getLoops().stream().map(SimulatedLoop::new).toList();
    }

    @Override
    public @Nullable Loop findCurrentLoop() {
        return currentLoop;
    }

    @Override
    public long getMonotonicMicros() {
        return process.getMonotonicMicros();
    }

    @Override
    public int getLoopIndex(long token) {
        return process.getLoop(token).getLoopIndex();
    }

    @Override
    public Loop getLoop(int loopIndex) {
        return loops.get(loopIndex);
    }

    @Override
    public Engine getEngine(int loopIndex) {
        return process.getLoops().get(loopIndex).getEngine();
    }

    @Override
    public boolean hasSeenLargeRows(long[] tokens) {
        return process.getLoops().stream()
                .anyMatch(loop -> loop.getLargeRowTokens().containsAny(tokens));
    }

    private final class SimulatedLoop implements Loop {
        private final EngineLoop engineLoop;

        SimulatedLoop(EngineLoop engineLoop) {
            this.engineLoop = engineLoop;
        }

        @Override
        public void execute(Runnable task) {
            engineLoop.execute(_ -> runAsCurrent(task));
        }

        @Override
        public boolean offer(Runnable task) {
            execute(task);
            return true;
        }

        @Override
        public void runAtFlush(Runnable task) {
            process.schedule(0, () -> runAsCurrent(task));
        }

        @Override
        public void runAtClientFlush(Runnable task) {
            runAtFlush(task);
        }

        @Override
        public boolean isCurrent() {
            return equals(currentLoop);
        }

        private void runAsCurrent(Runnable task) {
            currentLoop = this;
            task.run();
            currentLoop = null;
        }
    }
}
