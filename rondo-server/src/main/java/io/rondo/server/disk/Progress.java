package io.rondo.server.disk;

/**
 * How far one run of a node has come.
 *
 * @param runId random, so that it distinguishes two runs that a restored disk gave the same incarnation
 * @param journalOffset the durable offset of the node's journal
 */
public record Progress(int incarnation, long runId, long journalOffset) {
    /** Nothing is known of the node. */
    public static final Progress NONE = new Progress(0, 0, 0);
}
