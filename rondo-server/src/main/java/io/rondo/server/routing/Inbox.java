package io.rondo.server.routing;

import io.rondo.membership.rollback.ObservingJournal;
import io.rondo.membership.rollback.Progress;
import io.rondo.protocol.Engine;
import io.rondo.protocol.message.Message;
import io.rondo.server.loop.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Queues the messages of one engine as tasks of its loop. Those of a frame that this loop has read share one task. Thread-safe. */
final class Inbox {
    /** The state of a whole iteration's messages would leave the processor's cache before its use. */
    private static final int PREFETCH_COUNT = 32;

    private final EventLoop loop;
    private final Engine engine;
    private final ObservingJournal journal;

    /** The last batch that the loop has queued for itself, until it runs. */
    private @Nullable Batch openBatch;

    Inbox(EventLoop loop, Engine engine, ObservingJournal journal) {
        this.loop = loop;
        this.engine = engine;
        this.journal = journal;
    }

    void add(int senderNodeId, int senderLoopIndex, Progress senderProgress, Message message) {
        if (EventLoop.findCurrent() != loop) {
            // A full queue loses the message, like a full socket.
            var _ = loop.offer(
                    () -> receive(new Batch(senderNodeId, senderLoopIndex, senderProgress, List.of(message))));
            return;
        }
        if (openBatch == null || !openBatch.isFrom(senderNodeId, senderLoopIndex, senderProgress)) {
            Batch batch = new Batch(senderNodeId, senderLoopIndex, senderProgress, new ArrayList<>());
            openBatch = batch;
            loop.execute(() -> receive(batch));
        }
        openBatch.messages().add(message);
    }

    private void receive(Batch batch) {
        openBatch = null;
        if (journal.admitMessage(batch.nodeId(), batch.progress())) {
            for (int index = 0; index < batch.messages().size(); index++) {
                if (index % PREFETCH_COUNT == 0) {
                    prefetchMessages(batch.messages(), index);
                }
                engine.receive(
                        batch.nodeId(),
                        batch.progress().incarnation(),
                        batch.loopIndex(),
                        batch.messages().get(index));
            }
        }
    }

    private void prefetchMessages(List<Message> messages, int startIndex) {
        for (int index = startIndex; index < Math.min(messages.size(), startIndex + PREFETCH_COUNT); index++) {
            engine.prefetch(messages.get(index));
        }
    }

    private record Batch(int nodeId, int loopIndex, Progress progress, List<Message> messages) {
        boolean isFrom(int senderNodeId, int senderLoopIndex, Progress senderProgress) {
            return nodeId == senderNodeId && loopIndex == senderLoopIndex && progress.equals(senderProgress);
        }
    }
}
