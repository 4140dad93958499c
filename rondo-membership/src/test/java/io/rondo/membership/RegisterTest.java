package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.membership.fake.Answer;
import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.register.RegisterCache;
import io.rondo.membership.register.RegisterName;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.Register;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RegisterTest {
    private final FakeCluster cluster = FakeCluster.start(6);

    @Test
    void oneOfCompetingWritesWinsAndLosersSeeIt() {
        List<Answer<Boolean>> answers = cluster.nodes.stream()
                .map(node -> startWrite(node, 0, new byte[] {(byte) node.nodeId}))
                .toList();
        cluster.waitUntil(SECOND, () -> answers.stream().allMatch(Answer::isDone));

        List<Boolean> results = answers.stream().map(answer -> answer.result).toList();
        assertThat(results).containsOnlyOnce(true);
        for (FakeNode node : cluster.nodes) {
            assertThat(getSchema(node).getCached().bytes()).containsExactly(results.indexOf(true) + 1);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SCHEMA", "ROLES"})
    void jointWriteAppliesToBothRegistersOrNeither(RegisterName conflictingName) {
        cluster.isLinkCut = (sender, receiver) -> true;
        Answer<Boolean> conflict = new Answer<>();
        cluster.getNode(1).membership.getRegister(conflictingName).compareAndSet(0, new byte[] {1}, conflict);
        cluster.waitUntil(SECOND, conflict::isDone);
        Register schema = getSchema(cluster.getNode(2));
        Register roles = cluster.getNode(2).membership.getRegister(RegisterName.ROLES);

        assertThat(writeBoth(schema, roles)).isFalse();
        assertThat(schema.getCached().version() + roles.getCached().version()).isEqualTo(1);

        List<Byte> rolesAtSchemaAdvance = new ArrayList<>();
        schema.addListener(_ -> rolesAtSchemaAdvance.add(roles.getCached().bytes()[0]));
        assertThat(writeBoth(schema, roles)).isTrue();
        assertThat(rolesAtSchemaAdvance).containsExactly((byte) 3);

        Answer<Register.Value> read = new Answer<>();
        getSchema(cluster.getNode(3)).refresh(read);
        cluster.waitUntil(SECOND, read::isDone);
        assertThat(read.result.bytes()).containsExactly(2);
        assertThat(cluster.getNode(3)
                        .membership
                        .getRegister(RegisterName.ROLES)
                        .getCached()
                        .bytes())
                .containsExactly(3);
    }

    private boolean writeBoth(Register schema, Register roles) {
        Answer<Boolean> answer = new Answer<>();
        schema.compareAndSetBoth(
                schema.getCached().version(),
                new byte[] {2},
                new Register.Update(roles, roles.getCached().version(), new byte[] {3}),
                answer);
        cluster.waitUntil(SECOND, answer::isDone);
        return answer.result;
    }

    @Test
    void writeAtStaleNodeComparesWithCurrentVersion() {
        cluster.isLinkCut = (sender, receiver) -> true;
        write(cluster.getNode(1), 0, new byte[] {1});

        assertThat(write(cluster.getNode(2), 1, new byte[] {2}).result).isTrue();
        assertThat(write(cluster.getNode(3), 1, new byte[] {3}).result).isFalse();
        assertThat(write(cluster.getNode(4), 9, new byte[] {4}).result).isFalse();
        assertThat(getSchema(cluster.getNode(4)).getCached().bytes()).containsExactly(2);
    }

    @Test
    void writerOfAnEpochFirstStoresTheSchema() {
        cluster.isLinkCut = (sender, receiver) -> true;
        write(cluster.getNode(6), 0, new byte[] {1});
        FakeNode writer = cluster.getNode(2);
        Register state = writer.membership.getRegister(RegisterName.CLUSTER);
        List<Long> schemaVersions = new ArrayList<>();
        state.addListener(
                value -> schemaVersions.add(getSchema(writer).getCached().version()));

        state.compareAndSet(state.getCached().version(), state.getCached().bytes(), new Answer<>());
        cluster.waitUntil(SECOND, () -> !schemaVersions.isEmpty());

        assertThat(schemaVersions).containsExactly(1L);
    }

    @Test
    void timedOutWriteThatAppliesReachesEveryNodeAfterWriterDies() {
        cluster.database.timeoutProbability = 1;
        assertThat(write(cluster.getNode(6), 0, new byte[] {1}).failure).isEqualTo(Failure.TIMEOUT);
        cluster.getNode(6).kill();

        cluster.waitUntil(
                8 * SECOND,
                () -> cluster.getRunningNodes().stream()
                        .allMatch(node -> getSchema(node).getCached().version() == 1));
    }

    @Test
    void cacheSurvivesRestartWithoutDatabase() {
        FakeNode node = cluster.getNode(1);
        write(node, 0, new byte[] {7});
        cluster.isolatedNodes.add(node);
        node.start();

        assertThat(getSchema(node).getCached().bytes()).containsExactly(7);
        assertThat(write(node, 1, new byte[] {8}).failure).isEqualTo(Failure.UNAVAILABLE);
    }

    @Test
    void smallChangesJournalSmallCommandsAndKeepFewRows() {
        byte[] value = new byte[50_000];
        cluster.random.nextBytes(value);
        FakeNode absent = cluster.getNode(5);
        FakeNode reader = cluster.getNode(6);
        absent.kill();
        cluster.isLinkCut = (sender, receiver) -> receiver == reader;
        for (int version = 0; version < 200; version++) {
            value[cluster.random.nextInt(value.length)]++;
            assertThat(write(cluster.getNode(1 + version % 4), version, value.clone()).result)
                    .isTrue();
        }
        absent.start();
        Answer<Register.Value> answer = new Answer<>();
        getSchema(reader).refresh(answer);
        cluster.events.runFor(SECOND);

        assertThat(answer.result.bytes()).isEqualTo(value);
        assertThat(getSchema(absent).getCached().bytes()).isEqualTo(value);
        assertThat(cluster.database.commandLengths)
                .filteredOn(length -> length > 64)
                .hasSize(1 + 200 / 64);
        assertThat(cluster.database.rows.size()).isLessThanOrEqualTo(65);
    }

    @Test
    void refusesOversizedValue() {
        assertThatThrownBy(() -> startWrite(cluster.getNode(1), 0, new byte[RegisterCache.MAX_VALUE_BYTES + 1]))
                .hasMessageContaining("limited to");
    }

    @Test
    void joinerDiscardsRegistersOfAnInterruptedJoinToAnotherCluster() {
        FakeNode foreignNode = cluster.getNode(1);
        write(foreignNode, 0, new byte[] {7});
        FakeCluster target = FakeCluster.start(3);
        FakeNode joiner = target.addNodes(1, 3).getFirst();
        joiner.files.put("schema", foreignNode.files.get("schema"));
        joiner.files.put("roles", foreignNode.files.get("schema"));

        for (int startCount = 0; startCount < 2; startCount++) {
            joiner.start();
            target.waitUntilStable();
            target.events.runFor(3 * SECOND);

            for (FakeNode node : target.nodes) {
                assertThat(getSchema(node).getCached().version()).isZero();
                assertThat(node.membership
                                .getRegister(RegisterName.ROLES)
                                .getCached()
                                .version())
                        .isZero();
            }
        }
    }

    private static Register getSchema(FakeNode node) {
        return node.membership.getRegister(RegisterName.SCHEMA);
    }

    private static Answer<Boolean> startWrite(FakeNode node, long expectedVersion, byte[] bytes) {
        Answer<Boolean> answer = new Answer<>();
        getSchema(node).compareAndSet(expectedVersion, bytes, answer);
        return answer;
    }

    private Answer<Boolean> write(FakeNode node, long expectedVersion, byte[] bytes) {
        Answer<Boolean> answer = startWrite(node, expectedVersion, bytes);
        cluster.waitUntil(2 * SECOND, answer::isDone);
        return answer;
    }
}
