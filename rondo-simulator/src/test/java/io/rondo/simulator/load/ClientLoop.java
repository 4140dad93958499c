package io.rondo.simulator.load;

import io.rondo.server.client.RequestIntake;
import io.rondo.server.loop.Loop;
import io.rondo.simulator.cluster.CpuMeter;
import io.rondo.simulator.cluster.EngineLoop;

/** The client side of an event loop, which passes requests through the server's {@link RequestIntake}. */
final class ClientLoop implements Loop {
    private static final int FRAME_BYTES = 200;
    private static final long MAX_WAITING_BYTES = 32 << 20;

    private final EngineLoop loop;
    private final CpuMeter cpuMeter;
    private final RequestIntake intake;

    ClientLoop(EngineLoop loop, long timeoutMicros) {
        this.loop = loop;
        this.cpuMeter = loop.getProcess().getCluster().getCpuMeter();
        this.intake = new RequestIntake(this, loop.getProcess()::getMonotonicMicros, timeoutMicros, MAX_WAITING_BYTES);
    }

    /** Runs either {@code onStart} or {@code onRefusal} on this loop. */
    void receiveRequest(long deadlineMicros, Runnable onStart, Runnable onRefusal) {
        RequestIntake.Waiter request = new RequestIntake.Waiter() {
            @Override
            public void start() {
                cpuMeter.chargeWork(CpuMeter.Work.CLIENT_REQUEST, 1);
                onStart.run();
            }

            @Override
            public void refuse() {
                onRefusal.run();
            }
        };
        execute(() -> {
            cpuMeter.chargeWork(CpuMeter.Work.CLIENT_FRAME, 1);
            if (intake.tryStart()) {
                request.start();
            } else {
                intake.addRequest(request, FRAME_BYTES, deadlineMicros);
            }
        });
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(_ -> task.run());
    }

    @Override
    public boolean offer(Runnable task) {
        execute(task);
        return true;
    }

    @Override
    public void runAtFlush(Runnable task) {
        loop.runAfterPoll(task);
    }

    @Override
    public void runAtClientFlush(Runnable task) {
        runAtFlush(task);
    }

    @Override
    public boolean isCurrent() {
        throw new UnsupportedOperationException("RequestIntake does not call isCurrent");
    }
}
