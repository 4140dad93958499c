package io.rondo.server;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.rondo.membership.Membership;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.register.Registers;
import io.rondo.membership.rollback.Progress;
import io.rondo.membership.rollback.RollbackCheck;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.protocol.Engine;
import io.rondo.protocol.api.DiskEvidence;
import io.rondo.server.disk.DataDirectory;
import io.rondo.server.disk.DiskMarker;
import io.rondo.server.disk.InvalidDiskException;
import io.rondo.server.loop.EventLoop;
import io.rondo.server.peer.Connector;
import io.rondo.server.peer.Handshaker;
import io.rondo.server.peer.LocalMember;
import io.rondo.server.peer.PeerDirectory;
import io.rondo.server.routing.EngineGroup;
import java.io.IOException;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link RollbackCheck} of a starting node, and explains to the operator why it waits. Confined to its loop. */
final class DiskGuard implements RollbackCheck.Host {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskGuard.class);
    private static final long FIRST_WARNING_DELAY_MICROS = 2_000_000;
    private static final long WARNING_INTERVAL_MICROS = 30_000_000;

    private final EventLoop loop;
    private final DataDirectory directory;
    private final PeerDirectory peers;
    private final Connector connector;
    private final Handshaker handshaker;
    private final LocalMember member;
    private final Membership membership;
    private final UUID hostId;
    private final RollbackCheck check;
    private final Function<@Nullable DiskEvidence, CompletableFuture<EngineGroup>> engineStarter;
    private final CompletableFuture<Optional<DiskMarker>> result = new CompletableFuture<>();

    /** Completes once the engines have started, and have been sent all evidence so far. Null before the run is recorded. */
    private @Nullable CompletableFuture<EngineGroup> engines;

    /** @param engineStarter receives null if the disk is proven current */
    DiskGuard(
            EventLoop loop,
            DataDirectory directory,
            PeerDirectory peers,
            Connector connector,
            Handshaker handshaker,
            LocalMember member,
            Membership membership,
            Function<@Nullable DiskEvidence, CompletableFuture<EngineGroup>> engineStarter) {
        this.engineStarter = engineStarter;
        this.membership = membership;
        this.loop = loop;
        this.directory = directory;
        this.peers = peers;
        this.connector = connector;
        this.handshaker = handshaker;
        this.member = member;
        hostId = requireNonNull(member.identity().hostId());
        check = new RollbackCheck(this, member.nodeId(), member.identity().runs(), readMarker());
    }

    /**
     * Completes once the disk is proven current, with the run's marker if the machine can keep one.
     * Fails with an {@link InvalidDiskException} if the disk was rolled back.
     */
    CompletableFuture<Optional<DiskMarker>> checkDisk() {
        check.start();
        schedule(FIRST_WARNING_DELAY_MICROS, this::warnWhileWaiting);
        return result;
    }

    AdminResult confirmDisk() {
        return check.confirmDisk()
                ? AdminResult.accept("node " + member.nodeId() + " starts with its disk as it is")
                : AdminResult.accept("node " + member.nodeId() + " has already checked its disk");
    }

    /** Why the node waits, as a predicate of a sentence. */
    Optional<String> findWaitReason() {
        NavigableSet<Integer> peerIds = check.listMissingPeerIds();
        return peerIds.isEmpty()
                ? Optional.empty()
                : Optional.of("has no proof that its disk is current, and waits for the nodes " + peerIds
                        + (engines == null ? "" : " on the ranges that it shares with them")
                        + ". Start them. If they are lost, and this disk was not restored from a copy, run"
                        + " 'rondo admin confirm-disk' with this node as --host");
    }

    @Override
    public ClusterState getState() {
        return requireNonNull(peers.findState());
    }

    @Override
    public long getSchemaVersion() {
        return membership.getRegister(RegisterName.SCHEMA).getCached().version();
    }

    @Override
    public void askPeer(Node peer, Consumer<Optional<RollbackCheck.Answer>> callback) {
        var _ = handshaker
                .askPeer(loop, connector, peer)
                .thenAccept(answer -> loop.execute(() -> callback.accept(answer)));
    }

    @Override
    public void schedule(long delayMicros, Runnable task) {
        var _ = loop.getIo().schedule(() -> loop.execute(task), delayMicros, TimeUnit.MICROSECONDS);
    }

    @Override
    public void onEvidence(DiskEvidence evidence) {
        if (engines != null) {
            runOnEngines(engine -> engine.setDiskEvidence(evidence));
            return;
        }
        try {
            // A marker that was no proof for this start would not follow this run, and could be taken for proof at the
            // next.
            DiskMarker.delete(directory.getPath());
            directory.saveIdentity(member.identity());
            engines = engineStarter.apply(evidence);
        } catch (IOException e) {
            result.completeExceptionally(e);
        }
    }

    @Override
    public void fetchAwaitedPeerIds(Consumer<Set<Integer>> callback) {
        if (engines != null) {
            var _ = engines.thenCompose(group -> group.query(Engine::listAwaitedPeerIds))
                    .thenAcceptAsync(
                            sets -> callback.accept(
                                    sets.stream().flatMap(Set::stream).collect(toSet())),
                            loop);
        }
    }

    /** A run whose engines never start is not recorded, so restarts without proof do not displace the earlier runs. */
    @Override
    public void onDiskCurrent(String proof) {
        LOGGER.info("The disk is current: {}", proof);
        try {
            directory.saveIdentity(member.identity());
            result.complete(createMarker());
        } catch (IOException e) {
            result.completeExceptionally(e);
            return;
        }
        if (engines == null) {
            engines = engineStarter.apply(null);
        } else {
            runOnEngines(Engine::trustDisk);
        }
    }

    @Override
    public void onDiskRolledBack(String reason) {
        result.completeExceptionally(new InvalidDiskException(reason));
    }

    private void runOnEngines(Consumer<Engine> action) {
        engines = requireNonNull(engines).thenApply(group -> {
            group.runOnEach(action);
            return group;
        });
    }

    private void warnWhileWaiting() {
        findWaitReason().ifPresent(reason -> {
            LOGGER.warn("This node {}", reason);
            schedule(WARNING_INTERVAL_MICROS, this::warnWhileWaiting);
        });
    }

    /** A marker is no proof for a disk that has lost a register version, but still shows that the journal was rolled back. */
    private @Nullable Progress readMarker() {
        try {
            boolean hasLostRegister = Registers.hasNewer(
                    DiskMarker.readRegisterVersions(directory.getPath()), membership.getRegisterVersions());
            return DiskMarker.readProgress(directory.getPath(), hostId)
                    .filter(marker -> !hasLostRegister
                            || !marker.isCoveredBy(member.identity().runs()))
                    .orElse(null);
        } catch (IOException e) {
            LOGGER.warn("Cannot read the disk marker: {}", e.toString());
            return null;
        }
    }

    private Optional<DiskMarker> createMarker() {
        try {
            DiskMarker marker = DiskMarker.create(directory.getPath(), hostId, member.getRun());
            recordRegisterVersions();
            for (RegisterName name : RegisterName.values()) {
                membership.getRegister(name).addListener(_ -> recordRegisterVersions());
            }
            return Optional.of(marker);
        } catch (IOException e) {
            LOGGER.warn("Cannot create the disk marker, so the next start needs all other replicas: {}", e.toString());
            return Optional.empty();
        }
    }

    private void recordRegisterVersions() {
        try {
            DiskMarker.writeRegisterVersions(directory.getPath(), membership.getRegisterVersions());
        } catch (IOException e) {
            LOGGER.warn("Cannot record the register versions beside the disk marker: {}", e.toString());
        }
    }
}
