package io.rondo.cql.history;

import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.txn.Timestamp;

/** One execution of a {@link CheckedCommand}. Every node must compute the same, so a change of a rule needs a new command tag. */
record CopyCheck(CheckedCommand command, Workspace workspace, long timestampMicros) {
    /** The search of a full history takes about as long as so many steps of an evaluation. */
    private static final int STEP_COUNT = 30;

    byte[] executeWrite() {
        DeferredWrites writes = new DeferredWrites(workspace);
        byte[] result = command.getWrite().getCommand().execute(writes, timestampMicros);
        CommandHistory history = new CommandHistory(command, workspace, Timestamp.toClusterMicros(timestampMicros));
        history.storeOverdueFingerprints();
        if (!command.getWrite().isApplied(result) && writes.isEmpty()) {
            return history.recordFailure(result);
        }
        workspace.addSteps(STEP_COUNT);
        return new ChangeCheck(command, workspace, timestampMicros, history).applyUnlessSuspected(writes, result);
    }
}
