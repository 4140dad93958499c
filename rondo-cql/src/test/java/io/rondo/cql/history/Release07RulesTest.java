package io.rondo.cql.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Replicas of both releases execute the commands of a rolling upgrade, and must store and return the same bytes. */
final class Release07RulesTest {
    /** What release 0.7.0 computes for {@link #executeCommands}. */
    private static final String EXPECTED_DIGEST = "7d200e237a269d38006ee1952ad14f4f54250eebc6e89f47dcf2d81a6046e95a";

    private static final int RELEASE_07_TAG = 22;
    private static final long TOKEN = 5;

    @Test
    void randomCommandsHaveTheResultsAndRowsOfThatRelease() throws NoSuchAlgorithmException {
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        for (int seed = 0; seed < 16; seed++) {
            executeCommands(new Random(seed), (int) Math.pow(10, 1 + seed % 8), digest);
        }

        assertThat(HexFormat.of().formatHex(digest.digest())).isEqualTo(EXPECTED_DIGEST);
    }

    private static void executeCommands(Random random, int maxIntervalMicros, MessageDigest digest) {
        MapWorkspace workspace = new MapWorkspace(new TreeMap<>(Keys.ORDER));
        byte[] rowKey = Keys.allocate(TOKEN, 1);
        rowKey[Keys.TOKEN_LENGTH] = Byte.MAX_VALUE;
        long nowMicros = 1_800_000_000_000_000L;
        int state = Finding.NO_STATE;
        for (int index = 0; index < 3000; index++) {
            nowMicros += 1 + random.nextInt(maxIntervalMicros);
            if (random.nextBoolean()) {
                workspace.write(new Write.Put(rowKey, new byte[1]));
            }
            boolean hasConditions = random.nextInt(4) == 0;
            Deletion write = new Deletion(
                    rowKey,
                    hasConditions,
                    !hasConditions || random.nextBoolean(),
                    random.nextInt(5) > 0,
                    random.nextInt(4) == 0,
                    random.nextInt(3));
            byte[] encoded = encodeCommand(random, nowMicros, state, index);
            byte[] result = CheckedCommand.read(new ByteReader(encoded, 1), encoded, _ -> write)
                    .execute(workspace, nowMicros);
            state = Finding.decode(result) instanceof Finding.Suspected finding ? finding.state() : state;
            digest.update(result);
            workspace.rows().values().forEach(digest::update);
        }
    }

    /** Uses no encoder of the current release. */
    private static byte[] encodeCommand(Random random, long nowMicros, int state, int writeId) {
        int fingerprintFlags = 1 + random.nextInt(3);
        int valueCount = random.nextBoolean() ? 8 : 5000;
        long sentMicros = nowMicros - (1L << random.nextInt(27));
        ByteWriter writer = new ByteWriter()
                .writeByte(RELEASE_07_TAG)
                .writeByte(fingerprintFlags | (random.nextInt(5) == 0 ? 4 * random.nextInt(4) : 0))
                .writeFixed(100_000 + random.nextInt(valueCount), (fingerprintFlags & 1) == 0 ? 0 : 5)
                .writeFixed(1 + random.nextInt(valueCount), (fingerprintFlags & 2) == 0 ? 0 : 5)
                .writeInt(random.nextInt(2))
                .writeLong(sentMicros + random.nextInt(1000))
                .writeLong(sentMicros)
                .writeVarint(drawCoordinator(random));
        boolean hasEvidence = random.nextBoolean();
        writer.writeByte(random.nextInt(8) | (hasEvidence ? 8 : 0))
                .writeVarint(random.nextBoolean() ? 0 : random.nextInt(512));
        if (hasEvidence) {
            writer.writeVarint(1)
                    .writeVarint(drawCoordinator(random))
                    .writeVarint(state)
                    .writeVarint(random.nextBoolean() ? 0L : 100_000L + random.nextInt(8))
                    .writeVarint(random.nextBoolean() ? 0L : sentMicros);
        }
        int windowLength = random.nextBoolean() ? 0 : 1 + random.nextInt(50);
        writer.writeVarint(1).writeVarint(windowLength);
        if (windowLength > 0) {
            writer.writeInt(writeId)
                    .writeLongs(random.nextInt(50) == 0 ? new long[] {1 + random.nextInt(valueCount)} : new long[0]);
        }
        return writer.toArray();
    }

    private static long drawCoordinator(Random random) {
        return new CoordinatorId(1 + random.nextInt(3), 1).encode();
    }

    private record MapWorkspace(NavigableMap<byte[], byte[]> rows) implements Workspace {
        @Override
        public byte[] get(byte[] key) {
            return rows.get(key);
        }

        @Override
        public Page scan(Span span) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void write(Write write) {
            rows.compute(write.key(), (_, _) -> write instanceof Write.Put put ? put.value() : null);
        }

        @Override
        public boolean hidesExpiredRows() {
            return true;
        }
    }

    private record Deletion(
            byte[] key,
            boolean hasConditions,
            boolean conditionHolds,
            boolean isIdempotent,
            boolean startsTtl,
            int hashReplacedCells)
            implements CheckableWrite, Command {
        @Override
        public byte[] execute(Workspace workspace, long timestampMicros) {
            if (conditionHolds) {
                workspace.write(new Write.Delete(key));
            }
            return new byte[] {(byte) (conditionHolds ? 1 : 0)};
        }

        @Override
        public boolean isApplied(byte[] result) {
            return result[0] == 1;
        }

        @Override
        public Command getCommand() {
            return this;
        }

        @Override
        public long[] getTokens() {
            return new long[] {TOKEN};
        }

        @Override
        public List<Span> getReads() {
            return List.of();
        }

        @Override
        public List<Span> getDeletedSpans() {
            return List.of();
        }

        @Override
        public boolean updatesCounter() {
            return false;
        }

        @Override
        public boolean returnsRows() {
            return false;
        }

        @Override
        public byte[] encode() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void writeCommand(ByteWriter writer) {
            throw new UnsupportedOperationException();
        }
    }
}
