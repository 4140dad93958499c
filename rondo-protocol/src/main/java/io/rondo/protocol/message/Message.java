package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.txn.TxnId;

/** An immutable message between two engines. The nested interfaces say how it is routed and sent. */
public interface Message {
    void writeTo(ByteWriter buffer);

    /** The topology epoch that the receiver must know before it handles this message. */
    default int epoch() {
        return 0;
    }

    /** Goes to each event loop that owns one of the tokens. */
    interface ForTokens extends Message {
        long[] tokens();
    }

    /** Concerns one transaction on some of its tokens. */
    interface ForTransaction extends ForTokens {
        TxnId id();

        @Override
        default int epoch() {
            return id().getEpoch();
        }
    }

    /** Goes to the event loop that owns the range. */
    interface ForRange extends Message {
        int range();
    }

    /** Expects a prompt reply, so that silence makes the sender suspect the receiver. */
    interface Request extends Message {}

    /** Goes to the event loop that asked, and shows it that the peer is alive. */
    interface Reply extends Message {}

    /** Reports state that must survive a crash, and so leaves only after the journal has synced. */
    interface Durable extends Message {}
}
