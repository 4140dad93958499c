package io.rondo.cql.resend;

import io.rondo.cql.Murmur3Partitioner;
import io.rondo.cql.driver.DriverTrait;
import io.rondo.cql.plan.Execution;
import io.rondo.protocol.bytes.ByteReader;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/** Hashes the client ID, statements and values of a write, equally for all its copies. */
final class ContentHasher implements ClientRequest.StatementVisitor {
    /** The rest of a prepared ID changes with the schema. */
    private static final int STABLE_ID_LENGTH = Long.BYTES;

    /** The count and two elements, one of which is not empty. */
    private static final int MIN_REORDERED_LENGTH = 3 * Integer.BYTES + 1;

    private final boolean ignoresByteOrder;
    private long hash;

    /** @param isForRenewedTimestamp whether the copies may have been encoded separately */
    ContentHasher(ClientChannel channel, boolean isForRenewedTimestamp) {
        ignoresByteOrder = isForRenewedTimestamp && channel.driver.has(DriverTrait.REORDERS_COLLECTIONS);
        hash = channel.getClientIdHash();
    }

    void addLong(long value) {
        hash = HashCommon.murmurHash3(hash + value) + 1;
    }

    @Override
    public void visitStatement(byte @Nullable [] preparedId, String text, byte[] @Nullable [] values) {
        addLong(
                preparedId == null || preparedId.length < STABLE_ID_LENGTH
                        ? ClientChannel.hashText(text)
                        : ByteReader.getFixed(preparedId, 0, STABLE_ID_LENGTH));
        for (byte[] value : values) {
            addValue(value);
        }
    }

    private void addValue(byte @Nullable [] value) {
        if (value == null || value == Execution.UNSET) {
            addLong(value == null ? -1 : -2);
        } else if (ignoresByteOrder && value.length >= MIN_REORDERED_LENGTH) {
            // Values that are permutations of each other count as repeats, which costs them a check and nothing else.
            long sum = 0;
            for (byte element : value) {
                sum += HashCommon.murmurHash3(element + 256L);
            }
            addLong(sum);
        } else {
            addLong(Murmur3Partitioner.getToken(value));
        }
    }

    long getHash() {
        return hash;
    }
}
