package io.rondo.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A chunk is its size. */
@Timeout(60)
class ChunkMemoryTest {
    private static final int LARGE_BYTES = 16 << 20;

    private final ChunkMemory memory = new ChunkMemory(LARGE_BYTES / 2);

    @Test
    void secondLargeChunkIsReadAgainAfterTheFirstIsReleased() throws Exception {
        ChunkMemory.Lease<Integer> first = readChunk(_ -> LARGE_BYTES);
        FutureTask<ChunkMemory.Lease<Integer>> second = startWaitingRead(isRepeat -> LARGE_BYTES + (isRepeat ? 1 : 0));

        assertThat(readChunk(_ -> 1000).chunk()).isEqualTo(1000);
        first.releaser().run();
        assertThat(second.get().chunk()).isEqualTo(LARGE_BYTES + 1);
    }

    @Test
    void failedRepeatKeepsNoMemory() throws IOException {
        ChunkMemory.Lease<Integer> first = readChunk(_ -> LARGE_BYTES);
        FutureTask<ChunkMemory.Lease<Integer>> second = startWaitingRead(isRepeat -> {
            if (isRepeat) {
                throw new IOException("the replica lags");
            }
            return LARGE_BYTES;
        });

        first.releaser().run();
        assertThatThrownBy(second::get).isInstanceOf(ExecutionException.class);
        assertThat(readChunk(isRepeat -> isRepeat ? 0 : LARGE_BYTES).chunk()).isEqualTo(LARGE_BYTES);
    }

    private ChunkMemory.Lease<Integer> readChunk(ChunkMemory.ChunkReader<Integer> reader) throws IOException {
        return memory.readChunk(reader, Integer::longValue);
    }

    private FutureTask<ChunkMemory.Lease<Integer>> startWaitingRead(ChunkMemory.ChunkReader<Integer> reader) {
        FutureTask<ChunkMemory.Lease<Integer>> task = new FutureTask<>(() -> readChunk(reader));
        Thread thread = Thread.ofPlatform().daemon().start(task);
        while (thread.getState() != Thread.State.WAITING) {
            assertThat(task).isNotDone();
            Thread.onSpinWait();
        }
        return task;
    }
}
