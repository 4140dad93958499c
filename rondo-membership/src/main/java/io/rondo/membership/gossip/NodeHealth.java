package io.rondo.membership.gossip;

/**
 * What gossip knows of a node.
 *
 * @param schemaVersion the node's cached version of the schema register
 */
public record NodeHealth(boolean isUp, long schemaVersion) {
    public static final NodeHealth UNKNOWN = new NodeHealth(false, 0);
}
