package io.rondo.server.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds TLS to a node's connections, with the current files of its TLS directory and the cluster's revocations. Thread-safe. */
public final class NodeTls {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeTls.class);
    private static final long POLL_INTERVAL_SECONDS = 1;

    private final String ownHost;
    private final InstantSource fallbackClock;
    private final Supplier<Set<BigInteger>> revokedSerialNumbers;
    private final RevocationCheck revocationCheck;
    private final ServerNameVerifier nameVerifier = new ServerNameVerifier();
    private final Set<CertificateGuard> guardsWithCertificates = ConcurrentHashMap.newKeySet();
    private final HandshakeFailureLog outboundFailures = new HandshakeFailureLog("to its peer port");
    private final HandshakeFailureLog peerFailures = new HandshakeFailureLog("on the peer port");
    private final HandshakeFailureLog httpFailures = new HandshakeFailureLog("on the HTTP port");
    private final HandshakeFailureLog cqlFailures = new HandshakeFailureLog("on the CQL port");
    private final AtomicReference<Set<BigInteger>> enforcedRevocations = new AtomicReference<>(Set.of());
    private volatile TlsContexts contexts;

    // Confined to the polling thread.
    private TlsFiles loadedFiles;
    private @Nullable String lastReloadFailure;

    /**
     * @param ownHost the address at which peers connect to this node
     * @param fallbackClock gives the date for a certificate that is invalid by the wall clock
     */
    public NodeTls(
            Path directory, String ownHost, InstantSource fallbackClock, Supplier<Set<BigInteger>> revokedSerialNumbers)
            throws IOException {
        this.ownHost = ownHost;
        this.fallbackClock = fallbackClock;
        this.revokedSerialNumbers = revokedSerialNumbers;
        revocationCheck = new RevocationCheck(revokedSerialNumbers);
        loadedFiles = TlsFiles.read(directory);
        contexts = TlsContexts.create(loadedFiles, fallbackClock, revocationCheck, nameVerifier);
    }

    /** Reloads changed files, and warns daily of an expiry, until {@code termination} completes. */
    public void startPolling(CompletableFuture<?> termination) {
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("tls-reload").daemon().factory());
        var _ = executor.scheduleWithFixedDelay(
                this::reloadChangedFiles, POLL_INTERVAL_SECONDS, POLL_INTERVAL_SECONDS, TimeUnit.SECONDS);
        var _ = executor.scheduleWithFixedDelay(this::logExpiryWarning, 0, 1, TimeUnit.DAYS);
        var _ = termination.whenComplete((_, _) -> executor.shutdown());
    }

    public CertificateSummary getCertificate() {
        return contexts.certificate();
    }

    /** The handshake runs off the event loop, because it can wait for DNS. */
    public void secureOutboundChannel(Channel channel, String host, int port) {
        addHandlers(
                channel,
                contexts.peerClient().newHandler(channel.alloc(), host, port, Thread::startVirtualThread),
                outboundFailures);
    }

    public void securePeerChannel(Channel channel) {
        addHandlers(channel, new SslHandler(createServerEngine(contexts.peerServer(), channel)), peerFailures);
    }

    public void secureHttpChannel(Channel channel) {
        addHandlers(channel, new SslHandler(createServerEngine(contexts.adminServer(), channel)), httpFailures);
    }

    public void secureCqlChannel(Channel channel, Executor handshakeExecutor) {
        addHandlers(
                channel,
                new BoundedSslHandler(createServerEngine(contexts.cqlServer(), channel), handshakeExecutor),
                cqlFailures);
    }

    /** Call after the revocations may have changed. */
    public void closeRevokedConnections() {
        Set<BigInteger> revocations = revokedSerialNumbers.get();
        if (!revocations.equals(enforcedRevocations.getAndSet(revocations))) {
            guardsWithCertificates.forEach(guard -> guard.closeUnlessTrusted(revocationCheck));
        }
    }

    private static SSLEngine createServerEngine(SslContext context, Channel channel) {
        return channel.remoteAddress() instanceof InetSocketAddress address
                ? context.newEngine(channel.alloc(), address.getHostString(), address.getPort())
                : context.newEngine(channel.alloc());
    }

    private void addHandlers(Channel channel, SslHandler handler, HandshakeFailureLog failureLog) {
        channel.pipeline()
                .addLast(
                        handler,
                        new CertificateGuard(
                                channel, handler.engine(), failureLog, revocationCheck, guardsWithCertificates));
    }

    /** Files that are partly copied or not yet valid fail the check, which the next poll repeats. */
    private void reloadChangedFiles() {
        try {
            TlsFiles files = TlsFiles.read(loadedFiles.directory());
            if (!files.equals(loadedFiles)) {
                installFiles(files);
            }
            lastReloadFailure = null;
        } catch (IOException | RuntimeException e) {
            if (!e.toString().equals(lastReloadFailure)) {
                lastReloadFailure = e.toString();
                LOGGER.warn(
                        "Keeping the previous certificate, because the files in {} are unusable: {}",
                        loadedFiles,
                        lastReloadFailure);
            }
        }
    }

    private void installFiles(TlsFiles files) throws IOException {
        TlsContexts loaded = TlsContexts.create(files, fallbackClock, revocationCheck, nameVerifier);
        loaded.checkOwnCertificate(files);
        checkOwnName(files);
        contexts = loaded;
        if (!files.authority().equals(loadedFiles.authority())) {
            guardsWithCertificates.forEach(guard -> guard.closeUnlessTrusted(loaded.trustManager()));
        }
        loadedFiles = files;
        LOGGER.info(
                "Reloaded {}: the certificate {} is valid until {}",
                files,
                loaded.certificate().serialNumber(),
                Instant.ofEpochSecond(loaded.certificate().expirySeconds()));
        logExpiryWarning();
    }

    private void checkOwnName(TlsFiles files) throws IOException {
        try {
            nameVerifier.checkReplacement(
                    TlsFiles.parseCertificates(loadedFiles.certificate(), TlsContexts.CERTIFICATE_FILE)
                            .getFirst(),
                    TlsFiles.parseCertificates(files.certificate(), TlsContexts.CERTIFICATE_FILE)
                            .getFirst(),
                    ownHost);
        } catch (CertificateException e) {
            throw new IOException("peers would refuse " + TlsContexts.CERTIFICATE_FILE + ": " + e.getMessage(), e);
        }
    }

    private void logExpiryWarning() {
        getCertificate().findExpiryWarning(Instant.now()).ifPresent(warning -> LOGGER.warn("This node {}", warning));
    }
}
