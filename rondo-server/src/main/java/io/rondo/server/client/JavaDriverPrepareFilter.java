package io.rondo.server.client;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * The Java driver throws {@code IllegalStateException} if a {@code PREPARE} gets {@code Unavailable} or a timeout. After
 * {@code Overloaded} it tries the next node. Confined to the connection's loop.
 */
final class JavaDriverPrepareFilter {
    private final IntSet prepareStreamIds = new IntOpenHashSet(0);

    void addPrepare(int streamId) {
        prepareStreamIds.add(streamId);
    }

    Message filterResponse(int streamId, Message response) {
        return prepareStreamIds.remove(streamId)
                        && response instanceof com.datastax.oss.protocol.internal.response.Error error
                        && (error.code == ErrorCode.UNAVAILABLE
                                || error.code == ErrorCode.READ_TIMEOUT
                                || error.code == ErrorCode.WRITE_TIMEOUT)
                ? new com.datastax.oss.protocol.internal.response.Error(ErrorCode.OVERLOADED, error.message)
                : response;
    }
}
