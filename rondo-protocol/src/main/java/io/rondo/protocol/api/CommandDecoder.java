package io.rondo.protocol.api;

/** The inverse of {@link Command#encode}. */
@FunctionalInterface
public interface CommandDecoder {
    Command decode(byte[] encoded);
}
