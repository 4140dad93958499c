package io.rondo.protocol.host;

/** What an engine counts. */
public enum Event {
    /** Client commands answered after a fast-path commit of their first attempt. */
    COMMAND_FAST,
    /** Client commands answered after a slow-path commit or a retry. */
    COMMAND_SLOW,
    /** Client commands answered after a recovery decided their transaction. */
    COMMAND_RECOVERED
}
