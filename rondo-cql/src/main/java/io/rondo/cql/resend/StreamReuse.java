package io.rondo.cql.resend;

import java.util.Arrays;

/**
 * Knows which responses of a connection the driver has received. It frees a stream ID only when the response arrives, so the reuse of
 * that ID acknowledges that response and all earlier ones. The connection's thread records, and any thread may ask.
 */
final class StreamReuse {
    /** The index of a response that has not been flushed. */
    static final long NO_INDEX = Long.MAX_VALUE;

    /** Twice the Java driver's default limit. Higher stream IDs acknowledge nothing. */
    static final int MAX_STREAM_COUNT = 2048;

    private long[] responseIndexesByStreamId = {};
    private long lastIndex;
    private volatile long receivedIndex;
    private volatile long handledIndex;

    /** {@link #nextHandledIndex} becomes {@link #handledIndex} once this response is received. */
    private long barrierIndex;

    private long nextHandledIndex;

    /** Returns the index of the response. */
    long recordResponse(int streamId) {
        lastIndex++;
        if (streamId >= 0 && streamId < MAX_STREAM_COUNT) {
            if (streamId >= responseIndexesByStreamId.length) {
                responseIndexesByStreamId =
                        Arrays.copyOf(responseIndexesByStreamId, Integer.highestOneBit(streamId | 4) * 2);
            }
            responseIndexesByStreamId[streamId] = lastIndex;
        }
        return lastIndex;
    }

    void recordFrame(int streamId) {
        if (streamId < 0
                || streamId >= responseIndexesByStreamId.length
                || responseIndexesByStreamId[streamId] <= receivedIndex) {
            return;
        }
        receivedIndex = responseIndexesByStreamId[streamId];
        if (receivedIndex >= barrierIndex) {
            handledIndex = nextHandledIndex;
            nextHandledIndex = receivedIndex;
            barrierIndex = lastIndex + 1;
        }
    }

    boolean isReceived(long responseIndex) {
        return responseIndex <= receivedIndex;
    }

    /**
     * Whether a retry that the response has caused must have arrived. Another thread's request can take the freed stream ID just before
     * that retry is written, so this needs the acknowledgement of a response that follows the first acknowledgement.
     */
    boolean isHandled(long responseIndex) {
        return responseIndex <= handledIndex;
    }
}
