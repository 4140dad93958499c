package io.rondo.server;

/** The data directory has become invalid again after a quarantine. Each automatic restart would add quarantines. */
public final class RepeatedDamageException extends RuntimeException {
    /** {@code EX_IOERR}, which {@code rondo.service} names in {@code RestartPreventExitStatus}. */
    public static final int EXIT_CODE = 74;

    private static final long serialVersionUID = 1;

    RepeatedDamageException(Throwable damage) {
        super(damage);
    }
}
