package io.rondo.cql.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replicas of two releases may execute one command, so results, error texts and writes must equal those of release 0.5.0. */
final class EvaluatorCompatibilityTest {
    private record ChecksumWorkspace(NavigableMap<byte[], byte[]> rows, Checksum checksum) implements Workspace {
        @Override
        public boolean hidesExpiredRows() {
            return false;
        }

        @Override
        public byte[] get(byte[] key) {
            return rows.get(key);
        }

        @Override
        public Page scan(Span span) {
            return span.readFrom(rows);
        }

        @Override
        public void write(Write write) {
            write.applyTo(rows);
            checksum.update(write.key());
            checksum.update(
                    switch (write) {
                        case Write.Put put -> put.value();
                        case Write.DeleteInterval interval -> interval.end();
                        case Write.Delete _ -> new byte[1];
                    });
        }
    }

    /** The expected checksums come from this test with the evaluator of release 0.5.0. The last two cases exceed each size limit. */
    @ParameterizedTest
    @CsvSource({
        "100000, 3, 6, 4, 1233825128",
        "10000, 200, 100, 4, 1288888540",
        "5000, 3, 1000, 4, 198727414",
        "150, 2, 60000, 4, 256203425",
        "400, 5, 6, 6000000, 4062916153"
    })
    void generatedProgramsHaveTheOutcomesOfRelease05(
            int programCount, int keyCount, int maxElementCount, int maxBlobBytes, long expectedChecksum) {
        ProgramGenerator generator = new ProgramGenerator(1, keyCount, maxElementCount, maxBlobBytes);
        ChecksumWorkspace workspace = new ChecksumWorkspace(new TreeMap<>(Keys.ORDER), new CRC32C());
        for (int index = 0; index < programCount; index++) {
            ByteWriter writer =
                    new ByteWriter().writeByte(RetiredCommands.WRITE).writeLongs(new long[1]);
            RequestGuard.write(null, writer);
            generator.generateProgram().write(writer);
            byte[] result =
                    Commands.decode(writer.toArray()).execute(workspace, 1_800_000_000_000_000L + index * 50_000L);
            workspace.checksum().update(result);
        }
        assertThat(workspace.checksum().getValue()).isEqualTo(expectedChecksum);
    }
}
