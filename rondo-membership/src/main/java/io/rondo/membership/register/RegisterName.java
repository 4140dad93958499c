package io.rondo.membership.register;

/** The registers of a cluster. Their order is part of the stored and wire formats. */
public enum RegisterName {
    /** Written only by this module. */
    CLUSTER,
    SCHEMA,
    ROLES;

    /** The version before the first write. The founder hands out the first cluster state before any engine runs. */
    long getInitialVersion() {
        return this == CLUSTER ? 1 : 0;
    }
}
