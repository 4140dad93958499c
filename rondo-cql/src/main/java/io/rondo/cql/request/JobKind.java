package io.rondo.cql.request;

/** The kinds of expensive requests, with the time by which each extends its {@link Deadline}. */
enum JobKind {
    READ(5),
    /** A later start could apply a write after the Java driver has abandoned it. */
    WRITE(0),
    /** A statement whose text is too long to parse on an event loop. */
    LONG_TEXT(10),
    /** A read whose expressions or filters cost far more than its rows. */
    COMPUTED_READ(5),
    /** The same for a write. */
    COMPUTED_WRITE(0),
    /** A preparation, a schema change or a read of a system table. */
    METADATA(30);

    private final short extensionSeconds;

    JobKind(int extensionSeconds) {
        this.extensionSeconds = (short) extensionSeconds;
    }

    short getExtensionSeconds() {
        return extensionSeconds;
    }
}
