package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;

/** The wire format of messages. */
public final class MessageCodec {
    public static final int VERSION = 1;

    private MessageCodec() {}

    public static void encode(Message message, ByteBuf buffer) {
        throw new UnsupportedOperationException();
    }

    /** Reads one message. The result does not refer to {@code buffer}. */
    public static Message decode(ByteBuf buffer) {
        throw new UnsupportedOperationException();
    }
}
