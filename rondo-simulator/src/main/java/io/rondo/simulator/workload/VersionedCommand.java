package io.rondo.simulator.workload;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.row.Span;
import java.util.List;

/** A command as a node with the schema {@code schemaVersion} submits it. */
public record VersionedCommand(TestCommand command, long schemaVersion, boolean startsTtl) implements Command {
    @Override
    public long[] getTokens() {
        return command.getTokens();
    }

    @Override
    public List<Span> getReads() {
        return command.getReads();
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        return command.execute(workspace, timestampMicros);
    }

    @Override
    public long getMaxInputBytes() {
        return command.getMaxInputBytes();
    }

    @Override
    public byte[] getOversizedResult(Workspace workspace, long timestampMicros) {
        return command.getOversizedResult(workspace, timestampMicros);
    }

    @Override
    public boolean readsOnDemand() {
        return command.readsOnDemand();
    }

    @Override
    public boolean addsData() {
        return command.statements().stream().anyMatch(statement -> switch (statement.kind()) {
            case APPEND, COMPARE_AND_SET, PUT, FOLLOW -> true;
            case DELETE, DELETE_INTERVAL, GET, SCAN, POP -> false;
        });
    }

    @Override
    public byte[] encode() {
        return command.encode();
    }

    @Override
    public long getSchemaVersion() {
        return schemaVersion;
    }
}
