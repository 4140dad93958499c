package io.rondo.simulator.cql;

import io.rondo.cql.Murmur3Partitioner;
import io.rondo.cql.command.Commands;
import io.rondo.cql.command.RequestId;
import io.rondo.cql.horizon.Horizon;
import io.rondo.cql.index.IndexCommands;
import io.rondo.cql.migration.ImportCommand;
import io.rondo.cql.reclaim.LocalExpiry;
import io.rondo.cql.reclaim.RowRewriter;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.type.Values;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.DiskPressure;
import io.rondo.protocol.ring.Ranges;
import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.core.Trace;
import io.rondo.simulator.disk.RowTable;
import io.rondo.simulator.workload.SimulatedExpiryRules;
import io.rondo.simulator.workload.TestCommand;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends random statements and removes garbage on each node. Many request IDs are almost a day old, so their retention ends
 * within the run. The checks use only what clients see.
 */
public final class CqlWorkload {
    private static final int PLAYER_COUNT = 4;

    /** Covers the time by which faults can leave cluster time behind its own earlier timestamps. */
    private static final long EXPIRY_DELAY_MICROS = 20_000_000;

    private static final long FAST_CLIENT_MILLIS = RequestId.RETENTION_MILLIS / 2;

    /** Starts a statement, and passes on its answer. */
    private interface Attempt extends BiConsumer<CqlNode, Consumer<CqlNode.Answer>> {}

    private final Cluster cluster;
    private final Environment environment;
    private final SeededRandom random;
    private final List<Deposit> deposits = new ArrayList<>();
    private final Leases leases;
    private final Map<NodeProcess, LocalExpiry> expiries = new HashMap<>();
    private final Map<NodeProcess, RowRewriter> rewriters = new HashMap<>();
    private int statementCount;
    private int unfinishedCount;
    private boolean isSweeping;

    /** Whether transactions delete garbage too, as they do below feature level 0.7.0 and after a query that has skipped much. */
    private boolean hasRewriters;

    public CqlWorkload(Cluster cluster, boolean hasClusterClock) {
        this.cluster = cluster;
        this.environment = cluster.getEnvironment();
        this.random = environment.random();
        this.leases = new Leases(cluster, hasClusterClock);
    }

    /** The tokens that have rows: those of the players, and those of the horizons. */
    public static List<Long> getTokens(Ranges ranges) {
        return IntStream.range(0, PLAYER_COUNT)
                .mapToLong(player -> Murmur3Partitioner.getToken(Values.ofInt(player)))
                .flatMap(token -> LongStream.of(token, Horizon.getToken(ranges, token)))
                .sorted()
                .distinct()
                .boxed()
                .toList();
    }

    /** A {@link TestCommand} starts with the zero byte of its small ID, which is no tag of CQL. */
    public static Command decodeCommand(byte[] encoded) {
        return encoded[0] == 0
                ? TestCommand.decode(encoded)
                : ImportCommand.extendDecoder(IndexCommands.extendDecoder(Commands::decode))
                        .decode(encoded);
    }

    public int getStatementCount() {
        return statementCount;
    }

    /** Founds some clusters with clocks that are all wrong by up to a year, so that cluster time differs from the date. */
    public void chooseFoundingClocks() {
        long offsetMicros = random.choose(List.of(-1, 0, 0, 1)) * TimeUnit.DAYS.toMicros(random.nextLogUniform(1, 365));
        cluster.getMachines().forEach(machine -> machine.setClockOffsetMicros(offsetMicros));
    }

    /** Schedules {@code count} statements in {@code durationMicros}. */
    public void start(int count, long durationMicros) {
        // A sweep makes an expiry final, and so hides reads that disagree about it.
        isSweeping = random.nextChance(0.7);
        hasRewriters = random.nextChance(0.3);
        scheduleSweep(environment.parameters().getRoundMicros() * random.nextLogUniform(1, 10) / 4);
        for (int index = 0; index < count; index++) {
            environment
                    .queue()
                    .schedule(random.nextLong(durationMicros), () -> send(chooseAttempt(durationMicros), _ -> {}));
        }
    }

    /** Corrects the clocks of a cluster without other faults, and requires that it works normally and has kept its promises. */
    public void checkHealedCluster() {
        environment.trace().log("check", "statements with correct clocks");
        cluster.getMachines().forEach(machine -> machine.setClockOffsetMicros(0));
        environment.queue().schedule(Leases.MAX_SHORT_TTL_SECONDS * 1_000_000L, () -> isSweeping = false);
        environment.queue().runFor(EXPIRY_DELAY_MICROS);
        List<Deposit> validDeposits = IntStream.range(0, PLAYER_COUNT)
                .mapToObj(player -> addDeposit(player, 0))
                .toList();
        for (Deposit deposit : deposits) {
            repeatUntilFinal(deposit::send);
        }
        IntStream.range(0, PLAYER_COUNT)
                .forEach(player -> repeatUntilFinal((node, next) -> leases.insert(node, player, next)));
        awaitFinalAnswers();
        for (Deposit deposit : validDeposits) {
            Invariant.VALID_REQUEST.require(
                    deposit.isApplied(), "%s is refused although all clocks are right", deposit);
        }

        environment.queue().runFor(Leases.MAX_SHORT_TTL_SECONDS * 1_000_000L + EXPIRY_DELAY_MICROS);
        leases.requireExpiry();
        repeatUntilFinal((node, next) -> leases.read(node, List.of(), next));
        deposits.forEach(deposit -> repeatUntilFinal(deposit::queryStatus));
        awaitFinalAnswers();
        checkDeposits();
    }

    private void checkDeposits() {
        Map<Integer, Map<Integer, Integer>> copyCountsByPlayer = new HashMap<>();
        IntStream.range(0, PLAYER_COUNT)
                .forEach(player -> repeatUntilFinal((node, next) -> node.execute(
                        Query.SELECT_DEPOSITS,
                        List.of(player),
                        null,
                        next.andThen(answer -> copyCountsByPlayer.put(player, answer.toMap())))));
        awaitFinalAnswers();
        deposits.forEach(deposit -> deposit.checkCopies(copyCountsByPlayer));
    }

    private Attempt chooseAttempt(long durationMicros) {
        int player = random.nextInt(PLAYER_COUNT);
        return switch (random.nextInt(deposits.isEmpty() ? 9 : 12)) {
            case 0, 1, 2 ->
                (node, next) -> startDeposit(addDeposit(player, chooseAgeMillis(durationMicros)), node, next);
            case 3, 4 -> (node, next) -> leases.insert(node, player, next);
            case 5 -> leases::makePermanent;
            case 6, 7 -> readTwice(choosePlayers(player));
            case 8 -> readTwice(List.of());
            case 9, 10 -> random.choose(deposits)::send;
            default -> random.choose(deposits)::queryStatus;
        };
    }

    /** The second read follows at once through any node, and must not find a row that the first has seen expire. */
    private Attempt readTwice(List<Integer> players) {
        Attempt read = (node, next) -> leases.read(node, players, next);
        return (node, next) -> read.accept(node, _ -> send(read, next));
    }

    /** Half of the first attempts race with a second one or with a status query. */
    private void startDeposit(Deposit deposit, CqlNode node, Consumer<CqlNode.Answer> continuation) {
        deposit.send(node, continuation);
        if (random.nextBoolean()) {
            send(random.nextBoolean() ? deposit::send : deposit::queryStatus, _ -> {});
        }
    }

    private long chooseAgeMillis(long durationMicros) {
        return switch (random.nextInt(8)) {
            case 0 -> -FAST_CLIENT_MILLIS;
            case 1 -> random.nextLong(3 * RequestId.RETENTION_MILLIS);
            case 2, 3, 4 -> RequestId.RETENTION_MILLIS - random.nextLogUniform(1, durationMicros / 1000);
            default -> 0;
        };
    }

    private List<Integer> choosePlayers(int firstPlayer) {
        return List.of(firstPlayer, random.nextBoolean() ? firstPlayer : random.nextInt(PLAYER_COUNT));
    }

    private Deposit addDeposit(int player, long ageMillis) {
        long nowMillis = (Trace.START_WALL_MICROS + environment.getNowMicros()) / 1000;
        deposits.add(new Deposit(cluster, deposits.size(), nowMillis - ageMillis, choosePlayers(player)));
        return deposits.getLast();
    }

    /** Returns the process that runs the attempt, or null if none serves. */
    private @Nullable NodeProcess send(Attempt attempt, Consumer<CqlNode.Answer> continuation) {
        List<NodeProcess> processes = cluster.getServingProcesses();
        if (processes.isEmpty()) {
            return null;
        }
        statementCount++;
        NodeProcess process = random.choose(processes);
        attempt.accept(new CqlNode(process), continuation);
        return process;
    }

    /** Spaces the attempts, because some runs allow only a few requests at a time. */
    private void repeatUntilFinal(Attempt attempt) {
        environment
                .queue()
                .schedule(unfinishedCount++ * environment.parameters().getRoundMicros(), () -> {
                    List<CqlNode.Answer> answers = new ArrayList<>();
                    awaitAnswer(attempt, send(attempt, answers::add), answers);
                });
    }

    /** The process can still end, when it leaves the ring. */
    private void awaitAnswer(Attempt attempt, @Nullable NodeProcess process, List<CqlNode.Answer> answers) {
        environment.queue().schedule(20 * environment.parameters().getRoundMicros(), () -> {
            if (answers.isEmpty() && process != null && process.isAlive()) {
                awaitAnswer(attempt, process, answers);
                return;
            }
            unfinishedCount--;
            if (answers.isEmpty() || answers.getFirst().isTransient()) {
                repeatUntilFinal(attempt);
            }
        });
    }

    private void awaitFinalAnswers() {
        boolean isFinished = environment
                .queue()
                .runUntil(() -> unfinishedCount == 0, environment.parameters().getProgressTimeoutMicros());
        Invariant.PROGRESS.require(isFinished, "%d statements have no final answer", unfinishedCount);
    }

    /** One node at a time compacts, so the replicas differ in their garbage. */
    private void scheduleSweep(long intervalMicros) {
        environment.queue().schedule(intervalMicros, () -> {
            List<NodeProcess> processes = cluster.getServingProcesses();
            if (!processes.isEmpty()) {
                NodeProcess process = random.choose(processes);
                LocalExpiry expiry = expiries.computeIfAbsent(process, this::createExpiry);
                process.schedule(0, () -> removeGarbage(process, expiry));
            }
            if (isSweeping) {
                scheduleSweep(intervalMicros);
            }
        });
    }

    private void removeGarbage(NodeProcess process, LocalExpiry expiry) {
        if (hasRewriters) {
            rewriters.computeIfAbsent(process, this::createRewriter).runStep();
        }
        expiry.runStep(DiskPressure.NONE);
        for (RowTable table : process.getMachine().getDataDirectory().rowTables()) {
            table.compact(SimulatedExpiryRules.excludeTestRows(expiry))
                    .forEach(row -> RemovalChecker.checkRemoval(cluster, row));
        }
    }

    private RowRewriter createRewriter(NodeProcess process) {
        return new RowRewriter(
                new CqlNode(process),
                environment.parameters().ranges(),
                process.getClock(),
                () -> false,
                _ -> true,
                () -> Schema.EMPTY);
    }

    private LocalExpiry createExpiry(NodeProcess process) {
        CqlNode node = new CqlNode(process);
        return new LocalExpiry(
                node, node, environment.parameters().ranges(), process.getClock(), () -> Schema.EMPTY, 0);
    }
}
