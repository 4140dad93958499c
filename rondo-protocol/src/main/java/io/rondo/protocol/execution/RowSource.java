package io.rondo.protocol.execution;

import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.ReadRows;
import io.rondo.protocol.message.Rows;
import io.rondo.protocol.replica.DecisionSource;
import io.rondo.protocol.replica.Waits;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Context;
import io.rondo.protocol.state.Entry;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TokenState;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TokenRows;
import io.rondo.protocol.txn.TxnId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the input of a transaction from this engine's rows, for an execution here or elsewhere. */
public final class RowSource {
    private record RemoteRead(Address sender, TxnId id, long token) {}

    private final Context context;
    private final ReplicaState state;
    private final Waits waits;
    private final DecisionSource decisions;
    private final Set<RemoteRead> remoteReads = new HashSet<>();

    public RowSource(Context context, ReplicaState state, Waits waits, DecisionSource decisions) {
        this.context = context;
        this.state = state;
        this.waits = waits;
        this.decisions = decisions;
    }

    /** The range of {@code token}, if this engine has its rows and receives its transactions. */
    @Nullable
    RangeState findReadableRange(long token) {
        RangeState range = state.findRangeOfToken(token);
        return range != null
                        && range.isCurrent()
                        && context.getRing()
                                .getShards(range.getIndex())
                                .voters()
                                .contains(context.getNodeId())
                ? range
                : null;
    }

    /** Sends the rows that the coordinator asked for along with the vote, so that it needs no second round trip. */
    public void onPreAccept(Address sender, PreAccept request) {
        Program program = null;
        for (int index = 0; index < request.readerNodeIds().length; index++) {
            long token = request.tokens()[index];
            if (request.readerNodeIds()[index] == context.getNodeId() && findReadableRange(token) != null) {
                program = program != null
                        ? program
                        : Program.decode(request.definition(), context.getHost().commandDecoder());
                readEarly(
                        request.id(),
                        token,
                        program.getSpans(index),
                        rows -> sendRows(sender, request.id(), rows, false));
            }
        }
    }

    /** A repeated request joins the one that still waits for its dependencies. */
    public void onReadRows(Address sender, ReadRows request) {
        RemoteRead read = new RemoteRead(sender, request.id(), request.token());
        if (!remoteReads.add(read)) {
            return;
        }
        readExactly(request, rows -> {
            remoteReads.remove(read);
            if (rows != null) {
                sendRows(sender, request.id(), rows, true);
            } else {
                decisions.sendDecision(sender, request.id(), request.tokens());
            }
        });
    }

    /** Reads before the commit, unless another transaction is about to change the rows. {@code consumer} may not be called. */
    void readEarly(TxnId id, long token, List<Span> spans, Consumer<TokenRows> consumer) {
        RangeState range = findReadableRange(token);
        TokenState tokenState = state.findToken(token);
        Entry pending = tokenState == null ? null : tokenState.getFirstPending();
        if (range == null
                || (pending != null
                        && (pending.getNextPending() != null
                                || !pending.getTxn().getId().equals(id)))) {
            return;
        }
        Timestamp label = state.getFrontier(range, token);
        readRows(range, token, spans, rows -> {
            if (rows != null && rows.label().equals(label)) {
                consumer.accept(rows);
            }
        });
    }

    /** Passes on the rows just before the transaction, or null if this engine cannot produce them. */
    void readExactly(ReadRows request, Consumer<@Nullable TokenRows> consumer) {
        long token = request.token();
        RangeState range = findReadableRange(token);
        Timestamp timestamp = request.id().toTimestamp(request.micros());
        if (range == null || context.getRing().predatesLoss(request.id(), token)) {
            consumer.accept(null);
            return;
        }
        waits.await(range, token, request.dependencies(), timestamp, isSatisfied -> {
            if (isSatisfied) {
                // Only the transaction itself can be applied next, so a label below it shows that nothing changed.
                readRows(
                        range,
                        token,
                        request.spans(),
                        rows -> consumer.accept(rows != null && timestamp.isAfter(rows.label()) ? rows : null));
            } else {
                consumer.accept(null);
            }
        });
    }

    /** Labels the rows with the frontier at the end of the read. */
    private void readRows(RangeState range, long token, List<Span> spans, Consumer<@Nullable TokenRows> consumer) {
        state.readRows(range, spans, pages -> {
            if (pages == null) {
                consumer.accept(null);
                return;
            }
            List<Row> rows = pages.size() == 1 ? pages.getFirst().rows() : new ArrayList<>();
            if (pages.size() > 1) {
                pages.forEach(page -> rows.addAll(page.rows()));
            }
            consumer.accept(new TokenRows(token, state.getFrontier(range, token), rows));
        });
    }

    private void sendRows(Address receiver, TxnId id, TokenRows rows, boolean isExact) {
        context.getOutbox().send(receiver, new Rows(id, rows.token(), rows.label(), rows.rows(), isExact));
    }
}
