package io.rondo.storage.journal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.storage.linux.DirectIo;
import io.rondo.storage.linux.SystemCall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectWriterTest {
    private static final int SEGMENT_BYTES = 8192;

    @TempDir
    private Path directory;

    @Test
    void framesAreWrittenDirectlyUntilOneExtendsTheFile() throws IOException {
        try (DirectWriter writer = createWriter();
                JournalFile file = new DiskDirectory(directory, writer).createFile("segment", SEGMENT_BYTES)) {
            StringBuilder expected = new StringBuilder();
            for (int index = 0; index < 4; index++) {
                String frame = Integer.toString(index).repeat(3000);
                file.appendFrame(expected.length(), UTF_8.encode(frame));
                expected.append(frame);
                assertThat(writer.hasWriteInFlight()).isEqualTo(expected.length() <= SEGMENT_BYTES);
                file.sync();

                assertThat(Files.readString(directory.resolve("segment")).replaceFirst("\0+$", ""))
                        .isEqualTo(expected.toString());
            }
        }
    }

    /** No sync follows a direct write, and only a power loss would show that this flag is missing. */
    @Test
    void kernelReportsTheDescriptorAsSynchronous() throws IOException {
        createWriter().close();
        int descriptor = DirectIo.openForWriting(Files.createFile(directory.resolve("segment")));
        String information = Files.readString(Path.of("/proc/self/fdinfo/" + descriptor));
        SystemCall.CLOSE.call(descriptor, 0);

        // O_DSYNC is octal 10000.
        assertThat(information).containsPattern("flags:\\s+[0-7]*[1357][0-7]{4}\n");
    }

    private DirectWriter createWriter() {
        try {
            return new DirectWriter(directory, SEGMENT_BYTES);
        } catch (IOException e) {
            return Assumptions.abort("no direct writes: " + e.getMessage());
        }
    }
}
