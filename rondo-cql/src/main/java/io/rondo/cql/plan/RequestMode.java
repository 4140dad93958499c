package io.rondo.cql.plan;

import io.rondo.cql.CqlException;
import org.jspecify.annotations.Nullable;

/** The custom payload {@code request-mode}, which says how the custom payload {@code request-id} is used. The ordinal is encoded. */
public enum RequestMode {
    /** The application has chosen the ID. A request that cannot use it is refused. */
    EXPLICIT,
    /** A driver plug-in has added the ID. Only a write without an ID of its own uses it. */
    AUTOMATIC,
    /** As {@link #AUTOMATIC}, but a write is answered with its transaction ID and does not run. */
    IDENTIFY;

    private static final RequestMode[] MODES = values();

    public static RequestMode parse(byte @Nullable [] payload) {
        if (payload == null) {
            return EXPLICIT;
        }
        if (payload.length != 1 || Byte.toUnsignedInt(payload[0]) >= MODES.length) {
            throw CqlException.invalid(
                    "The custom payload 'request-mode' must be one byte from 0 to " + (MODES.length - 1));
        }
        return MODES[payload[0]];
    }
}
