package io.rondo.protocol.api;

/** How little free space a node's disk has. Encoded by ordinal. */
public enum DiskPressure {
    NONE,
    /** Garbage is reclaimed sooner. */
    MODERATE,
    /** The remaining space is reserved for deletions and compactions. */
    HIGH,
    /** Any further transaction could fill the disk. */
    CRITICAL;

    public boolean isAtLeast(DiskPressure other) {
        return compareTo(other) >= 0;
    }
}
