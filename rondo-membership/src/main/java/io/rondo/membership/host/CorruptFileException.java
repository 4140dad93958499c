package io.rondo.membership.host;

/** A membership file is damaged or missing. The node must erase its data directory and join under a new identity. */
public final class CorruptFileException extends RuntimeException {
    public CorruptFileException(String name) {
        super("membership file '" + name + "' fails its checksum, or has been lost");
    }
}
