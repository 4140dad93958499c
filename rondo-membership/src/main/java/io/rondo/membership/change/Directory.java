package io.rondo.membership.change;

import io.rondo.membership.gossip.Gossiper;
import io.rondo.membership.message.ControlMessage.JoinRefusal;
import io.rondo.membership.message.ControlMessage.JoinRequest;
import io.rondo.membership.message.Envelope;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.register.Registers;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.ClusterPolicy;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.protocol.ring.ArchiveConfig;
import io.rondo.protocol.ring.ClockGaps.Gap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Handles requests to change the node directory: those of operators, and those of nodes that ask to join. */
public final class Directory {
    private final Context context;
    private final Registers registers;
    private final Gossiper gossiper;
    private final StateUpdater updater;
    private final DirectoryRules rules;
    private final Set<UUID> joiningHostIds = new HashSet<>();

    public Directory(Context context, Registers registers, Gossiper gossiper) {
        this.context = context;
        this.registers = registers;
        this.gossiper = gossiper;
        this.updater = new StateUpdater(context, registers.get(RegisterName.CLUSTER));
        this.rules = new DirectoryRules(gossiper.getTable());
    }

    public void decommission(int nodeId, Consumer<AdminResult> callback) {
        updater.submit(editor -> rules.decommission(editor, nodeId), callback);
    }

    public void remove(int nodeId, Consumer<AdminResult> callback) {
        updater.submit(editor -> rules.remove(editor, nodeId), callback);
    }

    public void setArchive(ArchiveConfig.@Nullable Options options, Consumer<AdminResult> callback) {
        updater.submit(
                editor -> options == null
                        ? ArchiveRules.stopArchive(editor)
                        : ArchiveRules.startArchive(editor, options, context.clock.getClusterMicros()),
                callback);
    }

    public void updatePolicy(
            UnaryOperator<ClusterPolicy> change, String successMessage, Consumer<AdminResult> callback) {
        updater.submit(
                editor -> {
                    if (!editor.getBase().getFeatureLevel().supportsRelease07()) {
                        return AdminResult.refuse("this operation needs release 0.7.0 or later on every node");
                    }
                    editor.updatePolicy(change);
                    return AdminResult.accept(successMessage);
                },
                callback);
    }

    public void cancel(int nodeId, Consumer<AdminResult> callback) {
        updater.submit(editor -> rules.cancel(editor, nodeId), callback);
    }

    /** Implements {@code GapWriter}. */
    public void addClockGaps(int baseEpoch, Supplier<List<Gap>> gaps, Runnable callback) {
        updater.submit(
                editor -> {
                    if (editor.getBase().getEpoch() == baseEpoch) {
                        editor.setNewClockGaps(gaps.get());
                    }
                    return AdminResult.accept("");
                },
                _ -> callback.run());
    }

    public void onJoinRequest(Envelope envelope, JoinRequest request) {
        ClusterState state = context.getRegisteredState();
        Node known = state.findNode(request.hostId());
        if (known != null && known.descriptor().equals(request.descriptor().restrictTo(state.getFeatureLevel()))) {
            context.send(envelope.address(), registers.createReply(List.of()));
            return;
        }
        Node predecessor = state.findNode(request.descriptor().address());
        gossiper.probe(predecessor == null ? request.replacedNodeId() : predecessor.id());
        if (context.isReady() && joiningHostIds.add(request.hostId())) {
            updater.submit(
                    editor -> rules.admit(editor, request, envelope.clusterId() != null, context.getState()),
                    result -> {
                        joiningHostIds.remove(request.hostId());
                        boolean isRemoved = context.getState().departedHostIds().contains(request.hostId());
                        context.send(
                                envelope.address(),
                                result.isAccepted()
                                        ? registers.createReply(List.of())
                                        : new JoinRefusal(request.hostId(), isRemoved, result.message()));
                    });
        }
    }
}
