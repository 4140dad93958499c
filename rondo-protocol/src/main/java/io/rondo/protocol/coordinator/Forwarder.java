package io.rondo.protocol.coordinator;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.message.ForwardedAnswers;
import io.rondo.protocol.message.ForwardedCommands;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Context;
import io.rondo.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sends the commands of a hot token to its first unsuspected replica, which is then the token's only coordinator. */
public final class Forwarder {
    private static final int MIN_HOT_REQUEST_COUNT = 8;

    private record Sent(long token, List<Request> requests, Scheduler.Timer timeout) {}

    private record ReceivedCommand(Command decoded, long schemaVersion) implements Command {
        @Override
        public long[] getTokens() {
            return decoded.getTokens();
        }

        @Override
        public List<Span> getReads() {
            return decoded.getReads();
        }

        @Override
        public byte[] execute(Workspace workspace, long timestampMicros) {
            return decoded.execute(workspace, timestampMicros);
        }

        @Override
        public byte[] encode() {
            return decoded.encode();
        }

        @Override
        public long getSchemaVersion() {
            return schemaVersion;
        }
    }

    private final Context context;
    private final Batcher batcher;
    private final Map<Long, List<Request>> unsentByToken = new HashMap<>();
    private final Map<Long, Integer> sentCountsByToken = new HashMap<>();
    private final Map<Long, Sent> sentById = new HashMap<>();

    public Forwarder(Context context, Batcher batcher) {
        this.context = context;
        this.batcher = batcher;
    }

    public void submit(Command command, Callback<byte[]> callback) {
        long token = command.getTokens()[0];
        boolean isHot = sentCountsByToken.containsKey(token) || batcher.countWaiting(token) >= MIN_HOT_REQUEST_COUNT;
        int nodeId = isHot ? selectPreferredReplica(token) : context.getNodeId();
        if (nodeId == context.getNodeId()) {
            batcher.submit(command, callback);
            return;
        }
        List<Request> requests = unsentByToken.computeIfAbsent(token, _ -> new ArrayList<>());
        requests.add(new Request(command, callback, context.getNowMicros()));
        if (requests.size() == 1) {
            context.getScheduler().defer(() -> sendRequests(nodeId, token, requests));
        }
    }

    public void onCommands(Address sender, ForwardedCommands message) {
        int count = message.commands().size();
        ForwardedAnswers answers = new ForwardedAnswers(
                message.requestId(), new byte[count], new ArrayList<>(Collections.nCopies(count, new byte[0])));
        int[] remainingCount = {count};
        for (int index = 0; index < count; index++) {
            int commandIndex = index;
            Command decoded =
                    context.getHost().commandDecoder().decode(message.commands().get(index));
            batcher.submit(new ReceivedCommand(decoded, message.schemaVersion()), new Callback<>() {
                @Override
                public void onSuccess(byte[] result) {
                    answers.results().set(commandIndex, result);
                    if (--remainingCount[0] == 0) {
                        context.getOutbox().send(sender, answers);
                    }
                }

                @Override
                public void onFailure(Failure failure) {
                    answers.failures()[commandIndex] = (byte) (failure.ordinal() + 1);
                    onSuccess(new byte[0]);
                }
            });
        }
    }

    public void onAnswers(ForwardedAnswers answers) {
        List<Request> requests = removeSent(answers.requestId());
        for (int index = 0; index < requests.size(); index++) {
            int failure = answers.failures()[index];
            if (failure == 0) {
                requests.get(index).callback.onSuccess(answers.results().get(index));
            } else {
                requests.get(index).callback.onFailure(Failure.values()[failure - 1]);
            }
        }
    }

    private int selectPreferredReplica(long token) {
        Shards shards = context.getRing().getShards(context.getRing().getRange(token));
        int liveMask = context.getPeers().getLiveMask(shards);
        return liveMask == 0 ? context.getNodeId() : shards.voters().get(Integer.numberOfTrailingZeros(liveMask));
    }

    /** Without an answer, the commands may have been applied, so they cannot be sent to another replica. */
    private void sendRequests(int nodeId, long token, List<Request> requests) {
        unsentByToken.remove(token);
        long requestId = context.createRequestId();
        Scheduler.Timer timeout = context.getScheduler()
                .schedule(
                        context.getSettings().requestTimeoutMicros(),
                        () -> removeSent(requestId)
                                .forEach(request -> context.fail(request.callback, Failure.TIMEOUT)));
        sentById.put(requestId, new Sent(token, requests, timeout));
        sentCountsByToken.merge(token, 1, Integer::sum);
        long schemaVersion = Command.ANY_SCHEMA_VERSION;
        List<byte[]> commands = new ArrayList<>(requests.size());
        for (Request request : requests) {
            schemaVersion = Math.min(schemaVersion, request.command.getSchemaVersion());
            commands.add(request.encoded);
        }
        context.getOutbox().send(nodeId, new ForwardedCommands(requestId, token, schemaVersion, commands));
    }

    private List<Request> removeSent(long requestId) {
        Sent sent = sentById.remove(requestId);
        if (sent == null) {
            return List.of();
        }
        sent.timeout().cancel();
        sentCountsByToken.computeIfPresent(sent.token(), (_, count) -> count == 1 ? null : count - 1);
        return sent.requests();
    }
}
