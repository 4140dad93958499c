package io.rondo.client;

import java.util.UUID;

/**
 * Identifies one write. Store {@link #toString()} before sending the write, and its outcome can be queried after a
 * crash of the application.
 *
 * @param token the Murmur3 token of one partition that the write reads or changes
 * @param requestId a time-based UUID
 */
public record TransactionId(long token, UUID requestId) {
    public TransactionId {
        if (requestId.version() != 1 && requestId.version() != 7) {
            throw new IllegalArgumentException("requestId must be a version 1 or 7 UUID, but " + requestId
                    + " has version " + requestId.version());
        }
    }

    /** Parses the {@code <token>:<request UUID>} form that {@link #toString()} returns. It omits the table that can follow in the ID of a plug-in. */
    public static TransactionId parse(String text) {
        String[] parts = text.strip().split(":", -1);
        try {
            if (parts.length != 2 && !(parts.length == 3 && parts[2].contains("."))) {
                throw new IllegalArgumentException("expected <token>:<request UUID>");
            }
            return new TransactionId(Long.parseLong(parts[0]), UUID.fromString(parts[1]));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("Invalid transaction ID '" + text + "': " + e.getMessage(), e);
        }
    }

    @Override
    public String toString() {
        return token + ":" + requestId;
    }
}
