package io.rondo.cql.command;

import io.rondo.cql.plan.Requester;
import io.rondo.cql.plan.Requester.Owner;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the row under a {@link RequestId}. Roles that may modify none of each other's tables can each store one, so that
 * none can take the ID of another's request and give it a wrong status. For the same reason, an abort has the owner of its query if that names a table.
 *
 * @param owner null if the outcome decides the requests of all roles. Alone in its row, it is stored as a plain {@link Outcome}.
 */
record OwnedOutcome(@Nullable Owner owner, Outcome outcome) {
    /** In place of the format version of an {@link Outcome}. */
    private static final int LIST_FORMAT = 0x40;

    /** Above this size, a row takes no further scope or large result. It must fit the request of a restore. */
    private static final int MAX_ROW_BYTES = 24 << 20;

    private static final int MAX_SMALL_RESULT_BYTES = 1 << 10;

    /** What an entry means to a status query, in the order of precedence. */
    private enum Relevance {
        ABORT,
        OWN_REQUEST,
        UNOWNED,
        SHARED_TABLE,
        READ_TABLE,
        LOSS,
        NONE
    }

    static OwnedOutcome create(@Nullable Requester requester, Outcome outcome) {
        return new OwnedOutcome(
                requester == null || requester.owner().hasAllKeyspaces() ? null : requester.owner(), outcome);
    }

    static List<OwnedOutcome> readRow(Workspace workspace, byte[] key) {
        return decodeRow(workspace.get(key));
    }

    static List<OwnedOutcome> decodeRow(byte @Nullable [] row) {
        if (row == null) {
            return List.of();
        }
        return row[0] == LIST_FORMAT
                ? new ByteReader(row, 1).readList(OwnedOutcome::read)
                : List.of(new OwnedOutcome(null, Outcome.decode(row)));
    }

    /** The entry that prevents a request from running. The request's own first execution takes precedence. */
    static @Nullable OwnedOutcome findForRequest(
            List<OwnedOutcome> entries, @Nullable Requester requester, Fingerprint fingerprint) {
        OwnedOutcome conflict = null;
        for (OwnedOutcome entry : entries) {
            if (entry.hasRun() && entry.outcome.fingerprint().matches(fingerprint)) {
                return entry;
            }
            if (conflict == null && entry.getRelation(requester) != Relevance.NONE) {
                conflict = entry;
            }
        }
        return conflict;
    }

    /** As {@link #findForRequest}, for a request whose fingerprint is unknown. The role's own entry takes precedence. */
    static @Nullable OwnedOutcome findForRequester(List<OwnedOutcome> entries, @Nullable Requester requester) {
        return entries.stream()
                .filter(entry -> entry.getRelation(requester) != Relevance.NONE)
                .min(Comparator.comparing(entry -> entry.getRelation(requester)))
                .orElse(null);
    }

    /** The entry that answers a status query. Of equally relevant ones, it is the first. */
    static @Nullable OwnedOutcome findForQuery(List<OwnedOutcome> entries, @Nullable Requester requester) {
        return entries.stream()
                .filter(entry -> entry.getRelevance(requester) != Relevance.NONE)
                .sorted(Comparator.comparing(entry -> entry.getRelevance(requester)))
                .findFirst()
                .orElse(null);
    }

    boolean hasRun() {
        return outcome.status() == Status.APPLIED || outcome.status() == Status.NOT_APPLIED;
    }

    boolean abortsEveryRole() {
        return owner == null && outcome.status() == Status.ABORTED;
    }

    /** Adds this entry to the row of each of {@code keys}. */
    void appendTo(Workspace workspace, List<byte[]> keys) {
        byte[] newRow = keys.isEmpty() ? new byte[0] : encodeRow(List.of(this));
        for (byte[] key : keys) {
            List<OwnedOutcome> entries = readRow(workspace, key);
            workspace.write(new Write.Put(key, entries.isEmpty() ? newRow : encodeAfter(entries, newRow.length)));
        }
    }

    private byte[] encodeAfter(List<OwnedOutcome> earlierEntries, int entryBytes) {
        List<OwnedOutcome> entries = new ArrayList<>(earlierEntries);
        entries.add(fitIntoRow(earlierEntries, entryBytes));
        return encodeRow(entries);
    }

    private OwnedOutcome fitIntoRow(List<OwnedOutcome> entries, int entryBytes) {
        if (outcome.status() == Status.ABORTED || encodeRow(entries).length + entryBytes <= MAX_ROW_BYTES) {
            return this;
        }
        return new OwnedOutcome(
                owner == null ? null : owner.withoutResources(),
                outcome.result().length <= MAX_SMALL_RESULT_BYTES
                        ? outcome
                        : new Outcome(outcome.status(), outcome.fingerprint(), new byte[0]));
    }

    private Relevance getRelevance(@Nullable Requester requester) {
        if (outcome.status() == Status.ABORTED) {
            return coversQuery(requester) ? Relevance.ABORT : Relevance.NONE;
        }
        Relevance relation = hasRun() ? getRelation(requester) : Relevance.LOSS;
        return relation == Relevance.NONE && isQueriedOnReadTable(requester) ? Relevance.READ_TABLE : relation;
    }

    /** Whether this abort stops every request that a query of {@code requester} would. */
    private boolean coversQuery(@Nullable Requester requester) {
        return owner == null || (requester != null && owner.containsOwner(requester.owner()));
    }

    /** Whether the query names a table that the request has only read, and its role may modify one that the request has written. */
    private boolean isQueriedOnReadTable(@Nullable Requester requester) {
        return owner != null
                && requester != null
                && requester.targets().stream().anyMatch(owner.readTables()::contains)
                && requester.owner().scope().stream().anyMatch(owner::overlapsResource);
    }

    private Relevance getRelation(@Nullable Requester requester) {
        if (owner == null) {
            return Relevance.UNOWNED;
        }
        if (requester != null && owner.role().equals(requester.owner().role())) {
            return Relevance.OWN_REQUEST;
        }
        return requester == null || requester.targets().stream().anyMatch(owner::overlapsResource)
                ? Relevance.SHARED_TABLE
                : Relevance.NONE;
    }

    private static byte[] encodeRow(List<OwnedOutcome> entries) {
        return entries.size() == 1 && entries.getFirst().owner == null
                ? entries.getFirst().outcome.encode()
                : new ByteWriter()
                        .writeByte(LIST_FORMAT)
                        .writeList(entries, OwnedOutcome::write)
                        .toArray();
    }

    private static OwnedOutcome read(ByteReader reader) {
        return new OwnedOutcome(reader.readNullable(Owner::read), Outcome.decode(reader.readBytes()));
    }

    private static void write(ByteWriter writer, OwnedOutcome entry) {
        writer.writeNullable(entry.owner, (target, owner) -> owner.write(target))
                .writeBytes(entry.outcome.encode());
    }
}
