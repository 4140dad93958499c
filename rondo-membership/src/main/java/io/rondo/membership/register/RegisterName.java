package io.rondo.membership.register;

/** The registers of a cluster. Their order is part of the stored and wire formats. */
public enum RegisterName {
    /** Written only by this module. */
    CLUSTER,
    SCHEMA,
    ROLES
}
