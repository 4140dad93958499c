package io.rondo.membership.change;

import io.rondo.membership.message.ControlMessage.InitReply;
import io.rondo.membership.message.ControlMessage.InitRequest;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.ClusterParameters;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Passes {@code admin init} to the lowest of its hosts. Requests for the same hosts therefore meet at one founder,
 * whichever nodes they were given to, and cannot found two clusters.
 */
public final class InitClient {
    private static final long RETRY_INTERVAL_MICROS = 250_000;
    private static final long TIMEOUT_MARGIN_MICROS = 5_000_000;

    private final Context context;
    private final Map<Long, Consumer<AdminResult>> callbacks = new HashMap<>();

    public InitClient(Context context) {
        this.context = context;
    }

    public void initialize(List<Address> hosts, ClusterParameters parameters, Consumer<AdminResult> callback) {
        if (hosts.isEmpty()) {
            callback.accept(AdminResult.refuse("the list of hosts is empty"));
            return;
        }
        InitRequest request = new InitRequest(context.host.random().nextLong(), List.copyOf(hosts), parameters);
        callbacks.put(request.requestId(), callback);
        sendRequest(request, context.getNowMicros() + Founder.computeTimeoutMicros(request) + TIMEOUT_MARGIN_MICROS);
    }

    public void onReply(InitReply reply) {
        Consumer<AdminResult> callback = callbacks.remove(reply.requestId());
        if (callback != null) {
            callback.accept(reply.result());
        }
    }

    private void sendRequest(InitRequest request, long deadlineMicros) {
        Address founder = Collections.min(request.hosts());
        if (context.getNowMicros() >= deadlineMicros) {
            onReply(new InitReply(request.requestId(), AdminResult.refuse("no answer from " + founder)));
        } else if (callbacks.containsKey(request.requestId())) {
            context.send(founder, request);
            context.scheduler.schedule(RETRY_INTERVAL_MICROS, () -> sendRequest(request, deadlineMicros));
        }
    }
}
