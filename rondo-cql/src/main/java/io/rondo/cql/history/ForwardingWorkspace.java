package io.rondo.cql.history;

import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Change;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import org.jspecify.annotations.Nullable;

/** Passes every call to {@link #workspace}. The base of the wrappers that hold back the writes of a command. */
public abstract class ForwardingWorkspace implements Workspace {
    protected final Workspace workspace;

    protected ForwardingWorkspace(Workspace workspace) {
        this.workspace = workspace;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return workspace.get(key);
    }

    @Override
    public boolean isWritten(byte[] key) {
        return workspace.isWritten(key);
    }

    @Override
    public Page scan(Span span) {
        return workspace.scan(span);
    }

    @Override
    public Page scanOnDemand(Span span) {
        return workspace.scanOnDemand(span);
    }

    @Override
    public boolean lacksRows() {
        return workspace.lacksRows();
    }

    @Override
    public abstract void write(Write write);

    @Override
    public abstract void addChange(Change change);

    @Override
    public void addSteps(long stepCount) {
        workspace.addSteps(stepCount);
    }

    @Override
    public long getLossMicros(long token) {
        return workspace.getLossMicros(token);
    }

    @Override
    public boolean hidesExpiredRows() {
        return workspace.hidesExpiredRows();
    }

    @Override
    public ClockGaps getClockGaps() {
        return workspace.getClockGaps();
    }

    @Override
    public @Nullable String findRefusal() {
        return workspace.findRefusal();
    }
}
