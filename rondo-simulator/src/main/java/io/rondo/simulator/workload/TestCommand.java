package io.rondo.simulator.workload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.row.Change;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction of the workload. Its result holds its ID, its timestamp, whether its conditions held, and every row
 * that it read.
 *
 * @param hasChangeFeed whether it publishes its writes to even tokens.
 */
public record TestCommand(int id, List<Statement> statements, boolean hasChangeFeed) implements Command {
    private static final int MAX_LIST_BYTES = 8 * Integer.BYTES;

    /** The bit of the encoded ID that stores {@link #hasChangeFeed}. The byte above it is the tag of the command. */
    private static final int FEED_FLAG = 1 << 23;

    public static TestCommand decode(byte[] encoded) {
        ByteBuffer buffer = ByteBuffer.wrap(encoded);
        int id = buffer.getInt();
        List<Statement> statements = new ArrayList<>();
        while (buffer.hasRemaining()) {
            statements.add(new Statement(
                    Statement.Kind.values()[buffer.get()], buffer.getLong(), buffer.get(), buffer.getInt()));
        }
        return new TestCommand(id & ~FEED_FLAG, statements, (id & FEED_FLAG) != 0);
    }

    /** The ID of the command that returned {@code result}. */
    public static int getCommandId(byte[] result) {
        return ByteBuffer.wrap(result).getInt();
    }

    /** Whether the conditions of the command that returned {@code result} held. */
    public static boolean isApplied(byte[] result) {
        return result[Integer.BYTES + Long.BYTES] != 0;
    }

    @Override
    public long[] getTokens() {
        return statements.stream().mapToLong(Statement::token).distinct().toArray();
    }

    @Override
    public List<Span> getReads() {
        return statements.stream()
                .flatMap(statement -> Stream.ofNullable(statement.getRead()))
                .toList();
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        boolean isApplied = statements.stream()
                .filter(statement -> statement.kind() == Statement.Kind.COMPARE_AND_SET)
                .allMatch(statement -> TestRows.getWriterId(workspace.get(statement.getKey())) == statement.argument());
        ByteBuf result = Unpooled.buffer(Long.SIZE)
                .writeInt(id)
                .writeLong(timestampMicros)
                .writeBoolean(isApplied);
        Map<Statement, Write> dependentWrites = new HashMap<>();
        for (Statement statement : statements) {
            Span span = statement.getRead();
            if (span != null) {
                result.writeBytes(TestRows.encode(
                        statement.readsOnDemand()
                                ? readOnDemand(statement, span, workspace, dependentWrites)
                                : workspace.scan(span).rows()));
            }
        }
        for (Statement statement : statements) {
            Write write = !isApplied
                    ? null
                    : statement.readsOnDemand() ? dependentWrites.get(statement) : createWrite(statement, workspace);
            if (write != null) {
                applyWrite(write, statement.kind() == Statement.Kind.COMPARE_AND_SET, workspace);
                applyWrite(
                        new Write.Put(
                                TestRows.getKey(statement.token(), TestRows.VERSION_ROW), createValue(new byte[0])),
                        false,
                        workspace);
            }
        }
        return ByteBufUtil.getBytes(result);
    }

    private void applyWrite(Write write, boolean isRowLoaded, Workspace workspace) {
        if (hasChangeFeed && Keys.getToken(write.key()) % 2 == 0) {
            workspace.addChange(new Change(write, isRowLoaded ? workspace.get(write.key()) : null, null, 1, 0));
        }
        workspace.write(write);
    }

    /** Returns the rows that {@code statement} reads, and adds its write to {@code writes}. */
    private List<Row> readOnDemand(Statement statement, Span span, Workspace workspace, Map<Statement, Write> writes) {
        List<Row> rows = new ArrayList<>(workspace.scanOnDemand(span).rows());
        if (statement.kind() == Statement.Kind.FOLLOW) {
            int writerId =
                    TestRows.getWriterId(rows.isEmpty() ? null : rows.getFirst().value());
            byte[] key = TestRows.getKey(statement.token(), 1 + Math.floorMod(writerId + id, TestRows.ROW_COUNT - 1));
            rows.addAll(workspace.scanOnDemand(Span.ofKey(key)).rows());
            writes.put(statement, new Write.Put(key, createValue(new byte[0])));
        } else if (!rows.isEmpty()) {
            writes.put(statement, new Write.Delete(rows.getFirst().key()));
        }
        return rows;
    }

    @Override
    public boolean readsOnDemand() {
        return statements.stream().noneMatch(statement -> statement.kind() == Statement.Kind.SCAN);
    }

    /** The negative argument of a first GET sets a limit. */
    @Override
    public long getMaxInputBytes() {
        Statement first = statements.getFirst();
        return first.kind() == Statement.Kind.GET && first.argument() < 0 ? -first.argument() : UNLIMITED_INPUT;
    }

    @Override
    public byte[] getOversizedResult(Workspace workspace, long timestampMicros) {
        return ByteBuffer.allocate(Integer.BYTES + Long.BYTES + 1).putInt(id).array();
    }

    @Override
    public void recordLoss(Workspace workspace, long token, long timestampMicros) {
        workspace.write(new Write.Put(TestRows.getKey(token, TestRows.LOSS_ROW), createValue(new byte[0])));
    }

    @Override
    public boolean isReadOnly() {
        return statements.stream()
                .allMatch(
                        statement -> statement.kind() == Statement.Kind.GET || statement.kind() == Statement.Kind.SCAN);
    }

    @Override
    public byte[] encode() {
        ByteBuf buffer = Unpooled.buffer(Long.SIZE).writeInt(hasChangeFeed ? id | FEED_FLAG : id);
        for (Statement statement : statements) {
            buffer.writeByte(statement.kind().ordinal())
                    .writeLong(statement.token())
                    .writeByte(statement.rowIndex())
                    .writeInt(statement.argument());
        }
        return ByteBufUtil.getBytes(buffer);
    }

    private @Nullable Write createWrite(Statement statement, Workspace workspace) {
        byte[] key = statement.getKey();
        return switch (statement.kind()) {
            case APPEND -> {
                byte[] list = Objects.requireNonNullElse(workspace.get(key), new byte[0]);
                yield new Write.Put(key, createValue(Arrays.copyOf(list, Math.min(list.length, MAX_LIST_BYTES))));
            }
            case COMPARE_AND_SET -> new Write.Put(key, createValue(new byte[0]));
            case PUT -> new Write.Put(key, createValue(new byte[statement.argument()]));
            case DELETE -> new Write.Delete(key);
            case DELETE_INTERVAL ->
                new Write.DeleteInterval(
                        key, TestRows.getKey(statement.token(), statement.rowIndex() + statement.argument() + 1));
            case GET, SCAN, POP, FOLLOW -> null;
        };
    }

    private byte[] createValue(byte[] tail) {
        return ByteBuffer.allocate(Integer.BYTES + tail.length)
                .putInt(id)
                .put(tail)
                .array();
    }
}
