package io.rondo.protocol.state;

import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.message.StoreOutcome;

/** What an engine knows of a transaction. A status only advances, and may skip steps. */
public enum TxnStatus {
    /** Witnessed, perhaps with a vote, a promise and an acceptance. */
    UNDECIDED,
    /** Its coordinator, this engine, has appended a quorum fast-path commit. Nothing may reveal that before the sync. */
    SYNCING_COMMIT,
    /** The engine holds the {@link Commit}, and can execute it. */
    COMMITTED,
    /** The engine holds the {@link StoreOutcome}, and lets no barrier pass. */
    EXECUTED,
    /** The engine has proof that the {@link Outcome} is replicated, and holds at most the parts of its tokens. */
    REPLICATED,
    INVALID;

    boolean canAdvanceTo(TxnStatus next) {
        return switch (this) {
            case UNDECIDED, SYNCING_COMMIT -> next.compareTo(this) > 0;
            case COMMITTED, EXECUTED, REPLICATED -> next.compareTo(this) >= 0 && next != INVALID;
            case INVALID -> next == INVALID;
        };
    }
}
