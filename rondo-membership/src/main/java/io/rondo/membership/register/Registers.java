package io.rondo.membership.register;

import io.rondo.membership.message.ControlMessage.RevisionReply;
import io.rondo.membership.message.Revision;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.runtime.Files;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.ClusterStateCodec;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All registers of a node. Lists of versions and revisions follow the order of {@link RegisterName}.
 *
 * <p>Registers are always fetched together, and the cluster state is stored last. The writer of an epoch first reads
 * them all, so a node that has an epoch has every schema version that was written before the previous epoch.
 */
public final class Registers {
    /** A write whose writer timed out or died is in no cache, so the metadata replicas look for one at this interval. */
    private static final long REFRESH_INTERVAL_MICROS = 5_000_000;

    private final Context context;
    private final List<RegisterCache> caches = new ArrayList<>();
    private final List<Register> registers = new ArrayList<>();
    private boolean isRefreshing;

    public Registers(Context context) {
        this.context = context;
        for (RegisterName name : RegisterName.values()) {
            RegisterCache cache = new RegisterCache(context.files, name);
            caches.add(cache);
            registers.add(new ReplicatedRegister(context, name, cache, this));
        }
        if (get(RegisterName.CLUSTER).getCached().version() == 0) {
            // An interrupted join leaves the other registers, and the next join may reach another cluster.
            caches.forEach(RegisterCache::discardValue);
        }
    }

    /** Thread-safe. */
    public Register get(RegisterName name) {
        return registers.get(name.ordinal());
    }

    public List<Long> getVersions() {
        return caches.stream().map(cache -> cache.getValue().version()).toList();
    }

    /** Whether any of {@code versions} is above its counterpart in {@code otherVersions}. */
    public static boolean hasNewer(List<Long> versions, List<Long> otherVersions) {
        return IntStream.range(0, Math.min(versions.size(), otherVersions.size()))
                .anyMatch(index -> versions.get(index) > otherVersions.get(index));
    }

    /** What a peer at {@code versions} lacks. A missing version is 0. */
    public RevisionReply createReply(List<Long> versions) {
        return new RevisionReply(
                IntStream.range(0, caches.size())
                        .mapToObj(index ->
                                caches.get(index).getRevisionsAfter(index < versions.size() ? versions.get(index) : 0))
                        .toList(),
                getVersions());
    }

    public static boolean hasClusterState(Files files) {
        return new RegisterCache(files, RegisterName.CLUSTER).getValue().version() > 0;
    }

    /** The sender's cluster state, or null if {@code reply} has at most patches for it. */
    public static @Nullable ClusterState findWholeState(RevisionReply reply) {
        List<Revision> revisions =
                reply.revisions().isEmpty() ? List.of() : reply.revisions().get(RegisterName.CLUSTER.ordinal());
        Register.Value value = RegisterCache.computeValueAfter(RegisterCache.EMPTY, revisions);
        return value.version() == 0 ? null : ClusterStateCodec.decode(value);
    }

    /** Applies {@code reply}. A node that has not joined accepts it only if it contains a state that lists the node. */
    public void apply(RevisionReply reply) {
        List<List<Revision>> revisions = reply.revisions();
        int clusterIndex = RegisterName.CLUSTER.ordinal();
        if (revisions.isEmpty() || (context.findState() == null && !listsThisNode(revisions.get(clusterIndex)))) {
            return;
        }
        for (int index = Math.min(caches.size(), revisions.size()) - 1; index >= clusterIndex; index--) {
            if (index != RegisterName.SCHEMA.ordinal() || hasRolesOf(reply)) {
                caches.get(index).advance(revisions.get(index));
            }
        }
    }

    /** A schema's fence enforces the roles that preceded it. Their patch does not apply if the cache has advanced since the request. */
    private boolean hasRolesOf(RevisionReply reply) {
        long cachedVersion = get(RegisterName.ROLES).getCached().version();
        return reply.revisions().stream()
                .skip(RegisterName.ROLES.ordinal())
                .limit(1)
                .flatMap(List::stream)
                .allMatch(revision -> revision.version() <= cachedVersion);
    }

    private boolean listsThisNode(List<Revision> clusterRevisions) {
        Register.Value value =
                RegisterCache.computeValueAfter(get(RegisterName.CLUSTER).getCached(), clusterRevisions);
        return value.version() > 0 && ClusterStateCodec.decode(value).findNode(context.identity.hostId()) != null;
    }

    /** Makes {@code state} durable without consensus: the first state of a cluster, or one that forces the metadata range. */
    public void installState(ClusterState state) {
        Register.Value value = new Register.Value(state.getEpoch(), ClusterStateCodec.encode(state));
        caches.get(RegisterName.CLUSTER.ordinal()).advance(List.of(RegisterCache.createSnapshot(value)));
    }

    public void startPeriodicRefresh() {
        context.scheduler.schedule(REFRESH_INTERVAL_MICROS, () -> {
            if (context.getState().getMetadataPlacement().isHolder(context.getNodeId())) {
                refreshAll();
            }
            startPeriodicRefresh();
        });
    }

    /** Advances every cache from the metadata partition, if that is available. */
    public void refreshAll() {
        if (isRefreshing || !context.isReady()) {
            return;
        }
        isRefreshing = true;
        readAll(() -> isRefreshing = false, failure -> isRefreshing = false);
    }

    /** Advances every cache from one read of the metadata partition. */
    void readAll(Runnable onSuccess, Consumer<Failure> onFailure) {
        List<Span> spans = Stream.of(RegisterName.values())
                .map(name -> RegisterWrite.createSpanAfter(
                        name, get(name).getCached().version()))
                .toList();
        context.host
                .database()
                .read(
                        spans,
                        context.<ReadResult>createCallback(
                                result -> {
                                    apply(new RevisionReply(result.pages().stream()
                                            .map(RegisterWrite::decodeRows)
                                            .toList()));
                                    onSuccess.run();
                                },
                                onFailure));
    }
}
