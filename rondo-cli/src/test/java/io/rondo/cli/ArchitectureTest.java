package io.rondo.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.library.dependencies.SlicesRuleDefinition;
import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.OutcomeReplicated;
import io.rondo.storage.DurableFiles;
import java.io.File;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.rondo");

    private static final Map<String, List<String>> ALLOWED_DEPENDENCIES = Map.ofEntries(
            Map.entry("protocol", List.of()),
            Map.entry("storage", List.of("protocol")),
            Map.entry("archive", List.of("protocol", "storage")),
            Map.entry("cql", List.of("protocol")),
            Map.entry("membership", List.of("protocol")),
            Map.entry("server", List.of("protocol", "storage", "archive", "cql", "membership")),
            Map.entry("simulator", List.of("protocol", "storage", "archive", "cql", "membership", "server")),
            Map.entry("feed", List.of("protocol", "archive", "cql", "membership")),
            Map.entry("plugin", List.of()),
            Map.entry("client", List.of("plugin")),
            Map.entry("workload", List.of("plugin", "client")),
            Map.entry("verify", List.of("plugin", "client", "workload")));

    private static final Set<String> NONDETERMINISTIC_METHODS = Set.of(
            "java.lang.System.currentTimeMillis",
            "java.lang.System.nanoTime",
            "java.lang.System.identityHashCode",
            "java.lang.System.getenv",
            "java.lang.Math.random",
            "java.time.Instant.now",
            "java.util.UUID.randomUUID",
            "java.util.Collection.parallelStream",
            "java.util.random.RandomGenerator.getDefault");

    @Test
    void modulesDependOnlyOnLowerModules() {
        ALLOWED_DEPENDENCIES.forEach(
                (module, allowed) -> forbidOtherModules(module, allowed).check(CLASSES));
    }

    @Test
    void packagesOfAModuleHaveNoCycle() {
        SlicesRuleDefinition.slices()
                .matching("io.rondo.(*).(*)..")
                .should()
                .beFreeOfCycles()
                .check(CLASSES);
    }

    @Test
    void protocolAndMembershipHaveNoIoThreadClockOrRandomSource() {
        forbidSideEffects("protocol").check(CLASSES);
        forbidSideEffects("membership").check(CLASSES);
    }

    @Test
    void filesAreRenamedOnlyAfterASync() {
        noClasses()
                .that()
                .doNotBelongToAnyOf(DurableFiles.class)
                .should()
                .callMethod(Files.class, "move", Path.class, Path.class, CopyOption[].class)
                .check(CLASSES);
    }

    /** {@code Files.exists} is also false after an error. {@code DurableFiles.exists} throws. */
    @Test
    void errorIsNeverTakenForAMissingFile() {
        noClasses()
                .that()
                .resideInAnyPackage("io.rondo.storage..", "io.rondo.server..", "io.rondo.cli..")
                .should()
                .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        "is Files.exists",
                        access -> access.getTargetOwner().isEquivalentTo(Files.class)
                                && access.getName().equals("exists")))
                .check(CLASSES);
    }

    /** The proofs are a single token, a counted majority, a status that only these messages set, a part without its whole outcome, and one whose anchor keeps that. */
    @Test
    void onlyProofOfReplicationConstructsAReplicatedOutcome() {
        noClasses()
                .that()
                .haveNameNotMatching(
                        ".*\\.(Evaluation|Apply|ApplyDelta|OutcomeReplicator|TxnState|AppliedOutcomes|OutcomeCodec|StoreParts)")
                .should()
                .callConstructorWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        "claims replication",
                        access -> belongToAnyOf(Apply.class, OutcomeReplicated.class)
                                .test(access.getTargetOwner())))
                .check(CLASSES);
    }

    @Test
    void rulesRejectModulesThatViolateThem() {
        assertThat(forbidOtherModules("storage", List.of()).evaluate(CLASSES).hasViolation())
                .isTrue();
        assertThat(forbidSideEffects("server")
                        .evaluate(CLASSES)
                        .getFailureReport()
                        .toString())
                .contains("java.lang.System.nanoTime", "java.nio.file.Files", "java.lang.Thread", "SecureRandom");
    }

    private static ArchRule forbidOtherModules(String module, List<String> allowed) {
        String[] packages = Stream.concat(Stream.of(module), allowed.stream())
                .map(name -> "io.rondo." + name + "..")
                .toArray(String[]::new);
        return noClasses()
                .that()
                .resideInAPackage(packages[0])
                .should()
                .dependOnClassesThat(
                        resideInAnyPackage("io.rondo..").and(DescribedPredicate.not(resideInAnyPackage(packages))));
    }

    private static ArchRule forbidSideEffects(String module) {
        return noClasses()
                .that()
                .resideInAPackage("io.rondo." + module + "..")
                .should()
                .dependOnClassesThat(resideInAnyPackage(
                                "java.net..",
                                "java.nio.channels..",
                                "java.nio.file..",
                                "io.netty.channel..",
                                "org.slf4j..")
                        .or(belongToAnyOf(
                                File.class,
                                Thread.class,
                                Executors.class,
                                ForkJoinPool.class,
                                java.util.Timer.class,
                                Clock.class,
                                Random.class,
                                SecureRandom.class,
                                ThreadLocalRandom.class)))
                .orShould()
                .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        "is not deterministic",
                        access -> NONDETERMINISTIC_METHODS.contains(
                                access.getTargetOwner().getName() + "." + access.getName())));
    }
}
