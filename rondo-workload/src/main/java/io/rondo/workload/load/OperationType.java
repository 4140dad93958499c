package io.rondo.workload.load;

/** A kind of request that has its own line in the report. */
public record OperationType(String name, Access access) {
    /** For requests outside the measured load, such as those of a preload or a final check. */
    public static final OperationType BULK_READ = read("bulk read");

    public static final OperationType BULK_WRITE = write("bulk write");

    public enum Access {
        READ,
        WRITE,
        CONDITIONAL_WRITE
    }

    public static OperationType read(String name) {
        return new OperationType(name, Access.READ);
    }

    public static OperationType write(String name) {
        return new OperationType(name, Access.WRITE);
    }

    public static OperationType conditionalWrite(String name) {
        return new OperationType(name, Access.CONDITIONAL_WRITE);
    }
}
