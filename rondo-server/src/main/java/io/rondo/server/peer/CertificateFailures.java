package io.rondo.server.peer;

import java.net.SocketAddress;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The message of a failed TLS handshake names neither a certificate's dates nor the clock that it was checked by. */
final class CertificateFailures {
    private static final Logger LOGGER = LoggerFactory.getLogger(CertificateFailures.class);
    private static final long LOG_INTERVAL_NANOS = 10_000_000_000L;
    private static final AtomicLong NEXT_LOG_NANOS = new AtomicLong(System.nanoTime());

    private CertificateFailures() {}

    /** Every reconnection fails alike, so the process logs one of them in each interval. */
    static void logValidityFailure(SocketAddress peerAddress, Throwable failure) {
        String description = describeValidityFailure(failure);
        long nextNanos = NEXT_LOG_NANOS.get();
        long nowNanos = System.nanoTime();
        if (description != null
                && nowNanos - nextNanos >= 0
                && NEXT_LOG_NANOS.compareAndSet(nextNanos, nowNanos + LOG_INTERVAL_NANOS)) {
            LOGGER.error("Refusing the peer {}: {}", peerAddress, description);
        }
    }

    /** Null unless a certificate outside its validity period caused {@code failure}. */
    static @Nullable String describeValidityFailure(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateExpiredException || cause instanceof CertificateNotYetValidException) {
                return "its certificate %s by this machine's clock (%s); correct the clock, or replace the certificate"
                        .formatted(
                                cause instanceof CertificateExpiredException ? "has expired" : "is not yet valid",
                                cause.getMessage());
            }
        }
        return null;
    }
}
