package io.rondo.server;

import io.rondo.membership.Membership;
import io.rondo.membership.register.RegisterName;
import io.rondo.protocol.Engine;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.Register;
import io.rondo.server.disk.DataDirectory;
import io.rondo.server.loop.EventLoop;
import io.rondo.server.routing.EngineGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The conditions for opening the CQL port: started engines, their restart handshake, and current roles. */
record ClientReadiness(
        DataDirectory directory, Membership membership, boolean requiresLogin, CompletableFuture<Boolean> termination) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClientReadiness.class);

    /** A node that lacks a majority for some range must still serve the others. */
    private static final long HANDSHAKE_WAIT_MICROS = 1_000_000;

    private static final long ROLE_RETRY_MILLIS = 1000;
    private static final long HANDSHAKE_POLL_MILLIS = 10;

    /** Returns false if the node is to terminate. */
    boolean awaitReadiness(CompletableFuture<EngineGroup> startedEngines) throws InterruptedException {
        if (awaitUnlessTerminated(startedEngines)) {
            awaitRestartHandshake(startedEngines.join());
            awaitCurrentRoles();
        }
        return !termination.isDone();
    }

    private void awaitRestartHandshake(EngineGroup group) throws InterruptedException {
        long deadlineMicros = EventLoop.getMonotonicMicros() + HANDSHAKE_WAIT_MICROS;
        while (EventLoop.getMonotonicMicros() < deadlineMicros) {
            CompletableFuture<List<Boolean>> readiness = group.query(Engine::isReady);
            if (!awaitUnlessTerminated(readiness) || !readiness.join().contains(false)) {
                return;
            }
            Thread.sleep(HANDSHAKE_POLL_MILLIS);
        }
    }

    /** A node that has lost its roles has none, or those of a stale peer, until it has read them from the metadata range. */
    private void awaitCurrentRoles() throws InterruptedException {
        while (directory.mayHaveLostRoles() && !termination.isDone()) {
            if (!requiresLogin || refreshRoles()) {
                directory.markRolesCurrent();
            } else {
                Thread.sleep(ROLE_RETRY_MILLIS);
            }
        }
    }

    private boolean refreshRoles() {
        CompletableFuture<Boolean> isRefreshed = new CompletableFuture<>();
        membership.getRegister(RegisterName.ROLES).refresh(new Callback<>() {
            @Override
            public void onSuccess(Register.Value value) {
                isRefreshed.complete(true);
            }

            @Override
            public void onFailure(Failure failure) {
                LOGGER.warn("This node has no roles file, and cannot read the metadata range yet: {}", failure);
                isRefreshed.complete(false);
            }
        });
        return awaitUnlessTerminated(isRefreshed) && isRefreshed.join();
    }

    private boolean awaitUnlessTerminated(CompletableFuture<?> future) {
        CompletableFuture.anyOf(future, termination).join();
        return !termination.isDone();
    }
}
