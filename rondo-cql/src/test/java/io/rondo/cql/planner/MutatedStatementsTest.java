package io.rondo.cql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.Plan;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Statements with tokens replaced at random, and markers bound to arbitrary bytes, fail only with CQL errors. */
final class MutatedStatementsTest {
    private static final Pattern TOKEN = Pattern.compile("'[^']*'|[\\w.]+|[<>!+-]?=|\\S");
    private static final List<String> STATEMENTS = List.of(
            "INSERT INTO t (p, c, d, n, l, m, u, s) VALUES (1, 1, 'a', 5, [1, 2], {'a': 1}, {x: 1}, {1}) IF NOT EXISTS USING TTL 5",
            "INSERT INTO t JSON '{\"p\": 1, \"c\": 2, \"d\": \"b\"}' DEFAULT UNSET",
            "UPDATE t USING REQUEST_ID now() SET n = n * 2 - ?, l = [1] + l, m['a'] = 2, u.x = 3 WHERE p = 1 AND c = 1 AND d = 'a' IF l[0] IN (1, null) AND s CONTAINS 1",
            "DELETE l[0], m[?], s FROM t WHERE p IN (1, 2) AND (c, d) IN ((1, 'a'), ?)",
            "DELETE FROM t WHERE p = ? AND (c, d) > (1, 'a') AND c < 5",
            "SELECT JSON c, max(n + 1), toJson((u.x, [n])), CAST(n AS text), m['a'..], ttl(n) FROM t WHERE token(p) > token(?) AND m['a'] = 1 GROUP BY p, c LIMIT ? ALLOW FILTERING",
            "SELECT count(*), avg(-n), toDate(now()) - 1d, (int) ?, blobAsText(intAsBlob(c)) FROM t WHERE p IN ? AND c >= 1 ORDER BY c DESC",
            "SELECT DISTINCT p, s FROM t WHERE p IN () PER PARTITION LIMIT 1",
            "SELECT transaction_status(now()) AS a FROM t WHERE p = ?",
            "BEGIN BATCH USING REQUEST_ID now() UPDATE t SET s = s - {1} WHERE p = 1 IF EXISTS; UPDATE k SET n = fromJson('1') WHERE p = 1 IF n != ?; APPLY BATCH",
            "BEGIN TRANSACTION LET a = (SELECT * FROM t WHERE p = 1 AND c = 1 AND d = 'a'); LET b = (SELECT n FROM k WHERE p = ?); SELECT a.p, a.u.x, a.m['a'];"
                    + " IF a.n > b.n AND a.l CONTAINS 1 AND b IS NOT NULL THEN UPDATE t SET l = l + a.l, n = a.l[0] WHERE p = 2 AND c = 1 AND d = 'a'; END IF COMMIT TRANSACTION",
            "BEGIN TRANSACTION SELECT n, s FROM t WHERE p IN (1, 2) LIMIT 2; INSERT INTO k (p, n) VALUES (1, 0); COMMIT TRANSACTION");

    private final TestSession session = new TestSession(
            "CREATE TYPE point (x int, y text)",
            "CREATE TABLE t (p int, c int, d text, n int, l list<int>, m map<text, int>, u point, s set<int> STATIC, PRIMARY KEY (p, c, d))",
            "CREATE TABLE k (p int PRIMARY KEY, n int)");
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void neverThrowsUnexpectedExceptions() {
        List<List<String>> corpus = STATEMENTS.stream()
                .map(cql ->
                        TOKEN.matcher(cql).results().map(match -> match.group()).toList())
                .toList();
        int executedCount = 0;
        for (int round = 0; round < Integer.getInteger("mutations", 40_000); round++) {
            List<String> tokens = new ArrayList<>(pick(corpus));
            int start = random.nextInt(1, tokens.size());
            List<String> donor = pick(corpus);
            int donorStart = random.nextInt(donor.size());
            int length = random.nextBoolean() ? 1 : random.nextInt(5);
            tokens.subList(start, Math.min(tokens.size(), start + length)).clear();
            tokens.addAll(
                    start,
                    donor.subList(
                            donorStart, Math.min(donor.size(), donorStart + (length == 1 ? 1 : random.nextInt(7)))));
            executedCount += tryExecute(String.join(" ", tokens)) ? 1 : 0;
        }
        assertThat(executedCount).isGreaterThan(200);
    }

    private boolean tryExecute(String cql) {
        try {
            Plan plan = session.prepare(cql);
            byte[][] values = new byte[plan.getVariables().size()][];
            Arrays.setAll(
                    values,
                    _ -> pick(Arrays.asList(
                            Values.ofInt(1),
                            Values.ofInt(1),
                            Values.ofInt(0),
                            Values.ofLong(-1),
                            new byte[0],
                            null,
                            Execution.UNSET)));
            session.run(plan, values);
            return true;
        } catch (CqlException e) {
            return false;
        } catch (RuntimeException e) {
            throw new AssertionError(cql, e);
        }
    }

    private <T> T pick(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
