package io.rondo.server.security;

import io.netty.handler.ssl.NotSslRecordException;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the failed TLS handshakes of one port. Reconnections fail alike, so each host and cause gets one line in an interval. Thread-safe. */
final class HandshakeFailureLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(HandshakeFailureLog.class);
    private static final long INTERVAL_NANOS = 10_000_000_000L;
    private static final int MAX_LINES_PER_INTERVAL = 20;

    private final String connectionKind;
    private final Set<String> recentLines = new HashSet<>();
    private long intervalStartNanos = System.nanoTime();

    HandshakeFailureLog(String connectionKind) {
        this.connectionKind = connectionKind;
    }

    synchronized void logFailure(String host, Throwable failure) {
        if (System.nanoTime() - intervalStartNanos >= INTERVAL_NANOS) {
            intervalStartNanos = System.nanoTime();
            recentLines.clear();
        }
        if (recentLines.size() < MAX_LINES_PER_INTERVAL) {
            String line = "The TLS handshake with %s (%s) failed: %s"
                    .formatted(host, connectionKind, describeFailure(failure));
            if (recentLines.add(line)) {
                LOGGER.warn(line);
            }
        }
    }

    static String describeFailure(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateExpiredException || cause instanceof CertificateNotYetValidException) {
                return "the certificate %s by this machine's clock (%s); correct the clock, or replace the certificate"
                        .formatted(
                                cause instanceof CertificateExpiredException ? "has expired" : "is not yet valid",
                                cause.getMessage());
            } else if (cause instanceof CertPathBuilderException) {
                return "the certificate is not from an authority in " + TlsContexts.AUTHORITY_FILE;
            } else if (cause instanceof NotSslRecordException) {
                return "the other side does not use TLS";
            }
        }
        // The message can contain names from the other side's certificate.
        return "%.500s"
                .formatted(failure.getMessage())
                .replaceAll("\\p{Cntrl}", " ")
                .replace(
                        "Received fatal alert:",
                        "the other side refused this node's certificate or TLS parameters with the alert");
    }
}
