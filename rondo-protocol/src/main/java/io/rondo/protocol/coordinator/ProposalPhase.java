package io.rondo.protocol.coordinator;

/** The state of a {@link Proposal}, in the order of its progress. */
enum ProposalPhase {
    VOTING,
    /** The record of a quorum fast-path commit is being synced. A unanimous vote may still come first. */
    SYNCING_COMMIT,
    /** An {@code Accept} for a timestamp is out. A unanimous vote may still come first. */
    ACCEPTING,
    /** This proposal will never commit the transaction, although a recovery may. */
    INVALIDATING,
    DECIDED,
    FINISHED;

    boolean canAdvanceTo(ProposalPhase next) {
        return switch (this) {
            case VOTING, ACCEPTING -> next.compareTo(this) > 0;
            case SYNCING_COMMIT -> next == DECIDED || next == FINISHED;
            case INVALIDATING, DECIDED -> next.compareTo(this) >= 0;
            case FINISHED -> false;
        };
    }
}
