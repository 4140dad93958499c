package io.rondo.cql.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.CqlException;
import io.rondo.cql.testing.TestSession;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.MapWorkspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.row.Keys;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Any replica may execute a command, so its encoding, its result and its rows must equal those of release 0.6.0. */
class CommandCompatibilityTest {
    /** Computed by this test with the classes of release 0.6.0. */
    private static final String EXPECTED_DIGEST = "9c36b654310f5df68912a1dc31e3653093e313f50f061e7cf9541cf270cfa715";

    /** Likewise with those of release 0.4.0. */
    private static final String RELEASE_04_DIGEST = "8dd42a5f20ec3b85484b7216148b06e8570343903a4d5feb4e49891d9ae80d32";

    /** Each # is a digit from 0 to 3. */
    private static final List<String> STATEMENTS = List.of(
            "INSERT INTO t (k, c, n, v) VALUES (#, #.0, #, 'a#')",
            "INSERT INTO t (k, c, n, s) VALUES (#, #, -#, #) USING TTL #",
            "UPDATE t USING TTL # SET v = 'b#', m[#] = # WHERE k = # AND c = #",
            "UPDATE t SET l = l + [#, #], m = m - {#} WHERE k = # AND c IN (#, #)",
            "UPDATE t SET l = [#] + l, u.a = # WHERE k IN (#, #) AND c = #",
            "UPDATE t SET l[#] = # WHERE k = # AND c = #",
            "UPDATE t SET l = l - [#] WHERE k = # AND c = # IF l CONTAINS #",
            "UPDATE t SET n = n * # / # WHERE k = # AND c = # IF v >= 'a#'",
            "UPDATE t SET v = null WHERE k = # AND c = # IF n < # AND s IN (#, null)",
            "UPDATE t SET u = {a: #, b: #} WHERE k = # AND c = # IF m[#] != #",
            "INSERT INTO t (k, c) VALUES (#, #) IF NOT EXISTS",
            "DELETE n, m FROM t WHERE k = # AND c = # IF EXISTS",
            "DELETE FROM t WHERE k = # AND c = #",
            "DELETE FROM t WHERE k = # AND c > #");

    @Test
    void commandsResultsAndRowsAreThoseOfThePreviousRelease() throws NoSuchAlgorithmException {
        assertThat(digestCommands(UnaryOperator.identity())).isEqualTo(EXPECTED_DIGEST);
    }

    @Test
    void commandsInAJournalOfRelease04ExecuteAsInThatRelease() throws NoSuchAlgorithmException {
        assertThat(digestCommands(CommandCompatibilityTest::convertToRelease04)).isEqualTo(RELEASE_04_DIGEST);
    }

    private static Command convertToRelease04(Command command) {
        ByteReader reader = new ByteReader(command.encode(), 1);
        long[] tokens = new long[reader.readCount()];
        Arrays.setAll(tokens, _ -> reader.readLong());
        ByteWriter writer = new ByteWriter().writeByte(RetiredCommands.WRITE).writeLongs(tokens);
        RequestGuard.write(
                RequestGuard.createBeforeUpgrade(RequestGuard.read(reader).id()), writer);
        writer.writeLong(Fingerprint.read(reader, true).legacyHash());
        WriteProgram.read(reader).withResultContext(null).write(writer);
        return Commands.decode(writer.toArray());
    }

    private static String digestCommands(UnaryOperator<Command> conversion) throws NoSuchAlgorithmException {
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        MapWorkspace workspace = new MapWorkspace(new TreeMap<>(Keys.ORDER));
        TestSession session = new TestSession(
                "CREATE TYPE pair (a int, b int)",
                "CREATE TABLE t (k int, c decimal, s int STATIC, n bigint, v text, l list<int>, m map<int, int>, u pair, PRIMARY KEY (k, c))");
        session.setFeatureLevel(FeatureLevel.LEGACY);
        long timestampMicros = session.getDatabase().getClusterMicros();
        runRandomBatches(session);
        for (Command command :
                session.getDatabase().getCommands().stream().map(conversion).toList()) {
            timestampMicros += 100_000;
            digest.update(command.encode());
            digest.update(command.execute(workspace, timestampMicros));
            workspace.rows().forEach((key, value) -> {
                digest.update(key);
                digest.update(value);
            });
        }
        assertThat(session.getDatabase().getCommands()).hasSize(1000);
        return HexFormat.of().formatHex(digest.digest());
    }

    private static void runRandomBatches(TestSession session) {
        Random random = new Random(1);
        for (int index = 0; index < 1000; index++) {
            String template = random.ints(1 + random.nextInt(3), 0, STATEMENTS.size())
                    .mapToObj(STATEMENTS::get)
                    .collect(Collectors.joining("; ", "BEGIN BATCH ", " APPLY BATCH"));
            String batch = Pattern.compile("#").matcher(template).replaceAll(_ -> Integer.toString(random.nextInt(4)));
            try {
                session.runWithPayload(batch, new UUID(session.createRequestId().getMostSignificantBits(), index));
            } catch (CqlException e) {
                assertThat(e).hasMessageFindingMatch("null value|divides by zero|out of bound");
            }
        }
    }
}
